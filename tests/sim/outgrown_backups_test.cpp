// A backup can bring back the time when one or two machines decided the record alone.
#include "sim/changing_fixture.hpp"

namespace hearsay::sim::outgrown_backups_test {
namespace {

class OutgrownBackup : public SavedAmong<1> {
 protected:
  void expect_founder_to_wait() {
    FetchProcess process(rig.computers[0], std::array{WorkerId{0}}, 0);
    EXPECT_FALSE(
        rig.run_until([&] { return rig.computers[0].serving() || process.poll(); }, 15 * kSecond));
  }

  // The founder is off while the fleet's file grows to that many, and all then start.
  void expect_sure_after_growth_to(std::size_t machines) {
    const Stamp saved = publish_and_wait(0, "precious");
    power_off({0});
    const Fleet file = with_machines(first_file(), machines);
    install(file);
    boot(0);
    start_added(file);
    rig.run_for(8 * kSecond);
    expect_sure(machines - 1, 0, saved);
  }
};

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
  expect_founder_to_wait();

  for (const std::size_t other : {1, 2, 3}) rig.mend(rig.computers[0], rig.computers[other]);
  rig.run_for(10 * kSecond);
  expect_sure(0, 0, saved);
}

TEST_F(OutgrownBackup, IsNotSuspectedOnceAMachineThatWasAddedMeanwhileHasStarted) {
  expect_sure_after_growth_to(3);
}

TEST_F(OutgrownBackup, AwaitsNoEntryThatTheSecondMachineHadOnlyInMemory) {
  rig.run_for(5 * kSecond);
  const auto backup = rig.computers[0].disk.record();
  const Fleet file = with_witnesses(with_machines(first_file(), 2), {0});
  start_added(file);
  rig.run_for(2 * kSecond);
  const auto unsynced = rig.computers[1].disk.record();
  give(file, {0});
  rig.run_for(2 * kSecond);
  power_off({0});
  rig.computers[1].kill_agent();
  rig.computers[0].disk.restore(backup);
  rig.computers[1].disk.restore(unsynced);
  ASSERT_TRUE(rig.computers[1].start_agent());
  boot(0);
  await_serving(0);
}

TEST_F(OutgrownBackup, CannotComeOfAFileThatOnlyTheNewcomerHas) {
  const Fleet file = with_witnesses(with_machines(first_file(), 2), {0});
  start_added(file);
  const auto has_grown = [&] {
    return rig.computers[0].agent()->record().current().machines.size() == 2;
  };
  EXPECT_FALSE(rig.run_until(has_grown, 5 * kSecond));
  give(file, {0});
  EXPECT_TRUE(rig.run_until(has_grown, kSecond));
}

// The founder's file lists two machines, and the second one's five.
TEST_F(OutgrownBackup, DeniesNothingWhileTheSecondMachinesFileListsTheOthers) {
  rig.run_for(5 * kSecond);
  const auto backup = rig.computers[0].disk.record();
  const Fleet pair = with_witnesses(with_machines(first_file(), 2), {0});
  install(pair);
  start_added(pair);
  rig.run_for(5 * kSecond);
  const Fleet file = with_witnesses(with_machines(pair, 5), {0});
  give(file, {1});
  start_added(file);
  rig.run_for(10 * kSecond);
  const Stamp saved = publish_and_wait(0, "precious");
  for (const std::size_t machine : {0, 1}) replace_disk(machine);
  rig.computers[0].disk.restore(backup);
  rig.computers[1].disk.restore({});
  part({0, 1}, {2, 3, 4});
  boot(0);
  boot(1);
  expect_founder_to_wait();

  for (const std::size_t other : {2, 3, 4}) {
    for (const std::size_t one : {0, 1}) rig.mend(rig.computers[one], rig.computers[other]);
  }
  rig.run_for(10 * kSecond);
  expect_sure(0, 0, saved);
}

TEST_F(OutgrownBackup, IsNotSuspectedOnceTheOnlyOtherMachineAgrees) {
  expect_sure_after_growth_to(2);
}

// The leader, m0, keeps the file of two.
using OutgrownPair = SavedAmong<2>;

TEST_F(OutgrownPair, FoundsNothingIfEitherFileListsTheOthers) {
  const Fleet file = with_witnesses(with_machines(first_file(), 5), {0, 1});
  give(file, {1});
  start_added(file);
  rig.run_for(10 * kSecond);
  const Stamp saved = publish_and_wait(0, "precious");
  for (const std::size_t machine : {0, 1}) {
    replace_disk(machine);
    rig.computers[machine].disk.restore({});
  }
  part({0, 1}, {2, 3, 4});
  boot(0);
  boot(1);
  rig.run_for(15 * kSecond);
  expect_not_denied(0, 0, saved);
}

TEST_F(OutgrownBackup, OpensNoWorkerThatHasMovedSince) {
  const auto backup = rig.computers[0].disk.record();
  const Fleet file = with_machines(first_file(), 3);
  install(file);
  start_added(file);
  rig.run_for(5 * kSecond);
  give(with_move(file, 0, 1), {1});
  ASSERT_TRUE(opens_on(0, 1));
  power_off({0});
  rig.computers[0].disk.restore(backup);
  isolate(0);
  boot(0);
  EXPECT_FALSE(opens_on(0, 0, 10 * kSecond));
}

Fleet made_joinable(Fleet file) {
  file.settings.joinable = true;
  return file;
}

// The founder's file lists only itself. The parameter is whether it gets a backup.
class JoinableFounder : public SavedAmong<1>, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(Lost, JoinableFounder, testing::Bool());

TEST_P(JoinableFounder, ServesNothingUntilItMeetsItsFleet) {
  rig.run_for(5 * kSecond);
  auto backup = rig.computers[0].disk.record();
  if (!GetParam()) backup = {};
  const Fleet file = with_machines(first_file(), 3);
  install(file);
  start_added(file);
  rig.run_for(5 * kSecond);
  const Stamp saved = publish_and_wait(0, "precious");
  replace_disk(0);
  rig.computers[0].disk.restore(backup);
  give(made_joinable(first_file()), {0});
  isolate(0);
  boot(0);
  EXPECT_FALSE(rig.run_until([&] { return rig.computers[0].serving(); }, 10 * kSecond));

  for (const std::size_t other : {1, 2}) rig.mend(rig.computers[0], rig.computers[other]);
  rig.run_for(10 * kSecond);
  expect_sure(0, 0, saved);
}

TEST_F(OutgrownPair, GoesOnAfterOneBootsAndByOneRecoveryAfterBothDo) {
  install(made_joinable(first_file()));
  const Stamp saved = publish_and_wait(0, "precious");
  power_off({0});
  boot(0);
  EXPECT_TRUE(opens_on(0, 0));
  rig.run_for(3 * kSecond);
  power_off({0, 1});
  boot(0);
  boot(1);
  EXPECT_FALSE(opens_on(0, 0));
  recover_on(1);
  EXPECT_TRUE(opens_on(0, 0));
  rig.run_for(3 * kSecond);
  expect_sure(0, 0, saved);
}

TEST_F(OutgrownPair, RefusesToBeCalledAPairAgain) {
  const Fleet file = with_machines(first_file(), 3);
  install(file);
  start_added(file);
  rig.run_for(5 * kSecond);
  EXPECT_FALSE(rig.computers[0].agent()->offer(first_file()));
  EXPECT_TRUE(rig.computers[0].agent()->offer(made_joinable(first_file())));
}

}  // namespace
}  // namespace hearsay::sim::outgrown_backups_test
