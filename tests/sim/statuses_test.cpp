// How soon a sender hears what became of its messages.
#include <gtest/gtest.h>

#include "sim/world/agent_process.hpp"
#include "sim/world/rig.hpp"

namespace hearsay::sim::statuses_test {
namespace {

constexpr WorkerId kMachines = 25;
constexpr WorkerId kReceiver = kMachines - 1;

class Statuses : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(rig.boot());
    rig.run_for(2 * kSecond);
  }

  // From the confirming of worker 0's message until its outcome is known.
  Time wait_for_outcome(bool flushes = false) {
    EXPECT_TRUE(rig.send(0, kReceiver, {}));
    if (flushes) rig.endpoint(0).note_flushing();
    rig.workers[0]->ring_if_needed();
    const auto arrived = [&] {
      bool found = false;
      while (const auto message = rig.receive(kReceiver)) found |= message->sender == 0;
      return found;
    };
    EXPECT_TRUE(rig.run_until(arrived, kSecond, kStride));
    const Time start = rig.computer_of(0).now();
    const auto settled = [&] { return !rig.endpoint(0).ledger().outcomes().empty(); };
    EXPECT_TRUE(rig.run_until(settled, kSecond, kStride));
    return rig.computer_of(0).now() - start;
  }

  static constexpr Time kStride = 100 * kMicrosecond;
  Rig rig{make_fleet(kMachines, kMachines)};
};

TEST_F(Statuses, ComeSoonFromAnIdleMachine) {
  for (int round = 0; round < 40; ++round) ASSERT_LT(wait_for_outcome(), 5 * kMillisecond);
}

TEST_F(Statuses, WaitForCompanyOnAMachineThatHearsFromMany) {
  for (int round = 0; round < 10; ++round) {
    for (WorkerId sender = 1; sender <= 8; ++sender) ASSERT_TRUE(rig.send(sender, kReceiver, {}));
    rig.run_for(10 * kMillisecond);
  }
  EXPECT_GT(wait_for_outcome(), 10 * kMillisecond);
}

TEST_F(Statuses, DoNotWaitForCompanyWhileTheirSenderFlushes) {
  for (int round = 0; round < 40; ++round) {
    for (WorkerId sender = 1; sender <= 8; ++sender) ASSERT_TRUE(rig.send(sender, kReceiver, {}));
    rig.run_for(10 * kMillisecond);
    ASSERT_LT(wait_for_outcome(true), 3 * kMillisecond);
  }
}

// Workers 2 to 12 keep the second of two machines hearing on many channels.
class StatusesWithoutRelays : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(rig.boot());
    rig.run_for(2 * kSecond);
    keep_busy(kSecond / 2);
  }

  void keep_busy(Time span) {
    for (; span > 0; span -= 10 * kMillisecond) {
      for (WorkerId sender = 2; sender <= 12; sender += 2) ASSERT_TRUE(rig.send(sender, 1, {}));
      rig.run_for(10 * kMillisecond);
      while (rig.receive(1)) {
      }
    }
  }

  // Worker 0 sends, and starts to wait only once its message has been confirmed.
  Time wait_for_outcome(bool says_so) {
    rig.run_for(kSecond / 100);
    EXPECT_TRUE(rig.send(0, 3, {}));
    EXPECT_TRUE(rig.run_until([&] { return rig.receive(3).has_value(); }, kSecond, kStride));
    EXPECT_FALSE(rig.receive(3));
    if (says_so) rig.endpoint(0).note_awaiting();
    if (rig.endpoint(0).take_ring()) rig.computer_of(0).wake_agent();
    const Time start = rig.computer_of(0).now();
    const auto settled = [&] { return !rig.endpoint(0).ledger().outcomes().empty(); };
    EXPECT_TRUE(rig.run_until(settled, kSecond, kStride));
    return rig.computer_of(0).now() - start;
  }

  static constexpr Time kStride = 100 * kMicrosecond;
  Rig rig{make_fleet(2, 14)};
};

TEST_F(StatusesWithoutRelays, WaitForCompanyOnlyWhileNoSenderWaits) {
  EXPECT_GT(wait_for_outcome(false), 5 * kMillisecond);
  for (int round = 0; round < 8; ++round) {
    keep_busy(200 * kMillisecond);
    EXPECT_LT(wait_for_outcome(true), 3 * kMillisecond);
  }
  keep_busy(2 * kSecond);
  // Company can come at any moment, so a try may be quick by chance, and a few in a row keep step.
  int held_back = 0;
  for (int round = 0; round < 800; ++round, keep_busy(50 * kMillisecond))
    held_back += wait_for_outcome(false) > 5 * kMillisecond ? 1 : 0;
  EXPECT_GE(held_back, 700);
}

// All of them are in one tally.
TEST(Tallies, AReaderThatDoesNotConfirmHoldsUpNoOtherAndIsHeardAtOnceWhenItDoes) {
  Rig rig{make_fleet(2, 8)};
  ASSERT_TRUE(rig.boot());
  rig.run_for(2 * kSecond);
  for (const WorkerId receiver : {1, 3, 5, 7}) ASSERT_TRUE(rig.send(0, receiver, {}));
  const auto read_all = [&](WorkerId reader) {
    while (rig.receive(reader)) {
    }
  };
  std::vector<WorkerId> delivered;
  const auto reads = [&](std::initializer_list<WorkerId> readers) {
    const auto step = [&] {
      std::ranges::for_each(readers, read_all);
      return false;
    };
    rig.run_until(step, 10 * kMillisecond, 100 * kMicrosecond);
    for (const Outcome& outcome : rig.endpoint(0).ledger().outcomes()) {
      if (outcome.fate == Fate::delivered) delivered.push_back(outcome.last.receiver);
    }
  };
  reads({1, 5, 7});
  EXPECT_EQ(delivered, (std::vector<WorkerId>{1, 5, 7}));
  EXPECT_EQ(rig.endpoint(0).stats().send_buffer_bytes, 0U);
  reads({3});
  EXPECT_EQ(delivered, (std::vector<WorkerId>{1, 5, 7, 3}));
}

// Workers 0 and 2 have not heard that worker 1 takes no more, so two runs in a row are exceptions.
TEST(Tallies, KeepTheirPlaceAfterSeveralExceptions) {
  Rig rig{make_fleet(2, 6)};
  ASSERT_TRUE(rig.boot());
  rig.run_for(2 * kSecond);
  rig.endpoint(1).stop_receiving(Drain::last_on_machine);
  rig.workers[1]->ring_if_needed();
  ASSERT_TRUE(rig.send(0, 1, {}) && rig.send(2, 1, {}) && rig.send(4, 3, {}) && rig.send(4, 5, {}));
  ASSERT_TRUE(
      rig.run_until([&] { return rig.receive(5).has_value(); }, kSecond, 10 * kMicrosecond));
  ASSERT_FALSE(rig.receive(5));     // This confirms it.
  ASSERT_TRUE(rig.send(5, 0, {}));  // It takes a tally with it.
  rig.run_for(kSecond / 2);
  const std::vector<Outcome> outcomes = rig.endpoint(4).ledger().outcomes();
  ASSERT_EQ(outcomes.size(), 1U);
  EXPECT_EQ(outcomes[0].last.receiver, 5U);
}

TEST(Tallies, SettleAChannelsRunsOneByOneAndStopAtARejection) {
  Rig rig{make_fleet(2, 2)};
  ASSERT_TRUE(rig.boot());
  rig.run_for(2 * kSecond);
  Random random(1);
  std::vector<Fate> truth;
  std::vector<Fate> told;
  const auto step = [&](bool sends) {
    if (sends && random.one_in(2)) std::ignore = rig.send(0, 1, {});
    if (random.one_in(2)) {
      if (const auto message = rig.endpoint(1).try_receive(rig.computer_of(1).now())) {
        const bool rejects = random.one_in(100);
        truth.push_back(rejects ? Fate::unknown : Fate::delivered);
        std::ignore =
            rejects ? rig.endpoint(1).reject(message->id) : rig.endpoint(1).confirm(message->id);
        rig.workers[1]->ring_if_needed();
      }
    }
    for (const auto& [first, last, fate] : rig.endpoint(0).ledger().outcomes())
      told.insert(told.end(), last.number - first.number + 1, fate);
    return told.size() > truth.size();
  };
  ASSERT_FALSE(rig.run_until([&] { return step(true); }, kSecond, 100 * kMicrosecond));
  // Well before a sender asks by itself.
  ASSERT_FALSE(rig.run_until([&] { return step(false); }, kSecond / 5, 100 * kMicrosecond));
  EXPECT_GT(truth.size(), 4000U);
  EXPECT_EQ(told, truth);
}

// Each worker confirms a message only after its reply has left.
TEST(Tallies, APingPongNeedsNoFramesOfTheirOwn) {
  Rig rig{make_fleet(2, 2)};
  for (Computer& from : rig.computers) {
    for (const Computer& to : rig.computers)
      rig.network.path(from.station, to.station).delay = 40 * kMicrosecond;
  }
  ASSERT_TRUE(rig.boot());
  rig.run_for(2 * kSecond);
  const Metrics& metrics = rig.computers[0].agent()->metrics();
  const Metrics before = metrics;
  ASSERT_TRUE(rig.send(0, 1, {}));
  Random random(1);
  const auto answer = [&] {
    for (const WorkerId worker : {0, 1}) {
      if (!rig.receive(worker)) continue;
      EXPECT_TRUE(rig.send(worker, 1 - worker, {}));
      if (random.between(0, 1) == 0) std::ignore = rig.receive(worker);
    }
    return false;
  };
  rig.run_until(answer, kSecond, 50 * kMicrosecond);
  const std::uint64_t sent = metrics.messages_sent - before.messages_sent;
  EXPECT_LT(metrics.frames_sent - before.frames_sent, sent + sent / 50);
}

// Each restart resets the session, after which the sender tries again and is refused again.
TEST(Refusals, TimeOutThoughTheReceiversAgentKeepsRestarting) {
  Rig rig{make_fleet(2, 2)};
  ASSERT_TRUE(rig.boot());
  rig.run_for(kSecond);
  rig.endpoint(1).stop_receiving();
  rig.run_for(kSecond);
  ASSERT_TRUE(rig.send(0, 1, {}));
  for (int restart = 0; restart < 3; ++restart) {
    EXPECT_TRUE(rig.endpoint(0).ledger().outcomes().empty());
    rig.computers[1].kill_agent();
    ASSERT_TRUE(rig.computers[1].start_agent());
    rig.run_for(2 * kSecond);
  }
  const std::vector<Outcome> outcomes = rig.endpoint(0).ledger().outcomes();
  ASSERT_EQ(outcomes.size(), 1U);
  EXPECT_EQ(outcomes[0].fate, Fate::not_delivered);
}

}  // namespace
}  // namespace hearsay::sim::statuses_test
