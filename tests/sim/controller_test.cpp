// How soon an agent that is short of CPU sheds work, and in what order.
#include "protocol/control/controller.hpp"

#include <gtest/gtest.h>

namespace hearsay::sim {
namespace {

class Shedding : public testing::Test {
 protected:
  Shedding() { cpu.review(now); }

  // Turns come every 50 ms, each so late.
  void run(Time duration, Time late) {
    for (const Time end = now + duration; now < end;) {
      now += 50 * kMillisecond;
      cpu.note_lateness(late);
      cpu.review(now);
      EXPECT_GE(cpu.stretch(Work::rows), cpu.stretch(Work::claims));
      EXPECT_GE(cpu.stretch(Work::claims), cpu.stretch(Work::messages));
      EXPECT_GE(cpu.stretch(Work::messages), cpu.stretch(Work::life));
    }
  }

  Time now = kSecond;
  Controller cpu{{}};
};

TEST_F(Shedding, OneLongStallSlowsNothing) {
  now += 2 * kSecond;
  cpu.note_lateness(2 * kSecond);
  cpu.review(now);
  EXPECT_FALSE(cpu.sheds(Work::rows));
}

TEST_F(Shedding, AnAgentThatIsLateForAThirdOfTheTimeKeepsItsPace) {
  run(5 * kSecond, 17 * kMillisecond);
  EXPECT_FALSE(cpu.sheds(Work::rows));
}

TEST_F(Shedding, AnAgentThatHardlyRunsIsAtItsSlowestWithinASecondAndRecovers) {
  run(kSecond, 45 * kMillisecond);
  EXPECT_EQ(cpu.stretch(Work::claims), 16);
  EXPECT_EQ(cpu.stretch(Work::life), 2);
  run(2 * kSecond, 0);
  EXPECT_FALSE(cpu.sheds(Work::rows));
}

TEST_F(Shedding, AMachineThatLosesHalfOfItsTimeToItsHostIsHandicappedAndShedsNothing) {
  for (int sample = 0; sample < 25; ++sample) {
    cpu.note_sample({.cores = 2, .busy = 1, .stolen = 1}, 0, now);
    run(200 * kMillisecond, 27 * kMillisecond);
  }
  EXPECT_FALSE(cpu.sheds(Work::rows));
  EXPECT_EQ(cpu.handicap(), kMostHandicap);
  for (int sample = 0; sample < 60; ++sample) {
    cpu.note_sample({.cores = 2, .busy = 1}, 0, now);
    run(200 * kMillisecond, 0);
  }
  EXPECT_EQ(cpu.handicap(), 0);
}

}  // namespace
}  // namespace hearsay::sim
