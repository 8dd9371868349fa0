// The only way between two machines changes in an instant: one cut heals just as another begins.
// Random runs seldom meet the worst moment, so this tries them all.
#include <gtest/gtest.h>

#include "sim/world/rig.hpp"

namespace hearsay::sim::handover_test {
namespace {

Duration longest_silence(Time cut_for) {
  Rig rig(make_fleet(3, 3));
  EXPECT_TRUE(rig.boot());
  rig.run_for(kSecond);
  Duration longest{};
  const auto look = [&] {
    const Presence seen = rig.workers[0]->queries().presence(2, rig.computers[0].now());
    longest = std::max(longest, seen.silent_for);
    return false;
  };
  rig.cut(rig.computers[0], rig.computers[2]);
  rig.run_until(look, cut_for, 10 * kMillisecond);
  rig.mend(rig.computers[0], rig.computers[2]);
  rig.cut(rig.computers[0], rig.computers[1]);
  rig.run_until(look, 2 * kSecond, 10 * kMillisecond);
  return longest;
}

TEST(Handover, ALiveWorkerIsNotFlaggedWhenACutHealsAsTheRelayIsLost) {
  for (Time cut_for = 0; cut_for < 6 * kSecond; cut_for += 70 * kMillisecond) {
    // With a pause of 300 ms on top of this, the worker would be flagged.
    EXPECT_LT(longest_silence(cut_for).count(), 700 * kMillisecond) << seconds(cut_for);
  }
}

}  // namespace
}  // namespace hearsay::sim::handover_test
