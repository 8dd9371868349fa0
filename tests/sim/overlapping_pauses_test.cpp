// A machine's own pause must not hide a neighbour's that overlaps it.
#include <gtest/gtest.h>

#include "protocol/common/machine_context.hpp"
#include "sim/world/rig.hpp"

namespace hearsay::sim::overlapping_pauses_test {
namespace {

class OverlappingPauses : public testing::Test {
 protected:
  static constexpr WorkerId kCrashed = 2;

  void SetUp() override {
    ASSERT_TRUE(rig.boot());
    rig.run_for(3 * kSecond);
    for (auto& worker : rig.workers) worker.reset();
    crashed_at = rig.timeline.now();
    rig.run_for(kSecond);
  }

  // A hypervisor's pause stops the clocks, and a stall of the agent does not.
  void plan(std::size_t machine, Time after, Time span, bool stops_clocks) {
    Computer& computer = rig.computers[machine];
    rig.timeline.after(after, [&computer] { computer.pause_agent(true); });
    rig.timeline.after(after + span, [&computer, span, stops_clocks] {
      if (stops_clocks) {
        computer.clocks.origin -= span;
        computer.clocks.wall_origin -= span;
      }
      computer.pause_agent(false);
    });
  }
  void expect_no_short_age(std::size_t machine) {
    const Computer& asker = rig.computers[machine];
    const Presence presence = ViewReader(*asker.view(), nullptr).presence(kCrashed, asker.now());
    // Its agent finds a crash within a tick.
    EXPECT_GE(presence.silent_for.count(), rig.timeline.now() - crashed_at - kTick) << machine;
  }
  [[nodiscard]] Time made_up(std::size_t machine) const {
    return rig.computers[machine].view()->header->hidden_time.load();
  }

  Rig rig{make_fleet(3, 3)};
  Time crashed_at = 0;
};

TEST_F(OverlappingPauses, LeaveNoAgeShortThoughTheThirdAgentStalls) {
  plan(1, 0, 1500 * kMillisecond, true);
  plan(2, kSecond, 2 * kSecond, true);
  plan(0, 1700 * kMillisecond, 1700 * kMillisecond, false);
  rig.run_for(3300 * kMillisecond);
  for (const std::size_t machine : {1, 2}) expect_no_short_age(machine);
  rig.run_for(4 * kSecond);
  for (const std::size_t machine : {0, 1, 2}) expect_no_short_age(machine);
}

TEST_F(OverlappingPauses, SetOffNoCorrectionsElsewhere) {
  for (Time round = 0; round < 10; ++round) {
    plan(1, 4 * round * kSecond, 1500 * kMillisecond, true);
    plan(2, (4 * round + 1) * kSecond, kSecond, true);
  }
  rig.run_for(50 * kSecond);
  EXPECT_EQ(made_up(0), 0);
  EXPECT_NEAR(seconds(made_up(1)), 15.2, 0.2);
  EXPECT_NEAR(seconds(made_up(2)), 10.2, 0.2);
  for (const std::size_t machine : {0, 1, 2}) expect_no_short_age(machine);
}

}  // namespace
}  // namespace hearsay::sim::overlapping_pauses_test
