// Promise 7 for a machine whose one link to the network is narrow, in a busy fleet.
#include <gtest/gtest.h>

#include "sim/world/load.hpp"

namespace hearsay::sim::narrow_machine_test {
namespace {

TEST(NarrowMachine, IsNotStarvedByTheBasesOfOthersTraffic) {
  constexpr WorkerId kWorkers = 400;
  constexpr std::size_t kNarrow = 15;
  Fleet fleet = make_fleet(kNarrow + 1, kWorkers);
  fleet.settings = {.max_message_bytes = 1 << 10};
  Rig rig(fleet);
  ASSERT_TRUE(rig.boot());
  // Of that machine's workers, only the first takes part.
  std::vector<Load::Flow> flows{{{kNarrow, kNarrow + 1}, {0, kNarrow}, 16, 10}};
  for (WorkerId from = 0; from < kWorkers; from += kNarrow + 1) {
    for (const WorkerId step : {1, 3, 7, 12, 18}) {
      const WorkerId to = (from + step * (kNarrow + 1)) % kWorkers;
      flows.push_back({{from, from + kNarrow}, {to, to + kNarrow}, 16, 4});
    }
  }
  Load load(rig);
  load.run(flows, 3 * kSecond, 10 * kMillisecond);
  rig.network.divide([](const Station& station) { return station.index == kNarrow; },
                     Bottleneck(105'000, 200 * kMillisecond));
  load.run(flows, 10 * kSecond, 10 * kMillisecond);
  const Load::Result result = load.run(flows, 10 * kSecond, 10 * kMillisecond);
  EXPECT_GT(result.received_from[kNarrow], 50U);
  EXPECT_EQ(result.failed, 0U);
}

}  // namespace
}  // namespace hearsay::sim::narrow_machine_test
