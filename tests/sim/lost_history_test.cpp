// Past the record's limits, every witness can go back to before entries that a machine has acted
// on.
#include "sim/changing_fixture.hpp"

namespace hearsay::sim::lost_history_test {
namespace {

using LostHistory = SavedAmong<6, 5, 6>;

TEST_F(LostHistory, LeavesNoTermInTheWayOfANewSet) {
  const Machines witnesses{0, 1, 2, 3, 4};
  rig.run_for(2 * kSecond);
  std::vector<std::remove_cvref_t<decltype(rig.computers[0].disk.record())>> backups;
  backups.reserve(rig.computers.size());
  for (const Computer& computer : rig.computers) backups.push_back(computer.disk.record());
  publish_and_wait(5, "lost with every disk");

  power_off(witnesses);
  rig.computers[5].kill_agent();
  for (Computer& computer : rig.computers) computer.disk.restore(backups[computer.index()]);
  for (const std::size_t machine : witnesses) boot(machine);
  ASSERT_TRUE(rig.computers[5].start_agent());
  rig.run_for(5 * kSecond);
  expect_sure(0, 5, publish_and_wait(5, "saved again"));
}

}  // namespace
}  // namespace hearsay::sim::lost_history_test
