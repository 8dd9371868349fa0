// Waiting for one message's outcome.
#include "client/fates.hpp"

#include <hearsay/stepwise.hpp>

#include "running_fleet.hpp"
#include "watched_thread.hpp"

namespace hearsay::test {
namespace {

TEST(RecentFailures, NeverCallAForgottenFailureDelivered) {
  RecentFailures failures;
  const auto to = [](WorkerId receiver, std::uint64_t number) {
    return MessageId{0, receiver, 1, number};
  };
  for (std::uint64_t count = 1; count <= Worker::kFailuresRemembered + 2; ++count)
    failures.add({to(1, 2 * count), to(1, 2 * count), Fate::not_delivered}, 0);
  EXPECT_EQ(failures.fate_of(to(1, 2)), Fate::unknown);
  EXPECT_EQ(failures.fate_of(to(1, 4)), Fate::unknown);
  EXPECT_EQ(failures.fate_of(to(1, 5)), std::nullopt);
  EXPECT_EQ(failures.fate_of(to(1, 6)), Fate::not_delivered);
  EXPECT_EQ(failures.fate_of(to(2, 2)), std::nullopt);
}

class OneOutcome : public testing::Test {
 protected:
  Fate fate_of(const MessageId& id) { return must(sender->wait_for_outcome(id, patiently())); }

  RunningFleet fleet{{.machines = 2, .workers = 4, .settings = kPatient}};
  std::unique_ptr<Worker> sender = fleet.open(0);
  std::unique_ptr<Worker> receiver = must(fleet.try_open(1, 30s, Confirm::individual));
  std::unique_ptr<Worker> stuck = fleet.open(3);
};

TEST_F(OneOutcome, IsItsOwnWhateverBecomesOfOthers) {
  const MessageId unread = send(*sender, 3, "");
  const MessageId expired = must(sender->try_send(1, {}, {.expires = Clock::now()}));
  const MessageId rejected = send(*sender, 1, "");
  const MessageId confirmed = send(*sender, 1, "");
  const MessageId urgent = must(sender->try_send(1, {}, {.urgent = true}));
  for (int count = 0; count < 3; ++count) {
    const MessageId id = take(*receiver).id;
    must(id == rejected ? receiver->reject(id) : receiver->confirm(id));
  }
  const auto check = [&] {
    EXPECT_EQ(fate_of(confirmed), Fate::delivered);
    EXPECT_EQ(fate_of(expired), Fate::not_delivered);
    EXPECT_EQ(fate_of(rejected), Fate::unknown);
    EXPECT_EQ(fate_of(urgent), Fate::delivered);
  };
  check();
  EXPECT_EQ(code_of(sender->wait_for_outcome(unread, Clock::now() + 5ms)), Errc::timed_out);
  EXPECT_EQ(sender->outcomes().size(), 4);
  check();
  EXPECT_EQ(code_of(sender->close(Clock::now())), Errc::timed_out);
  check();
  EXPECT_EQ(fate_of(unread), Fate::unknown);
}

TEST_F(OneOutcome, OfARequestThatFailedIsNotDelivered) {
  const MessageId request = must(sender->try_request(1, {}, kNever));
  must(receiver->reject(take(*receiver).id));
  EXPECT_EQ(fate_of(request), Fate::unknown);
}

TEST_F(OneOutcome, OfAMessageThatWasNotSentIsRefused) {
  const MessageId sent = send(*sender, 1, "");
  std::vector<MessageId> wrong(7, sent);
  ++wrong[0].number;
  --wrong[1].number;
  --wrong[2].incarnation;
  ++wrong[3].sender;
  wrong[4].receiver = 999;
  wrong[5].track = Track::urgent;
  wrong[6].track = Track::reply;
  for (const MessageId& id : wrong)
    EXPECT_EQ(code_of(sender->wait_for_outcome(id, patiently())), Errc::invalid_argument);
}

TEST_F(OneOutcome, AgreesWithOutcomesForManyThreadsAtOnce) {
  constexpr int kThreads = 16;
  constexpr int kEach = 50;
  std::vector<std::jthread> threads(kThreads);
  std::atomic<int> failed = 0;
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      for (int count = 0; count < kEach; ++count) {
        const bool fails = count % 5 == 0;
        const Fate fate = fate_of(send(*sender, 1, fails ? "reject" : "confirm"));
        EXPECT_EQ(fate, fails ? Fate::unknown : Fate::delivered);
        failed += fails ? 1 : 0;
      }
    });
  }
  for (int count = 0; count < kThreads * kEach; ++count) {
    const Message message = take(*receiver);
    must(as_text(message.payload) == "reject" ? receiver->reject(message.id)
                                              : receiver->confirm(message.id));
  }
  threads.clear();
  for (const Outcome& outcome : sender->outcomes()) {
    if (outcome.fate != Fate::delivered)
      failed -= static_cast<int>(outcome.last.number - outcome.first.number + 1);
  }
  EXPECT_EQ(failed, 0);
}

TEST_F(OneOutcome, IsAwaitedThroughTheFlushOfAClose) {
  const MessageId id = send(*sender, 1, "");
  const WatchedThread waiter([&] { EXPECT_EQ(fate_of(id), Fate::delivered); });
  EXPECT_TRUE(waiter.falls_asleep());
  const std::jthread closer([&] { EXPECT_TRUE(sender->close(patiently())); });
  EXPECT_TRUE(eventually([&] { return code_of(sender->tick()) == Errc::closed; }));
  receive(*receiver);
}

TEST_F(OneOutcome, ThatIsWatchedMakesTheDescriptorReadableOnce) {
  Stepwise& steps = sender->stepwise();
  const MessageId unread = send(*sender, 3, "");
  const MessageId id = send(*sender, 1, "");
  for (const MessageId& one : {unread, id})
    EXPECT_EQ(code_of(steps.watch_outcome(one)), Errc::empty);
  const int fd = sender->fd(kWatchedOutcomes);
  EXPECT_EQ(steps.ready(kWatchedOutcomes | kMessages), 0);
  receive(*receiver);
  EXPECT_TRUE(eventually([&] { return steps.ready(kWatchedOutcomes | kMessages) != 0; }));
  EXPECT_TRUE(readable(fd));
  EXPECT_EQ(steps.next_watched_outcome(), id);
  EXPECT_EQ(steps.next_watched_outcome(), std::nullopt);
  EXPECT_EQ(steps.ready(kWatchedOutcomes), 0);
  EXPECT_EQ(must(steps.watch_outcome(id)), Fate::delivered);
}

}  // namespace
}  // namespace hearsay::test
