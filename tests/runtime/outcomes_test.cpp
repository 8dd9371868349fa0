// Word of a failure outlives its reader, and `delivered` is never said of an unhandled message.
#include <linux/futex.h>
#include <sys/syscall.h>

#include <fstream>
#include <future>
#include <thread>

#include "running_fleet.hpp"

namespace hearsay::test {
namespace {

using Numbers = std::vector<std::tuple<std::uint64_t, std::uint64_t, Fate>>;

// Joins like neighbours, since ranges are cut wherever a status happened to end.
Numbers numbers_of(const std::vector<Outcome>& outcomes) {
  Numbers numbers;
  for (const auto& [first, last, fate] : outcomes) {
    if (!numbers.empty() && std::get<Fate>(numbers.back()) == fate) {
      std::get<1>(numbers.back()) = last.number;
    } else {
      numbers.emplace_back(first.number, last.number, fate);
    }
  }
  return numbers;
}

// Whether the thread sleeps on a futex for certain reasons, as only the library's waits do.
bool sleeps(pid_t thread) {
  std::ifstream call("/proc/self/task/" + std::to_string(thread) + "/syscall");
  long number = 0;
  std::array<unsigned long, 6> arguments{};
  call >> number >> std::hex;
  for (unsigned long& argument : arguments) call >> argument;
  return number == SYS_futex && (arguments[1] & FUTEX_CMD_MASK) == FUTEX_WAIT_BITSET &&
         static_cast<std::uint32_t>(arguments[5]) != FUTEX_BITSET_MATCH_ANY;
}

class Outcomes : public testing::Test {
 protected:
  // Message 1 from w0 to w1 fails. Its sender knows only from a flush.
  std::unique_ptr<Worker> sender_with_failure() {
    auto sender = fleet.open(0);
    auto receiver = fleet.open(1);
    failed = send(*sender, 1, "x");
    take(*receiver);
    receiver.reset();
    EXPECT_EQ(code_of(sender->flush(patiently())), Errc::undelivered);
    return sender;
  }

  [[nodiscard]] std::optional<Outcome> failure_told(Worker& worker) const {
    for (const Outcome& outcome : worker.outcomes()) {
      if (outcome.first <= failed && failed <= outcome.last && outcome.fate == Fate::unknown)
        return outcome;
    }
    return std::nullopt;
  }
  [[nodiscard]] bool is_told(Worker& worker) const { return failure_told(worker).has_value(); }
  // The worker then crashes.
  [[nodiscard]] bool successor_is_told() const { return is_told(*fleet.open(0)); }

  RunningFleet fleet{{.machines = 2, .workers = 3, .settings = kPatient}};
  MessageId failed;
};

TEST_F(Outcomes, AFailureIsToldOnceToEachIncarnationUntilItIsDismissed) {
  must(sender_with_failure()->close(patiently()));
  EXPECT_TRUE(successor_is_told());
  auto worker = fleet.open(0);
  EXPECT_TRUE(is_told(*worker));
  EXPECT_FALSE(is_told(*worker));
  must(worker->close(patiently()));
  worker = fleet.open(0);
  must(worker->close(patiently()));
  EXPECT_TRUE(is_told(*worker));

  worker = fleet.open(0);
  const Outcome failure = failure_told(*worker).value();
  std::thread([&] { must(worker->dismiss(failure)); }).join();
  must(worker->dismiss(failure));
  worker.reset();
  EXPECT_FALSE(successor_is_told());
}

TEST_F(Outcomes, NoOtherRangeDismissesAFailure) {
  auto sender = sender_with_failure();
  const Outcome failure = failure_told(*sender).value();
  Outcome wider = failure;
  ++wider.last.number;
  must(sender->dismiss(wider));
  EXPECT_EQ(code_of(fleet.open(2)->dismiss(failure)), Errc::invalid_argument);
  sender.reset();
  EXPECT_TRUE(successor_is_told());
}

TEST_F(Outcomes, AFailureCanBeDismissedAfterClosing) {
  const auto sender = sender_with_failure();
  must(sender->close(patiently()));
  must(sender->dismiss(failure_told(*sender).value()));
  sender->dismiss_lost_outcomes();
  const auto successor = fleet.open(0);
  EXPECT_FALSE(is_told(*successor));
  EXPECT_FALSE(successor->earlier_outcomes_lost());
}

TEST_F(Outcomes, AClosedHandleTakesNothingFromItsSuccessor) {
  const auto sender = sender_with_failure();
  must(sender->close(patiently()));
  auto successor = fleet.open(0);
  must(sender->dismiss(failure_told(*sender).value()));
  sender->dismiss_lost_outcomes();
  EXPECT_TRUE(is_told(*successor));
  successor.reset();
  EXPECT_TRUE(successor_is_told());
  EXPECT_TRUE(fleet.open(0)->earlier_outcomes_lost());
}

TEST_F(Outcomes, LostRecordsAreToldOfUntilThatIsDismissed) {
  for (const bool dismisses : {false, false, true}) {
    const auto worker = fleet.open(0);
    if (dismisses) worker->dismiss_lost_outcomes();
    EXPECT_TRUE(worker->earlier_outcomes_lost());
    for (int call = 0; call < 3; ++call) std::ignore = worker->outcomes();
    must(worker->close(patiently()));
  }
  EXPECT_FALSE(fleet.open(0)->earlier_outcomes_lost());
}

TEST_F(Outcomes, FailuresPastTheLogLeaveNoWarningOnlyIfAllAreDismissed) {
  constexpr std::size_t kFailures = 600;
  const auto receiver = fleet.open(1);
  for (const bool dismisses_all : {true, false}) {
    auto sender = fleet.open(0);
    sender->dismiss_lost_outcomes();
    std::vector<Outcome> failures;
    const auto collect = [&] {
      for (const Outcome& outcome : sender->outcomes()) {
        if (outcome.fate != Fate::delivered) failures.push_back(outcome);
      }
      return failures.size() == kFailures;
    };
    for (std::size_t count = 0; count < kFailures; ++count) {
      must(sender->send(1, {}, patiently(), {.expires = Clock::now()}));
      send(*sender, 1, "");
      receive(*receiver);
      collect();
    }
    ASSERT_TRUE(eventually(collect));
    if (!dismisses_all) failures.back() = failures[kFailures - 2];
    for (const Outcome& failure : failures) must(sender->dismiss(failure));
    sender.reset();
    EXPECT_EQ(fleet.open(0)->earlier_outcomes_lost(), !dismisses_all);
  }
}

TEST_F(Outcomes, MoreFailuresThanTheLogHoldsAreToldAsLostRecords) {
  const auto first = fleet.open(0);
  first->dismiss_lost_outcomes();
  must(first->close(patiently()));
  // Each gives up on one message to a worker that is not running.
  for (int round = 0; round < 513; ++round) {
    const auto worker = fleet.open(0);
    send(*worker, 2, "");
    EXPECT_EQ(code_of(worker->close(Clock::now())), Errc::timed_out);
  }
  const auto heir = fleet.open(0);
  EXPECT_EQ(heir->outcomes().size(), 512U);
  EXPECT_TRUE(heir->earlier_outcomes_lost());
}

TEST_F(Outcomes, NoDeletedFileLetsTwoHandlesShareAMailbox) {
  const auto first = fleet.open(0);
  for (const auto& entry : std::filesystem::directory_iterator(fleet.run_folder(0))) {
    const auto& file = entry.path();
    if (file.stem() == "worker-0" && file.extension() != ".mailbox") std::filesystem::remove(file);
  }
  EXPECT_EQ(code_of(fleet.try_open(0)), Errc::name_in_use);
  pass(*first, *fleet.open(1));
}

TEST_F(Outcomes, FlushesThatOverlapBothFail) {
  const auto sender = fleet.open(0);
  auto receiver = fleet.open(1);
  send(*sender, 1, "x");
  take(*receiver);
  // A flush that began only after the other had ended would rightly succeed.
  std::atomic<pid_t> waiter = 0;
  auto other = std::async(std::launch::async, [&] {
    waiter = gettid();
    return code_of(sender->flush(patiently()));
  });
  ASSERT_TRUE(eventually([&] { return waiter != 0 && sleeps(waiter); }));
  const pid_t self = gettid();
  const std::jthread crash([&] {
    EXPECT_TRUE(eventually([&] { return sleeps(self); }));
    receiver.reset();
  });
  EXPECT_EQ(code_of(sender->flush(patiently())), Errc::undelivered);
  EXPECT_EQ(other.get(), Errc::undelivered);
}

TEST_F(Outcomes, FlushesThatAnEventLoopRepeatsAllFail) {
  const auto sender = fleet.open(0);
  auto receiver = must(fleet.try_open(1, 30s, Confirm::manual));
  for (const std::uint64_t count : {1, 2}) {
    send(*sender, 1, "x");
    take(*receiver);
    EXPECT_EQ(code_of(sender->stepwise().flush_first(count, Clock::now())), Errc::timed_out);
  }
  receiver.reset();
  EXPECT_EQ(code_of(sender->flush(patiently())), Errc::undelivered);
  for (const std::uint64_t count : {1, 2, 2})
    EXPECT_EQ(code_of(sender->stepwise().flush_first(count, patiently())), Errc::undelivered)
        << count;
  pass(*sender, *fleet.open(2));
  must(sender->stepwise().flush_first(3, patiently()));
}

TEST_F(Outcomes, NoneOfManyFlushesWaitsForALaterMessage) {
  constexpr std::uint64_t kFlushes = 2000;
  const auto sender = fleet.open(0);
  const auto receiver = must(fleet.try_open(1, 30s, Confirm::manual));
  for (std::uint64_t count = 1; count <= kFlushes + 1; ++count) {
    send(*sender, count <= kFlushes ? 1 : 2, "");
    ASSERT_EQ(code_of(sender->stepwise().flush_first(count, Deadline{})), Errc::timed_out);
  }
  for (std::uint64_t count = 1; count <= kFlushes; ++count) {
    const MessageId id = must(receiver->receive(patiently())).id;
    if (count % 500 != 0) continue;
    ASSERT_EQ(code_of(sender->stepwise().flush_first(count, Deadline{})), Errc::timed_out);
    must(receiver->confirm(id));
    must(sender->stepwise().flush_first(count, patiently()));
  }
  EXPECT_EQ(code_of(sender->stepwise().flush_first(kFlushes + 1, Deadline{})), Errc::timed_out);
}

TEST_F(Outcomes, FlushesPastTheRecordsBoundStillWaitForAllOfTheirMessages) {
  constexpr std::uint64_t kFlushes = 12'000;
  const auto sender = fleet.open(0);
  const auto receiver = must(fleet.try_open(1, 30s, Confirm::manual));
  const auto slow = must(fleet.try_open(2, 30s, Confirm::manual));
  MessageId late;
  for (std::uint64_t count = 1; count <= kFlushes; ++count) {
    const bool is_late = count == kFlushes - 10;
    const MessageId id = send(*sender, is_late ? 2 : 1, "");
    if (is_late) late = id;
    ASSERT_EQ(code_of(sender->stepwise().flush_first(count, Deadline{})), Errc::timed_out);
  }
  for (std::uint64_t count = 1; count < kFlushes; ++count)
    must(receiver->confirm(must(receiver->receive(patiently())).id));
  must(sender->stepwise().flush_first(1000, patiently()));
  EXPECT_EQ(code_of(sender->stepwise().flush_first(kFlushes - 5, Clock::now() + 100ms)),
            Errc::timed_out);
  take(*slow);
  must(slow->confirm(late));
  must(sender->stepwise().flush_first(kFlushes - 5, patiently()));
}

TEST_F(Outcomes, StateCanBeFetchedBetweenTheHalvesOfAClose) {
  const auto worker = fleet.open(0);
  const Stamp version = must(worker->publish(as_bytes("state")));
  worker->stepwise().begin_close();
  EXPECT_EQ(must(worker->fetch(0, patiently())).stamp, version);
  must(worker->close(patiently()));
  EXPECT_EQ(code_of(worker->fetch(0, patiently())), Errc::closed);
}

TEST_F(Outcomes, AnEventLoopFlushesAndClosesWithoutWaiting) {
  const auto sender = fleet.open(0);
  const auto receiver = fleet.open(1);
  send(*sender, 1, "x");
  EXPECT_EQ(code_of(sender->stepwise().flush_first(1, Clock::now())), Errc::timed_out);
  send(*sender, 2, "to a worker that never runs");
  sender->stepwise().begin_close();
  EXPECT_EQ(code_of(sender->try_send(1, {})), Errc::closed);
  must(receiver->confirm(must(receiver->receive(patiently())).id));
  EXPECT_TRUE(eventually([&] { return !sender->outcomes().empty(); }));
  EXPECT_TRUE(readable(sender->fd(kFlush)));
  must(sender->stepwise().flush_first(1, Clock::now()));
  EXPECT_EQ(code_of(sender->close(Clock::now())), Errc::timed_out);
}

TEST_F(Outcomes, AMessageConfirmedOutOfTurnSaysNothingOfEarlierOnes) {
  const auto sender = fleet.open(0);
  auto receiver = must(fleet.try_open(1, 30s, Confirm::individual));
  std::vector<MessageId> ids;
  for (int count = 0; count < 5; ++count) {
    ids.push_back(send(*sender, 1, "x"));
    take(*receiver);
  }
  for (const int index : {4, 1, 3, 0, 1}) must(receiver->confirm(ids.at(index)));
  EXPECT_EQ(code_of(receiver->close(patiently())), Errc::unsettled);
  EXPECT_EQ(code_of(sender->flush(patiently())), Errc::undelivered);
  EXPECT_EQ(numbers_of(sender->outcomes()),
            (Numbers{{1, 2, Fate::delivered}, {3, 3, Fate::unknown}, {4, 5, Fate::delivered}}));
}

TEST_F(Outcomes, ClosingLeavesAnotherThreadsMessageIntactAndUnconfirmed) {
  const auto sender = fleet.open(0);
  const auto receiver = fleet.open(1);
  const std::string payload = noise(300'000);
  send(*sender, 1, payload);
  const Message message = must(receiver->receive(patiently()));
  std::thread([&] { EXPECT_EQ(code_of(receiver->close(Clock::now())), Errc::unsettled); }).join();
  EXPECT_EQ(code_of(sender->flush(patiently())), Errc::undelivered);
  EXPECT_EQ(numbers_of(sender->outcomes()), (Numbers{{1, 1, Fate::unknown}}));

  const auto successor = fleet.open(1);
  for (int count = 0; count < 20; ++count) pass(*sender, *successor, std::string(300'000, 'z'));
  EXPECT_TRUE(as_text(message.payload) == payload);
}

TEST_F(Outcomes, VanishedFilesSpareTheMessageInHandAndFailTheRestOnceItIsConfirmed) {
  const auto sender = fleet.open(0);
  const auto receiver = fleet.open(1);
  const auto observer = fleet.observe(1);
  const std::string payload(100'000, 'x');
  for (int count = 0; count < 200; ++count) send(*sender, 1, payload);
  ASSERT_TRUE(eventually([&] { return receiver->stats().unread == 200; }));
  ASSERT_TRUE(fleet.counts(1, "spill_bytes_written", 10'000'000));
  const Message in_hand = must(receiver->try_receive());
  const auto state = fleet.fleet().state_dir_of(*fleet.fleet().machine(1));
  std::error_code ignored;  // The agent may still be writing there.
  std::filesystem::remove_all(state / "spill", ignored);

  ASSERT_TRUE(eventually([&] { return receiver->stats().unread == 0; }));
  EXPECT_TRUE(eventually([&] { return observer->presence(1).unread == 0; }));
  EXPECT_TRUE(as_text(in_hand.payload) == payload);
  ASSERT_TRUE(receiver->confirm(in_hand.id));
  EXPECT_EQ(code_of(sender->flush(patiently())), Errc::undelivered);
  EXPECT_EQ(numbers_of(sender->outcomes()),
            (Numbers{{1, 1, Fate::delivered}, {2, 200, Fate::not_delivered}}));
  pass(*sender, *receiver);
}

TEST_F(Outcomes, ACloseWithNoTimeToWaitStillGivesThoseThatTheAgentHas) {
  constexpr std::uint64_t kPairs = 60;
  const auto sender = fleet.open(0);
  const auto receiver = fleet.open(1);
  Numbers expected;
  for (std::uint64_t pair = 0; pair < kPairs; ++pair) {
    must(sender->send(1, {}, patiently(), {.expires = pair == 0 ? kNever : Clock::now()}));
    send(*sender, 1, "kept");
    if (pair != 0) expected.emplace_back(2 * pair + 1, 2 * pair + 1, Fate::not_delivered);
    expected.emplace_back(pair == 0 ? 1 : 2 * pair + 2, 2 * pair + 2, Fate::delivered);
  }
  for (std::uint64_t count = 0; count <= kPairs; ++count)
    must(receiver->confirm(must(receiver->receive(patiently())).id));
  ASSERT_TRUE(fleet.counts(0, "outcomes_delivered", kPairs + 1));
  EXPECT_EQ(code_of(sender->close(Clock::now())), Errc::undelivered);
  EXPECT_EQ(numbers_of(sender->outcomes()), expected);
}

}  // namespace
}  // namespace hearsay::test
