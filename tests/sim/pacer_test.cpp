// How soon an agent that is short of CPU slows down, and when it sends out of turn.
#include "protocol/links/pacer.hpp"

#include <gtest/gtest.h>

#include "sim/world/lone_context.hpp"

namespace hearsay::sim {
namespace {

class Pacing : public testing::Test {
 protected:
  Pacing() { pacer.open_dimensions(); }

  // Turns come every 50 ms, each so late.
  void run(Time duration, Time late) {
    for (const Time end = context->now + duration; context->now < end;) {
      context->now += 50 * kMillisecond;
      context->cpu.note_lateness(late);
      pacer.open_dimensions();
    }
  }

  LoneContext context;
  Pacer pacer{*context, 2};
};

TEST_F(Pacing, OneLongStallSlowsNothing) {
  context->now += 2 * kSecond;
  context->cpu.note_lateness(2 * kSecond);
  pacer.open_dimensions();
  EXPECT_EQ(context->slowdown, 1);
}

TEST_F(Pacing, AnAgentThatIsLateForAThirdOfTheTimeKeepsItsPace) {
  run(5 * kSecond, 17 * kMillisecond);
  EXPECT_EQ(context->slowdown, 1);
}

TEST_F(Pacing, AnAgentThatHardlyRunsIsAtItsSlowestWithinASecondAndRecovers) {
  run(kSecond, 45 * kMillisecond);
  EXPECT_EQ(context->slowdown, 16);
  run(2 * kSecond, 0);
  EXPECT_EQ(context->slowdown, 1);
}

class SecondChances : public Pacing {
 protected:
  SecondChances() { context->topology = Topology(make_fleet(125, 0), 0); }
};

TEST_F(SecondChances, AreOnlyForTheSlotAfterALinksOwn) {
  EXPECT_TRUE(pacer.take_second_chance(1, 0b100));
  EXPECT_TRUE(pacer.take_second_chance(2, 0b001));
  EXPECT_FALSE(pacer.take_second_chance(1, 0b001));
  EXPECT_FALSE(pacer.take_second_chance(1, 0));
}

TEST_F(SecondChances, AddAboutAQuarterToTheFramesAtMost) {
  int taken = 0;
  for (int slot = 0; slot < 500; ++slot, context->now += 2 * kMillisecond) {
    for (int link = 0; link < 7; ++link) taken += pacer.take_second_chance(1, 0b100) ? 1 : 0;
  }
  EXPECT_NEAR(taken, 3500.0 / 4, 50);
}

TEST_F(SecondChances, AreNotGivenByAMachineShortOfCpu) {
  EXPECT_FALSE(Pacer(*context, 1).take_second_chance(1, 0b100));
  context->slowdown = 2;
  EXPECT_FALSE(pacer.take_second_chance(1, 0b100));
}

}  // namespace
}  // namespace hearsay::sim
