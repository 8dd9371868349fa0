// When an agent lets its workers put off their deadlines.
#include <gtest/gtest.h>

#include "sim/world/agent_process.hpp"
#include "sim/world/load.hpp"

namespace hearsay::sim::deadline_grain_test {
namespace {

class Grain : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(rig.boot());
    rig.run_for(kSecond);
  }

  Time grain() { return computer.view()->header->deadline_grain.load(); }

  void keep_busy(Time duration) {
    const auto pass_one = [&] {
      std::ignore = rig.send(0, 1, {});
      while (rig.receive(1)) continue;
      return false;
    };
    rig.run_until(pass_one, duration, 100 * kMicrosecond);
  }

  Rig rig{make_fleet(2, 2)};
  Computer& computer = rig.computer_of(0);
};

TEST_F(Grain, IsThereOnlyWhileTheMachineIsBusy) {
  EXPECT_EQ(grain(), 0);
  keep_busy(200 * kMillisecond);
  EXPECT_EQ(grain(), 800 * kMicrosecond);  // A whole slot, since no CPU is spare.
  rig.run_for(200 * kMillisecond);
  EXPECT_EQ(grain(), 0);
}

// Full frames go at once, and not in slots.
TEST(RationedGrain, HoldsWhileFramesAreFull) {
  Fleet fleet = make_fleet(2, 48);
  fleet.settings.agent_memory = 1 << 30;
  Rig rig(fleet);
  ASSERT_TRUE(rig.boot());
  Computer& computer = rig.computer_of(0);
  computer.busy_cores = computer.cores = 2;
  rig.run_for(5 * kSecond);
  Load(rig).run({{{0, 48}, {0, 48}, 8000, 2000}}, 400 * kMillisecond);
  EXPECT_EQ(computer.view()->header->deadline_grain.load(), 3200 * kMicrosecond);
  EXPECT_EQ(computer.agent()->metrics().frame_cycle_microseconds, 0U);
}

}  // namespace
}  // namespace hearsay::sim::deadline_grain_test
