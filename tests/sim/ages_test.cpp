// Each hop makes an age too long by its link's delay, since the two ends' clocks are not trusted.
#include <gtest/gtest.h>

#include "sim/world/rig.hpp"

namespace hearsay::sim::ages_test {
namespace {

constexpr std::size_t kMachines = 10;
constexpr Time kDelay = 10 * kMillisecond;

class Ages : public testing::Test {
 protected:
  void SetUp() override {
    for (const Computer& a : rig.computers) {
      for (const Computer& b : rig.computers) rig.network.path(a.station, b.station).delay = kDelay;
    }
    ASSERT_TRUE(rig.boot());
    rig.run_for(2 * kSecond);
  }

  // For all links but those that join the machines in a line.
  void for_each_shortcut(void (Rig::*change)(const Computer&, const Computer&)) {
    for (std::size_t a = 0; a < kMachines; ++a) {
      for (std::size_t b = a + 2; b < kMachines; ++b)
        (rig.*change)(rig.computers[a], rig.computers[b]);
    }
  }

  // Of worker 0's `unheard_for`, on the last machine.
  Time excess_over(Time learnt_at) {
    const Presence seen = rig.workers.back()->queries().presence(0, rig.computers.back().now());
    return seen.unheard_for.count() - (rig.timeline.now() - learnt_at);
  }

  Rig rig{make_fleet(kMachines, kMachines)};
};

TEST_F(Ages, OneThatCameALongWayIsCorrectedOverAShortOne) {
  for_each_shortcut(&Rig::cut);
  rig.run_for(2 * kSecond);
  rig.require_delivery(0, 1);
  const Time learnt_at = rig.timeline.now();
  rig.run_for(kSecond);
  ASSERT_GT(excess_over(learnt_at), 5 * kDelay);

  for_each_shortcut(&Rig::mend);
  rig.run_for(5 * kSecond);
  EXPECT_LT(std::abs(excess_over(learnt_at)), 3 * kDelay);
}

// Machine 2 never hears the first claim, so it takes its own for news.
TEST_F(Ages, ALaterHolderOfTheSameEventDoesNotShortenOne) {
  const auto for_links_of_2 = [&](void (Rig::*change)(const Computer&, const Computer&)) {
    for (const Computer& other : rig.computers) (rig.*change)(rig.computers[2], other);
  };
  for_links_of_2(&Rig::cut);
  rig.run_for(4 * kSecond);
  rig.require_delivery(0, 1);
  const Time learnt_at = rig.timeline.now();
  rig.run_for(kSecond);
  rig.workers[1].reset();
  rig.run_for(kSecond);
  for_links_of_2(&Rig::mend);
  rig.run_for(2 * kSecond);
  rig.endpoint(2).learn(0, rig.endpoint(0).knows(0));
  rig.run_for(2 * kSecond);
  const Freshest answer = rig.workers.back()->queries().freshest(0, {}, rig.computers.back().now());
  ASSERT_EQ(answer.holders.size(), 1U);
  ASSERT_EQ(answer.holders[0].worker, 2);
  EXPECT_LT(std::abs(excess_over(learnt_at)), 3 * kDelay);
}

}  // namespace
}  // namespace hearsay::sim::ages_test
