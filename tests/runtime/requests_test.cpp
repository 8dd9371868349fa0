// Urgent messages, requests and replies.
#include <poll.h>

#include <future>

#include "running_fleet.hpp"

namespace hearsay::test {
namespace {

class Requesting : public testing::TestWithParam<std::size_t> {
 protected:
  MessageId ask() { return must(a->try_request(1, as_bytes("?"), patiently())); }
  void echo() {
    const Message request = must(b->receive(patiently(), From::urgent));
    must(b->reply(request.id, request.payload, patiently()));
    must(b->confirm(request.id));
  }
  static bool is_readable(int fd, int milliseconds) {
    pollfd wanted{fd, POLLIN, 0};
    return poll(&wanted, 1, milliseconds) == 1;
  }

  RunningFleet fleet{{.machines = GetParam(), .workers = 3, .settings = kPatient}};
  std::unique_ptr<Worker> a = fleet.open(0);
  std::unique_ptr<Worker> b = fleet.open(1);
};
INSTANTIATE_TEST_SUITE_P(Machines, Requesting, testing::Values(1, 2),
                         testing::PrintToStringParamName());

TEST_P(Requesting, AnUrgentMessagePassesOthersAndHasItsOwnOutcome) {
  const MessageId ordinary = send(*a, 1, "slow");
  const MessageId urgent = must(a->try_send(1, as_bytes("fast"), {.tag = 7, .urgent = true}));
  EXPECT_EQ(urgent, (MessageId{0, 1, a->incarnation(), 1, Track::urgent}));
  ASSERT_TRUE(eventually([&] { return b->stats().unread == 2; }));
  std::this_thread::sleep_for(100ms);
  const Message first = must(b->try_receive());
  EXPECT_EQ(std::tuple(first.id, first.tag, first.is_request), std::tuple(urgent, 7, false));
  EXPECT_GE(first.waited, 80ms);
  EXPECT_EQ(code_of(b->try_receive()), Errc::unsettled);
  EXPECT_EQ(must(b->try_receive(From::ordinary)).id, ordinary);
  EXPECT_EQ(as_text(first.payload), "fast");
  must(b->confirm(ordinary));
  must(b->reject(urgent));
  EXPECT_EQ(code_of(a->flush(patiently())), Errc::undelivered);
  EXPECT_EQ(a->outcomes(), (std::vector<Outcome>{{ordinary, ordinary, Fate::delivered},
                                                 {urgent, urgent, Fate::unknown}}));
}

TEST_P(Requesting, ThreadsGetTheirOwnRepliesWhileAnOrdinaryMessageIsInHand) {
  send(*a, 1, "slow");
  must(b->receive(patiently()));
  std::vector<std::future<void>> askers;
  for (const char letter : std::string_view("abcd")) {
    askers.push_back(std::async(std::launch::async, [&, letter] {
      for (std::size_t round = 0; round < 100; ++round) {
        const std::string text(round % 10 == 9 ? a->max_urgent_bytes() : round, letter);
        EXPECT_EQ(as_text(must(a->request(1, as_bytes(text), patiently(), round)).payload), text);
      }
    }));
  }
  for (int round = 0; round < 400; ++round) echo();
  for (auto& asker : askers) asker.get();
  EXPECT_TRUE(a->outcomes().empty());
}

TEST_P(Requesting, TheLargestPayloadsHaveRoomForATag) {
  const std::vector<std::byte> payload(a->max_message_bytes());
  must(a->send(1, payload, patiently(), {.tag = 1}));
  EXPECT_EQ(must(b->receive(patiently())).payload.size(), payload.size());
  EXPECT_EQ(code_of(a->request(1, Bytes(payload).first(a->max_urgent_bytes() + 1), kNever)),
            Errc::too_large);
}

TEST_P(Requesting, AFailureComesBeforeTheDeadlineAndFailsNoFlush) {
  const MessageId rejected = ask();
  const MessageId unread = ask();
  must(b->reject(must(b->receive(patiently())).id));
  EXPECT_EQ(code_of(a->wait_for_reply(rejected)), Errc::unanswered);
  EXPECT_EQ(code_of(a->try_take_reply(unread)), Errc::empty);
  ASSERT_TRUE(eventually([&] { return b->stats().unread == 1; }));
  must(b->set_queue_grace(0s));
  must(b->close(patiently()));
  EXPECT_EQ(code_of(a->wait_for_reply(unread)), Errc::undelivered);
  EXPECT_TRUE(a->flush(patiently()));
  EXPECT_TRUE(a->outcomes().empty());
}

TEST_P(Requesting, ARequestThatIsOnlyConfirmedTimesOutAndNeverEarly) {
  const Deadline deadline = Clock::now() + 1s;
  const MessageId request = must(a->try_request(1, {}, deadline));
  consume(*b, patiently());
  EXPECT_EQ(code_of(a->wait_for_reply(request)), Errc::timed_out);
  EXPECT_GE(Clock::now(), deadline);
  EXPECT_TRUE(b->try_reply(request, {}));
  EXPECT_EQ(code_of(b->try_reply(send(*a, 1, "ordinary"), {})), Errc::invalid_argument);
}

TEST_P(Requesting, AReplyOutlivesItsSenderAndMakesTheDescriptorReadable) {
  const int fd = a->fd(kReplies);
  const MessageId request = ask();
  EXPECT_FALSE(is_readable(fd, 20));
  echo();
  must(b->close(patiently()));
  EXPECT_TRUE(is_readable(fd, 20'000));
  const Reply reply = must(a->wait_for_reply(request));
  EXPECT_GE(a->knows(1), reply.stamp);
}

TEST_P(Requesting, ClosingEndsAWaitForAReply) {
  auto waiting = std::async(std::launch::async, [&] { return a->request(1, {}, kNever); });
  must(b->receive(patiently()));
  must(a->close(patiently()));
  EXPECT_EQ(code_of(waiting.get()), Errc::closed);
}

}  // namespace
}  // namespace hearsay::test
