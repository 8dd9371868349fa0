// Two disks that have booted may both have forgotten a move.
#include "sim/joined_fixture.hpp"

namespace hearsay::sim::doubtful_starts_test {
namespace {

using TwoOfThree = JoinedAmong<3>;

TEST_F(TwoOfThree, StartNoWorkerWithEmptyDisksUntilTheyHearAThird) {
  power_off({0, 1});
  part({0, 1}, {2});
  for (const std::size_t machine : {0, 1}) {
    rig.computers[machine].disk.restore({});
    boot(machine);
  }
  rig.run_for(5 * kSecond);
  EXPECT_FALSE(opens_on(0, 0));
  for (const std::size_t machine : {0, 1}) rig.mend(rig.computers[machine], rig.computers[2]);
  EXPECT_TRUE(opens_on(0, 0, 15 * kSecond));
}

}  // namespace
}  // namespace hearsay::sim::doubtful_starts_test
