// Partitions that come faster than routes can mend, in a grid. Random runs seldom have so many at
// once, and flag a worker only if it also pauses at the worst moment.
#include <gtest/gtest.h>

#include "sim/checks/health.hpp"
#include "sim/world/rig.hpp"

namespace hearsay::sim::storm_test {
namespace {

constexpr std::size_t kMachines = 36;
constexpr int kPartitions = 14;

class Storm : public testing::TestWithParam<std::uint64_t> {
 protected:
  void SetUp() override {
    const Time delay = random.spread(50 * kMicrosecond, 10 * kMillisecond);
    for_each_pair([&](const Computer& a, const Computer& b) {
      rig.network.path(a.station, b.station).delay = random.between(delay / 2, delay);
    });
    ASSERT_TRUE(rig.boot());
    rig.run_for(2 * kSecond);
    health.survey();
    health.backdate();
  }

  void for_each_pair(const std::function<void(const Computer&, const Computer&)>& visit) {
    for (const Computer& a : rig.computers) {
      for (const Computer& b : rig.computers) visit(a, b);
    }
  }

  // `sides` has a bit for each machine.
  void split(std::uint64_t sides, void (Rig::*change)(const Computer&, const Computer&)) {
    for_each_pair([&](const Computer& a, const Computer& b) {
      if ((sides >> a.index() & 1) > (sides >> b.index() & 1)) (rig.*change)(a, b);
    });
    health.survey();
  }

  Random random{GetParam()};
  Rig rig{make_fleet(kMachines, kMachines)};
  Health health{rig};
};

TEST_P(Storm, NoWorkerIsFlaggedWhileSomeWayJoinsItToTheAsker) {
  Time start = 0;
  for (int count = 0; count < kPartitions; ++count) {
    start += random.between(0, 500 * kMillisecond);
    const std::uint64_t sides = random.next();
    const Time end = start + random.spread(5 * kMillisecond, 3 * kSecond);
    rig.timeline.after(start, [this, sides] { split(sides, &Rig::cut); });
    rig.timeline.after(end, [this, sides] { split(sides, &Rig::mend); });
  }
  Duration longest{};
  const auto look = [&] {
    for_each_pair([&](const Computer& a, const Computer& b) {
      if (!health.joined(a, b, rig.timeline.now())) return;
      const Presence seen = rig.workers[a.index()]->queries().presence(b.machine(), a.now());
      longest = std::max(longest, seen.silent_for);
    });
    return false;
  };
  rig.run_until(look, start + 2 * kSecond, 10 * kMillisecond);
  // With a pause of 300 ms on top of this, the worker would be flagged.
  EXPECT_LT(longest.count(), 700 * kMillisecond);
}

// Hard cases, picked from 2,400.
INSTANTIATE_TEST_SUITE_P(Seeds, Storm,
                         testing::Values(46, 162, 2004, 3068, 4088, 4194, 5072, 102167));

}  // namespace
}  // namespace hearsay::sim::storm_test
