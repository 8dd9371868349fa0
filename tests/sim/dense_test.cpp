// A machine with many workers shares out the work that grows with them.
#include <gtest/gtest.h>

#include "sim/world/agent_process.hpp"
#include "sim/world/rig.hpp"

namespace hearsay::sim::dense_test {
namespace {

constexpr WorkerId kWorkers = 96;
constexpr std::size_t kEach = kWorkers / 2;

// Each worker of machine 0 has sent to each of machine 1, and a look at them all would take 115 ms.
class Dense : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(rig.boot());
    rig.run_for(2 * kSecond);
    for (Computer& computer : rig.computers) computer.processor.look_time = 50 * kMicrosecond;
  }
  void send_across() {
    for (WorkerId from = 0; from < kWorkers; from += 2) {
      for (WorkerId to = 1; to < kWorkers; to += 2) ASSERT_TRUE(rig.send(from, to, {}));
    }
  }
  ViewReader asker() { return {*rig.computers[0].view(), nullptr}; }
  const Metrics& metrics(std::size_t machine) { return rig.computers[machine].agent()->metrics(); }
  void expect_short_turns(std::size_t machine) {
    EXPECT_LT(metrics(machine).longest_turn_microseconds * kMicrosecond,
              2 * TurnTuning().shortest_slice);
  }

  Rig rig{make_fleet(2, kWorkers)};
};

TEST_F(Dense, ThousandsOfStuckChannelsAreShownAndTimeOutInShortTurns) {
  rig.cut(rig.computers[0], rig.computers[1]);
  send_across();
  const auto are_all_shown = [&] {
    const Status status = asker().status(rig.computers[0].now());
    return std::ranges::all_of(status.queues,
                               [](const QueueStatus& one) { return one.stuck_channels == kEach; });
  };
  EXPECT_TRUE(rig.run_until(are_all_shown, 5 * kSecond, 50 * kMillisecond));
  const auto have_all_failed = [&] {
    return metrics(0).outcomes_unknown + metrics(0).outcomes_not_delivered == kEach * kEach;
  };
  EXPECT_TRUE(rig.run_until(have_all_failed, 8 * kSecond, 50 * kMillisecond));
  expect_short_turns(0);
}

TEST_F(Dense, EveryBacklogIsReportedOnTimeAndItsFeedersSoonAfter) {
  send_across();
  const auto backlogs = [&] { return asker().health(rig.computers[0].now()).backlogs; };
  const Time on_time = Backlog::kLeastAge.count() + kHealthReportEvery + kSecond / 2;
  EXPECT_TRUE(
      rig.run_until([&] { return backlogs().size() == kEach; }, on_time, 25 * kMillisecond));
  rig.run_for(2 * kHealthReportEvery);
  EXPECT_EQ(std::ranges::count(backlogs(), kEach, &Backlog::senders), kEach);
  expect_short_turns(1);
}

TEST(DenseSets, NoStatusCountsASetAsSoundOnceItsMemberIsOutOfReach) {
  Rig rig(make_fleet(3, 6));
  for (Computer& computer : rig.computers)
    computer.tuning.state.report_gap_for_each_set = 60 * kSecond;
  ASSERT_TRUE(rig.boot());
  for (WorkerId id = 0; id < 6; ++id)
    ASSERT_TRUE(rig.endpoint(id).publish(as_bytes("state"), rig.computer_of(id).now()));
  rig.run_for(3 * kSecond);
  const auto lacking = [&] {
    const Computer& computer = rig.computers[0];
    return ViewReader(*computer.view(), nullptr).status(computer.now()).metric("copies_lacking");
  };
  EXPECT_EQ(lacking(), 0U);
  rig.computers[2].kill_agent();
  rig.run_for(kSecond);
  EXPECT_EQ(lacking(), 6U);
}

TEST(TurnCheck, CatchesWorkThatGoesOnPastItsTime) {
  const auto run = [](Time pieces, bool is_service) {
    TurnCheck check;
    check.begin();
    for (Time piece = 1; piece <= pieces; ++piece)
      check.note_reading(piece * kMillisecond, is_service ? piece * kMillisecond : 0);
    check.end();
  };
  EXPECT_NO_THROW(run(40, true));
  EXPECT_THROW(run(50, true), Violation);
  EXPECT_NO_THROW(run(250, false));
  EXPECT_THROW(run(300, false), Violation);
}

}  // namespace
}  // namespace hearsay::sim::dense_test
