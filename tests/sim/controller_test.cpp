// How soon an agent that is short of CPU sheds work, and in what order.
#include "protocol/control/controller.hpp"

#include <gtest/gtest.h>

namespace hearsay::sim {
namespace {

class Shedding : public testing::Test {
 protected:
  Shedding() { cpu.publish(policy, now); }

  // Turns come every 50 ms, each so late.
  void run(Time duration, Time late) {
    for (const Time end = now + duration; now < end;) {
      now += 50 * kMillisecond;
      cpu.note_lateness(late);
      cpu.publish(policy, now);
      EXPECT_GE(policy.rows.factor, policy.claims.factor);
      EXPECT_GE(policy.claims.factor, policy.messages.factor);
      EXPECT_GE(policy.messages.factor, policy.life.factor);
    }
  }

  Time now = kSecond;
  Controller cpu{{}};
  Policy policy;
};

TEST_F(Shedding, OneLongStallSlowsNothing) {
  now += 2 * kSecond;
  cpu.note_lateness(2 * kSecond);
  cpu.publish(policy, now);
  EXPECT_FALSE(policy.rows.is_shed());
}

TEST_F(Shedding, AnAgentThatIsLateForAThirdOfTheTimeKeepsItsPace) {
  run(5 * kSecond, 17 * kMillisecond);
  EXPECT_FALSE(policy.rows.is_shed());
}

TEST_F(Shedding, AnAgentThatHardlyRunsIsAtItsSlowestWithinASecondAndRecovers) {
  run(kSecond, 45 * kMillisecond);
  EXPECT_EQ(policy.claims.factor, 16);
  EXPECT_EQ(policy.life.factor, 2);
  run(2 * kSecond, 0);
  EXPECT_FALSE(policy.rows.is_shed());
}

TEST_F(Shedding, AMachineThatLosesHalfOfItsTimeToItsHostIsHandicappedAndShedsNothing) {
  for (int sample = 0; sample < 25; ++sample) {
    cpu.note_sample({.cores = 2, .busy = 1, .stolen = 1}, 0, now);
    run(200 * kMillisecond, 27 * kMillisecond);
  }
  EXPECT_FALSE(policy.rows.is_shed());
  EXPECT_EQ(policy.handicap, kMostHandicap);
  for (int sample = 0; sample < 60; ++sample) {
    cpu.note_sample({.cores = 2, .busy = 1}, 0, now);
    run(200 * kMillisecond, 0);
  }
  EXPECT_EQ(policy.handicap, 0);
}

}  // namespace
}  // namespace hearsay::sim
