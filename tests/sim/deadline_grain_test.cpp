// When an agent lets its workers put off their deadlines.
#include "protocol/residents/deadline_grain.hpp"

#include <gtest/gtest.h>

#include "sim/world/rig.hpp"

namespace hearsay::sim {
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
      std::ignore = rig.send(0, 1, {});  // The buffer fills while the agent is held up.
      while (rig.receive(1)) continue;
      return false;
    };
    rig.run_until(pass_one, duration, 100 * kMicrosecond);
  }

  void hold_up_agent(Time duration) {
    computer.pause_agent(true);
    keep_busy(duration);
    computer.pause_agent(false);
    keep_busy(10 * kMillisecond);
  }

  Rig rig{make_fleet(2, 2)};
  Computer& computer = rig.computer_of(0);
};

TEST_F(Grain, IsThereOnlyWhileTheMachineIsBusy) {
  EXPECT_EQ(grain(), 0);
  keep_busy(200 * kMillisecond);
  EXPECT_EQ(grain(), DeadlineGrain::kFine);
  rig.run_for(200 * kMillisecond);
  EXPECT_EQ(grain(), 0);
}

TEST_F(Grain, IsCoarseForAWhileIfTheAgentIsOftenKeptWaiting) {
  keep_busy(200 * kMillisecond);
  for (int turn = 0; turn < 6; ++turn) hold_up_agent(5 * kMillisecond);
  keep_busy(kSecond);
  EXPECT_EQ(grain(), 2 * DeadlineGrain::kFine);
  keep_busy(DeadlineGrain::kStaysCoarse);
  EXPECT_EQ(grain(), DeadlineGrain::kFine);
}

TEST_F(Grain, IsCoarserStillIfThatGoesOn) {
  keep_busy(200 * kMillisecond);
  for (int turn = 0; turn < 30; ++turn) hold_up_agent(5 * kMillisecond);
  EXPECT_EQ(grain(), 4 * DeadlineGrain::kFine);
}

TEST_F(Grain, StaysFineAfterOneLongStall) {
  keep_busy(200 * kMillisecond);
  hold_up_agent(50 * kMillisecond);
  keep_busy(200 * kMillisecond);
  EXPECT_EQ(grain(), DeadlineGrain::kFine);
}

}  // namespace
}  // namespace hearsay::sim
