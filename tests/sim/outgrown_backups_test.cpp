// A backup can bring back the time when one or two machines decided the record alone.
#include "sim/changing_fixture.hpp"

namespace hearsay::sim {
namespace {

using OutgrownBackup = SavedAmong<1>;

TEST_F(OutgrownBackup, DeniesNothingWhileItsFileListsTheOthers) {
  const auto backup = rig.computers[0].disk.record();
  const Fleet file = with_machines(first_file(), 4);
  install(file);
  start_added(file);
  rig.run_for(10 * kSecond);
  const Stamp saved = publish_and_wait(0, "precious");
  replace_disk(0);
  rig.computers[0].disk.restore(backup);
  isolate(0);
  boot(0);
  rig.run_for(15 * kSecond);
  expect_not_denied(0, 0, saved);
  EXPECT_EQ(fetch(0, 0).awaited, (std::vector<MachineId>{0, 1, 2}));

  for (const std::size_t other : {1, 2, 3}) rig.mend(rig.computers[0], rig.computers[other]);
  rig.run_for(10 * kSecond);
  expect_sure(0, 0, saved);
}

TEST_F(OutgrownBackup, IsNotSuspectedOnceAMachineThatWasAddedMeanwhileHasStarted) {
  const Stamp saved = publish_and_wait(0, "precious");
  power_off({0});
  const Fleet file = with_machines(first_file(), 3);
  install(file);
  boot(0);
  start_added(file);
  rig.run_for(8 * kSecond);
  expect_sure(2, 0, saved);
}

}  // namespace
}  // namespace hearsay::sim
