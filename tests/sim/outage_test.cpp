// Many machines are away at once.
#include <gtest/gtest.h>

#include "sim/world/agent_process.hpp"
#include "sim/world/rig.hpp"

namespace hearsay::sim {
namespace {

// The last two lines of a square of 36 are down. Each had links to many of the others.
TEST(Outage, AMachineThatReturnsLeadsToNoneThatAreStillDown) {
  constexpr std::size_t kMachines = 36;
  constexpr std::size_t kFirstDown = 24;
  Rig rig{make_fleet(kMachines, kMachines)};
  ASSERT_TRUE(rig.boot());
  rig.run_for(2 * kSecond);
  for (WorkerId far = kFirstDown; far < kMachines; ++far) {
    rig.require_delivery(0, far);
    rig.computers[far].kill_agent();
  }
  rig.run_for(5 * kSecond);
  const auto count = [&] {
    std::uint64_t sum = 0;
    for (std::size_t index = 0; index < kFirstDown; ++index) {
      const Metrics& metrics = rig.computers[index].agent()->metrics();
      sum += metrics.resyncs + metrics.segments_dropped;
    }
    return sum;
  };

  const std::uint64_t before = count();
  for (std::size_t index = kFirstDown; index < kFirstDown + 6; ++index) {
    ASSERT_TRUE(rig.computers[index].start_agent());
    rig.run_for(500 * kMillisecond);
  }
  EXPECT_EQ(count(), before);
}

}  // namespace
}  // namespace hearsay::sim
