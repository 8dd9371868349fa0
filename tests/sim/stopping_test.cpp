// An agent that is told to stop says so first, so that nobody routes through it or takes it for
// failed.
#include <gtest/gtest.h>

#include "sim/world/rig.hpp"

namespace hearsay::sim::stopping_test {
namespace {

TEST(Stopping, AnAgentWithNothingElseToHandOverStillTellsItsNeighbours) {
  Rig rig(make_fleet(3, 6));
  ASSERT_TRUE(rig.boot());
  Computer& stopper = rig.computers[1];
  for (int round = 0; round < 20; ++round) {
    rig.run_for(3 * kSecond + round * 7 * kMillisecond);
    stopper.ask_agent_to_stop();
    rig.run_for(400 * kMillisecond);
    for (const std::size_t index : {0, 2}) {
      Computer& other = rig.computers[index];
      const Status status = ViewReader(*other.view(), nullptr).status(other.now());
      EXPECT_TRUE(status.machines[stopper.machine()].stopping) << round << " on " << index;
    }
    ASSERT_TRUE(stopper.start_agent());
  }
}

}  // namespace
}  // namespace hearsay::sim::stopping_test
