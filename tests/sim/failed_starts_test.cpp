// Promise 3 on a machine whose agent keeps dying between storing an era and using it.
#include <gtest/gtest.h>

#include "sim/world/rig.hpp"

namespace hearsay::sim::failed_starts_test {
namespace {

// With no other witness, only the clock keeps the numbers of an empty disk above the last.
TEST(FailedStarts, DoNotRunTheErasAheadOfTheClock) {
  Rig rig(make_fleet(1, 1));
  Computer& computer = rig.computers[0];
  const auto empty = computer.disk.record();
  for (int count = 0; count < 40; ++count) {
    ASSERT_TRUE(computer.start_agent());
    rig.timeline.run_for(5 * kMillisecond);
    computer.power_off();
    computer.power_on();
  }
  ASSERT_TRUE(rig.boot());
  const Incarnation first = rig.endpoint(0).incarnation();

  rig.workers[0].reset();
  computer.power_off();
  computer.disk.restore(empty);
  computer.power_on();
  rig.workers[0] = std::make_unique<WorkerProcess>(computer, 0);
  ASSERT_TRUE(rig.boot());
  EXPECT_GT(rig.endpoint(0).incarnation(), first);
}

}  // namespace
}  // namespace hearsay::sim::failed_starts_test
