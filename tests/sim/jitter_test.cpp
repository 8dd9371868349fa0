// A path that is slow whatever is sent is not a full one, and small windows would only starve it.
#include <gtest/gtest.h>

#include "sim/world/load.hpp"

namespace hearsay::sim::jitter_test {
namespace {

constexpr WorkerId kMachines = 25;

Fleet usual_fleet() {
  Fleet fleet = make_fleet(kMachines, 2 * kMachines);
  fleet.settings = {};
  return fleet;
}

class Jitter : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(rig.boot());
    rig.run_for(2 * kSecond);
  }

  // From now on, every path's delay is drawn afresh after each `gap`.
  void shake(Time gap, const std::function<Time()>& draw) {
    for (const Computer& from : rig.computers) {
      for (const Computer& to : rig.computers)
        rig.network.path(from.station, to.station).extra_delay = draw();
    }
    rig.timeline.after(gap, [=, this] { shake(gap, draw); });
  }

  // Each machine sends small messages, and 260 KB a second of large ones. A message crosses two
  // links, so the paths alone can hold it for 400 ms.
  void expect_only_the_paths_delay() {
    const std::vector<Load::Flow> flows{
        {{0, kMachines}, {0, kMachines}, 300, 100},
        {{kMachines, 2 * kMachines}, {kMachines, 2 * kMachines}, 32 << 10, 8}};
    const Load::Result result = load.run(flows, 8 * kSecond, 5 * kMillisecond);
    EXPECT_EQ(result.failed, 0);
    EXPECT_GT(result.received, result.sent * 9 / 10);
    EXPECT_LT(result.wait_at(90), 400 * kMillisecond);
    EXPECT_LT(result.wait_at(99), kSecond);
  }

  Rig rig{usual_fleet()};
  Load load{rig};
  Random random{1};
};

TEST_F(Jitter, OnEachPathCostsNoMoreThanItsDelay) {
  shake(50 * kMillisecond, [this] { return random.between(10, 150) * kMillisecond; });
  expect_only_the_paths_delay();
}

TEST_F(Jitter, OfAProxyThatSeldomRunsCostsNoMoreThanItsDelay) {
  shake(kMillisecond, [this, runs_at = Time{0}]() mutable {
    const Time now = rig.timeline.now();
    if (now >= runs_at) runs_at = now + random.between(10, 200) * kMillisecond;
    return runs_at - now;
  });
  expect_only_the_paths_delay();
}

}  // namespace
}  // namespace hearsay::sim::jitter_test
