// How another machine's instants are placed once its rolls have come by a way that blurs them.
#include "protocol/liveness/origin_clocks.hpp"

#include <gtest/gtest.h>

namespace hearsay::sim::origin_clocks_test {
namespace {

constexpr Time kThere = 100 * kSecond;
constexpr Time kHere = 50'000 * kSecond;
constexpr Time kBlur = 4000 * kSecond;

// Where it places a roll that left so long after a close one, by the origin's clock.
Time place_blurred_roll(Time later) {
  OriginClocks clocks;
  clocks.note(1, 1, kThere, kHere);
  clocks.note_roll(1, 1, kThere + later, kHere + later - kBlur, kBlur, 0);
  EXPECT_FALSE(clocks.is_vague(1));
  return clocks.here(1, 1, kThere + later);
}

TEST(BlurredRolls, CostLittleIfTheirOriginHasHadNoTimeForAPause) {
  EXPECT_GT(place_blurred_roll(kSecond), kHere + kSecond - 20 * kMillisecond);
}

TEST(BlurredRolls, AllowForAPauseThatTheirOriginHasOvercounted) {
  constexpr Time kPause = 1000 * kSecond;
  EXPECT_LT(place_blurred_roll(kPause), kHere + kPause - kPause / 1000 - kPause / 500);
}

}  // namespace
}  // namespace hearsay::sim::origin_clocks_test
