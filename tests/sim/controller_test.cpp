// How soon an agent that is short of CPU sheds work, and in what order.
#include "protocol/control/controller.hpp"

#include <gtest/gtest.h>

namespace hearsay::sim::controller_test {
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

class Throttled : public Shedding {
 protected:
  // Its one core is so busy. Returns how often its assured frames changed.
  int load(Time duration, const std::function<double()>& busy) {
    int changes = 0;
    for (const Time end = now + duration; now < end;) {
      const double before = policy.assured_frames;
      cpu.note_sample({.cores = 1, .busy = busy()}, 0, now);
      run(200 * kMillisecond, 0);
      changes += policy.assured_frames != before ? 1 : 0;
    }
    return changes;
  }
  void stall() {
    cpu.note_lateness(100 * kMillisecond);
    cpu.note_sample({.cores = 1, .busy = 0.5, .stolen = 0.5}, 0, now);
  }

  const double usual_frames = policy.assured_frames;
};

TEST_F(Throttled, AMachineHasItsFramesBackAndRelaysSoonAfterASurge) {
  stall();
  load(3 * kSecond, [] { return 0.9; });
  EXPECT_EQ(policy.assured_frames, usual_frames / 2);
  load(2400 * kMillisecond, [] { return 0.48; });
  EXPECT_EQ(policy.assured_frames, usual_frames);
  EXPECT_EQ(policy.handicap, 0);
}

TEST_F(Throttled, OneThatIsOverloadedOnlyWithAllItsFramesSeldomTriesThem) {
  stall();
  const auto busy = [&] { return policy.assured_frames == usual_frames ? 0.6 : 0.52; };
  load(15 * kSecond, busy);
  EXPECT_LE(load(30 * kSecond, busy), 6);
}

}  // namespace
}  // namespace hearsay::sim::controller_test
