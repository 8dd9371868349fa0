// How soon an agent that is short of CPU slows down.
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
      pacer.note_lateness(late);
      pacer.open_dimensions();
    }
  }

  LoneContext context;
  Pacer pacer{*context, 2};
};

TEST_F(Pacing, OneLongStallSlowsNothing) {
  context->now += 2 * kSecond;
  pacer.note_lateness(2 * kSecond);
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

}  // namespace
}  // namespace hearsay::sim
