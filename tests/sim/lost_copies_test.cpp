// Copies that cannot be read, have been lost or have been dropped, and the receipts for them.
#include "sim/changing_fixture.hpp"

namespace hearsay::sim::lost_copies_test {
namespace {

class ReadErrors : public SavedAmong<3, 3, 6> {
 protected:
  void set_unreadable(int count) {
    for (Computer& computer : rig.computers) computer.disk.copies.unreadable = count;
  }
  void boot_all() {
    for (std::size_t machine = 0; machine < 3; ++machine) boot(machine);
    rig.run_for(5 * kSecond);
  }
  void expect_none_empty() {
    for (WorkerId q = 0; q < 6; ++q) {
      const State state = fetch(1, q);
      EXPECT_TRUE(state.stamp.known() || state.out_of_reach) << "w" << q;
    }
  }
  void await_all_safe() {
    for (std::size_t machine = 0; machine < 3; ++machine)
      ASSERT_TRUE(rig.run_until([&] { return is_safe_to_stop(machine); }, 10 * kSecond));
  }
};

TEST_F(ReadErrors, ThatPassLoseNothingThoughTheyStrikeEveryCopy) {
  publish_all();
  power_off({0, 1, 2});
  boot_all();
  // Which empties their caches.
  for (Computer& computer : rig.computers) {
    computer.kill_agent();
    ASSERT_TRUE(computer.start_agent());
  }
  rig.run_for(kSecond);
  set_unreadable(1);
  expect_none_empty();
  rig.run_for(2 * kSecond);
  expect_none_empty();
  EXPECT_FALSE(is_safe_to_stop(0));
  set_unreadable(0);
  await_all_safe();
  expect_all(1);
}

TEST_F(ReadErrors, InTheScanLoseNothingThoughMoreIsWrittenMeanwhile) {
  publish_all();
  power_off({0, 1, 2});
  set_unreadable(1);
  boot_all();
  expect_none_empty();
  ASSERT_TRUE(opens_on(0, 0));
  for (const std::string& text : {std::string("other"), text_of(0, kLargest)}) {
    publish(0, text);
    expect_save_held_up(0, StateObstacle::set_out_of_reach);
  }
  set_unreadable(0);
  EXPECT_TRUE(is_copied_within(0, 5 * kSecond));
  await_all_safe();
  expect_all(1);
  EXPECT_FALSE(fetch(1, 1).out_of_reach);
}

TEST_F(ReadErrors, OnTheLastCopyAreNotMadeUpForByTwoEmptyDisks) {
  publish_all();
  power_off({0, 1, 2});
  rig.computers[0].disk.copies.unreadable = 1;
  for (const std::size_t machine : {1, 2}) rig.computers[machine].disk.copies.replace({});
  boot_all();
  expect_none_empty();
  set_unreadable(0);
  await_all_safe();
  expect_all(1);
}

TEST_F(ReadErrors, OfOneBadSectorAreMadeUpForByOtherMachines) {
  publish_all();
  Computer& computer = rig.computers[2];
  // The first is found by a scan, and the second by the scrub.
  power_off({2});
  computer.disk.copies.bad_blocks = {3};
  boot(2);
  await_all_safe();
  computer.disk.copies.bad_blocks.insert(5 * copy_blocks_for(kLargest));
  rig.run_for(10 * kSecond);
  await_all_safe();
  power_off({0, 1});
  computer.kill_agent();
  ASSERT_TRUE(computer.start_agent());
  expect_all(2);
}

using LostFiles = SavedAmong<3>;

TEST_F(LostFiles, AMemberKeepsInMemoryWhatItsFailingDiskHasLost) {
  const Stamp saved = publish_and_wait(0, "precious");
  Disk& disk = rig.computers[0].disk;
  disk.copies.replace({});
  disk.failing = 1;
  rig.run_for(3 * kSecond);
  for (const std::size_t machine : {1, 2}) replace_disk(machine);
  disk.failing = 0;
  for (const std::size_t machine : {1, 2}) boot(machine);
  rig.run_for(8 * kSecond);
  expect_sure(1, 0, saved);
  publish_and_wait(0, "next");
}

using LostCopies = SavedAmong<7>;

TEST_F(LostCopies, VoidTheReceiptsThatWereGivenForThem) {
  publish_and_wait(0, "older");
  ASSERT_TRUE(opens_on(0, 0));
  const Stamp saved = publish_and_wait(0, "precious");
  Machines keepers = keeping();
  const std::size_t loser = keepers.extract(*keepers.rbegin()).value();
  // The new agent's scrub caches the older version at once, and comes to the other a second later.
  Computer& computer = rig.computers[loser];
  computer.kill_agent();
  ASSERT_TRUE(computer.start_agent());
  rig.run_for(800 * kMillisecond);
  computer.disk.copies.replace({});
  ASSERT_TRUE(rig.run_until([&] { return metrics(loser).copies_damaged != 0; }, 3 * kSecond));
  rig.run_for(30 * kMillisecond);
  ASSERT_TRUE(rig.run_until([&] { return is_safe_to_stop(loser); }, 5 * kSecond));
  power_off(keepers);
  rig.run_for(2 * kSecond);
  expect_not_denied(loser, 0, saved);
}

TEST_F(LostCopies, AStandInIsOwedWhatTheReturningKeeperStillLacks) {
  publish_and_wait(0, "first");
  const Machines keepers = keeping();
  const std::size_t slow = *keepers.rbegin();
  const auto set_throttle = [&](std::int64_t bytes_per_second) {
    for (const Computer& other : rig.computers)
      rig.network.path(other.station, rig.computers[slow].station).throttle = bytes_per_second;
  };
  rig.computers[slow].pause_agent(true);
  rig.run_for(1200 * kMillisecond);
  const Stamp saved = publish_and_wait(0, text_of(0, kLargest));
  Machines standing_in = keeping();
  std::erase_if(standing_in, [&](std::size_t machine) { return keepers.contains(machine); });
  ASSERT_EQ(standing_in.size(), 1);
  set_throttle(15'000);
  rig.computers[slow].pause_agent(false);
  replace_disk(*standing_in.begin());
  boot(*standing_in.begin());
  rig.run_for(2 * kSecond);
  power_off({0, *std::next(keepers.begin())});
  set_throttle(0);
  rig.run_for(2 * kSecond);
  expect_not_denied(slow, 0, saved);
}

TEST_F(LostCopies, StandInsAreOwedAVersionWhoseLastCopyCannotBeRead) {
  publish_and_wait(0, "old");
  Machines keepers = keeping();
  keepers.erase(0);
  for (const std::size_t machine : keepers) rig.computers[machine].kill_agent();
  rig.run_for(2 * kSecond);
  const Stamp saved = publish_and_wait(0, "new");
  Machines stand_ins = keeping();
  stand_ins.erase(0);
  // The home's next agent has the version neither in a mailbox nor in its cache.
  power_off({0});
  boot(0);
  ASSERT_TRUE(
      rig.run_until([&] { return metrics(0).copies_kept != 0; }, 5 * kSecond, kMicrosecond * 10));
  rig.computers[0].disk.copies.unreadable = 1;
  power_off(stand_ins);
  for (const std::size_t machine : stand_ins) rig.computers[machine].disk.copies.replace({});
  for (const std::size_t machine : keepers) ASSERT_TRUE(rig.computers[machine].start_agent());
  for (const std::size_t machine : stand_ins) boot(machine);
  rig.run_for(15 * kSecond);
  rig.computers[0].kill_agent();
  rig.run_for(2 * kSecond);
  expect_not_denied(*keepers.begin(), 0, saved);
}

TEST_F(LostCopies, ABlockThatCannotBeReadIsMadeUpForThoughTwoMachinesAreDown) {
  const Stamp saved = publish_and_wait(0, "precious");
  power_off({5, 6});
  rig.run_for(3 * kSecond);
  ASSERT_TRUE(rig.run_until([&] { return is_safe_to_stop(0); }, 5 * kSecond));
  power_off({0});
  rig.computers[0].disk.copies.bad_blocks = {0};
  boot(0);
  EXPECT_TRUE(rig.run_until([&] { return is_safe_to_stop(0); }, 10 * kSecond));
  expect_sure(1, 0, saved);
}

using LostCopiesOfSeven = SavedAmong<7, 5, 7>;

TEST_F(LostCopiesOfSeven, OneThatANewHomeHadOnlyInMemoryIsMissedByItsNextAgent) {
  const std::vector<std::size_t> keepers = keepers_of(0);
  const Stamp saved = publish_and_wait(0, "precious");
  // Its copies and its stand-in's go to just those three.
  WorkerId home = 1;
  while (keepers_of(home).at(1) != 0) ++home;
  // As the only witness, it hears most of them whoever else is away.
  const Fleet file = with_witnesses(first_file(), {home});
  install(file);
  Disk& disk = rig.computers[home].disk;
  const CopyFile::Image image = disk.copies.synced();
  disk.full = 1;
  install(with_move(file, 0, home));
  rig.run_for(5 * kSecond);
  rig.computers[home].kill_agent();
  // No part of the writes that failed has stayed.
  disk.copies.replace(image);
  power_off({keepers.begin(), keepers.end()});
  ASSERT_TRUE(rig.computers[home].start_agent());
  rig.run_for(4 * kSecond);
  expect_not_denied(home, 0, saved);
}

TEST_F(LostCopies, OneThatWasDroppedDoesNotComeBackWithAScan) {
  publish_and_wait(0, text_of(0, kLargest));
  const Machines keepers = keeping();
  rig.computers[*keepers.rbegin()].kill_agent();
  rig.run_for(2 * kSecond);
  publish_and_wait(0, text_of(1, kLargest));
  ASSERT_TRUE(rig.computers[*keepers.rbegin()].start_agent());
  rig.run_for(kSecond);
  ASSERT_TRUE(rig.run_until([&] { return keeping() == keepers; }, 5 * kSecond));
  publish_and_wait(0, "small");
  power_off({0, 1, 2, 3, 4, 5, 6});
  Fleet file = first_file();
  file.settings.max_state_bytes = 100;
  install(file);
  for (std::size_t machine = 0; machine < 7; ++machine) boot(machine);
  rig.run_for(3 * kSecond);
  for (const Computer& computer : rig.computers) EXPECT_TRUE(computer.serving());
}

TEST_F(LostCopies, AnEarlierIncarnationsOverALoweredLimitGoesWithAWarning) {
  const Stamp large = publish_and_wait(0, text_of(0, kLargest));
  ASSERT_TRUE(opens_on(0, 0));
  const Stamp saved = publish_and_wait(0, "small");
  power_off({0, 1, 2, 3, 4, 5, 6});
  Fleet file = first_file();
  file.settings.max_state_bytes = 100;
  install(file);
  const auto log = std::make_shared<std::string>();
  rig.computers[0].on_log = [log](std::string_view line) { *log += line; };
  for (std::size_t machine = 0; machine < 7; ++machine) boot(machine);
  rig.run_for(5 * kSecond);
  EXPECT_NE(log->find(std::to_string(large.incarnation) + ", which is over"), std::string::npos);
  expect_sure(1, 0, saved);
}

using LargeFiles = SavedAmong<4>;

TEST_F(LargeFiles, AreNotTakenForLostDisksWhenAgentsRestart) {
  const Stamp saved = publish_and_wait(0, "precious");
  const Machines keepers = keeping();
  const auto restart_all = [&](std::size_t padding) {
    for (Computer& computer : rig.computers) {
      if (computer.agent() == nullptr) continue;
      computer.kill_agent();
      CopyFile::Image image = computer.disk.copies.synced();
      image.insert(image.begin(), padding, nullptr);
      computer.disk.copies.replace(image);
      computer.disk.latency = 100 * kMicrosecond;
      ASSERT_TRUE(computer.start_agent());
    }
    rig.run_for(8 * kSecond);
  };
  restart_all(70'000);
  power_off({a_machine_outside(keepers)});
  restart_all(0);
  expect_sure(0, 0, saved);
  for (const std::size_t machine : keepers) EXPECT_EQ(metrics(machine).copies_awaited, 0);
}

TEST_F(LostCopies, AStoppingAgentDoesNotCountOnAStandInThatHasDroppedItsCopy) {
  const Stamp saved = publish_and_wait(0, "precious");
  const Machines keepers = keeping();
  const std::size_t first = *std::next(keepers.begin());
  const std::size_t second = *keepers.rbegin();
  rig.computers[first].kill_agent();
  rig.run_for(2 * kSecond);
  ASSERT_TRUE(rig.computers[first].start_agent());
  ASSERT_TRUE(rig.run_until([&] { return keeping() == keepers; }, 5 * kSecond));
  rig.computers[second].ask_agent_to_stop();
  ASSERT_TRUE(rig.run_until([&] { return rig.computers[second].agent() == nullptr; }, kSecond));
  power_off(keepers);
  EXPECT_EQ(fetch(a_machine_outside(keepers), 0).stamp, saved);
}

}  // namespace
}  // namespace hearsay::sim::lost_copies_test
