// A machine of an earlier founding, in which w0 had moved to it, meets the present one.
#include <gtest/gtest-spi.h>

#include "protocol/record/record_file.hpp"
#include "sim/changing_fixture.hpp"

namespace hearsay::sim::refounding_test {
namespace {

template <std::size_t MachineCount>
class RefoundedAmong : public SavedAmong<MachineCount> {
 protected:
  using SavedAmong<MachineCount>::rig;
  static constexpr std::size_t kLast = MachineCount - 1;

  void SetUp() override {
    SavedAmong<MachineCount>::SetUp();
    this->install(with_move(this->first_file(), 0, kLast));
    ASSERT_TRUE(this->opens_on(0, kLast));
    rig.run_for(2 * kSecond);
  }
  void start_empty(std::size_t machine) {
    rig.computers[machine].disk.restore({});
    rig.computers[machine].disk.copies.replace({});
    this->give(this->first_file(), {machine});
    this->boot(machine);
  }
  // Returns the version that w0 then saves.
  Stamp found_again(const Machines& machines) {
    this->power_off(machines);
    for (const std::size_t machine : machines) start_empty(machine);
    EXPECT_TRUE(this->opens_on(0, 0, 30 * kSecond));
    return this->publish_and_wait(0, "new");
  }
  void expect_agents_to_ask() {
    for (Computer& computer : rig.computers) {
      computer.on_exit = [this, &computer](const std::optional<Error>& error) {
        if (error && error->detail.find("keep-copies") != std::string::npos)
          asking.insert(computer.index());
      };
    }
  }
  void keep_copies() {
    for (const std::size_t machine : std::exchange(asking, {})) {
      rig.computers[machine].vouches_for_copies = true;
      ASSERT_TRUE(rig.computers[machine].start_agent());
    }
    rig.run_for(10 * kSecond);
  }

  Machines asking;  // Those whose agents have stopped for the operator's word.
};

class MovedBeforeRefounding : public RefoundedAmong<6> {
 protected:
  const Machines rest{0, 1, 2, 3, 4};
};
using MovedBeforeRefoundingOfThree = RefoundedAmong<3>;

// The disk of m5 has told the new fleet of a move that no record will make again.
TEST_F(MovedBeforeRefounding, OpensOnceTheOldDiskIsOverruledAndEmptied) {
  power_off({5});
  const Stamp saved = found_again(rest);
  boot(5);
  rig.run_for(5 * kSecond);
  ASSERT_NE(metrics(5).record_rivals, 0U);
  EXPECT_FALSE(opens_on(0, 0)) << "nobody has said which founding is right";
  const auto rival =
      std::ranges::find_if(rest, [&](std::size_t one) { return metrics(one).record_rivals != 0; });
  ASSERT_NE(rival, rest.end());
  power_off({5});
  recover_on(*rival);
  start_empty(5);
  ASSERT_TRUE(opens_on(0, 0, 15 * kSecond));
  expect_sure(1, 0, saved);
  expect_sure(1, 0, publish_and_wait(0, "newer"));
}

TEST_F(MovedBeforeRefounding, AMachineThatHasNotBootedBuriesNoSave) {
  publish_and_wait(0, "old");
  rig.workers[0].reset();
  rig.computers[5].kill_agent();
  const Stamp saved = found_again(rest);
  ASSERT_TRUE(rig.computers[5].start_agent());
  rig.run_for(5 * kSecond);
  for (const std::size_t asker : rest) expect_sure(asker, 0, saved);
}

// The disk of m5 has w0's copies from the first founding, and no record that says so.
class OldDiskWithoutRecord : public MovedBeforeRefounding {
 protected:
  void SetUp() override {
    MovedBeforeRefounding::SetUp();
    old = publish_and_wait(0, "old");
    rig.run_for(kSecond);
    power_off({kLast});
    incarnations = rig.computers[kLast].disk.record().incarnations;
    record = rig.computers[kLast].disk.record().fleet_record;
    copies = rig.computers[kLast].disk.copies.synced();
    give(first_file(), {kLast});
  }
  // As it is if its later frames are damaged.
  FileImage record_before_the_move() {
    for (std::size_t size = record.bytes().size();; --size) {
      const Bytes part = record.bytes().first(size);
      const auto stored = consensus::load_record_file(part, first_file().id).value();
      if (stored.record.workers.find(0)->moves == 0) return FileImage(part);
    }
  }
  void boot_with_it(const FileImage& rest_of_record = {}) {
    rig.computers[kLast].disk.restore({incarnations, rest_of_record});
    rig.computers[kLast].disk.copies.replace(copies);
    boot(kLast);
  }
  // It publishes nothing there.
  void move_back() {
    rig.workers[0].reset();
    give(with_move(first_file(), 0, kLast), {0});
    ASSERT_TRUE(opens_on(0, kLast, 15 * kSecond));
    rig.run_for(5 * kSecond);
  }

  Stamp old;
  FileImage incarnations;
  FileImage record;
  CopyFile::Image copies;
};

TEST_F(OldDiskWithoutRecord, BuriesNoSaveOfAWorkerThatGoesBack) {
  const Stamp saved = found_again(rest);
  boot_with_it();
  move_back();
  for (const std::size_t asker : {0, 5}) expect_sure(asker, 0, saved);
}

TEST_F(OldDiskWithoutRecord, BuriesNoSaveIfItsAgentDiesBeforeItHasReadTheCopies) {
  const Stamp saved = found_again(rest);
  Computer& computer = rig.computers[kLast];
  computer.disk.copies.unreadable = 1;
  boot_with_it();
  rig.run_for(5 * kSecond);
  ASSERT_EQ(metrics(kLast).record_life_admitted, 1U);
  computer.kill_agent();
  computer.disk.copies.unreadable = 0;
  ASSERT_TRUE(computer.start_agent());
  move_back();
  for (const std::size_t asker : {0, 5}) expect_sure(asker, 0, saved);
}

TEST_F(OldDiskWithoutRecord, BuriesNoSaveInThePlaceOfAMembersDisk) {
  const Stamp saved = found_again({0, 1, 2, 3, 4, kLast});
  move_back();
  power_off({kLast});
  boot_with_it();
  rig.run_for(5 * kSecond);
  for (const std::size_t asker : {0, 5}) expect_sure(asker, 0, saved);
}

TEST_F(OldDiskWithoutRecord, BuriesNoSaveIfOnlyItsFirstFrameIsWhole) {
  const Stamp saved = found_again(rest);
  const auto& backups = rig.computers[kLast].disk.backups();
  const auto has_file = [](const Disk::Record& one) { return !one.fleet_record.bytes().empty(); };
  FileImage torn(std::ranges::find_if(backups, has_file)->fleet_record.bytes());
  torn.append(as_bytes("a damaged frame"));
  ASSERT_EQ(consensus::load_record_file(torn.bytes(), first_file().id).value().record.entry, 0U);
  boot_with_it(torn);
  move_back();
  for (const std::size_t asker : {0, 5}) expect_sure(asker, 0, saved);
}

TEST_F(OldDiskWithoutRecord, BuriesNoSaveIfItsRecordLacksOnlyTheMove) {
  const Stamp saved = found_again(rest);
  boot_with_it(record_before_the_move());
  rig.run_for(5 * kSecond);
  const auto rival =
      std::ranges::find_if(rest, [&](std::size_t one) { return metrics(one).record_rivals != 0; });
  ASSERT_NE(rival, rest.end());
  recover_on(*rival);
  rig.run_for(10 * kSecond);
  move_back();
  for (const std::size_t asker : {0, 5}) expect_sure(asker, 0, saved);
}

TEST_F(OldDiskWithoutRecord, BuriesNoSaveIfItsCopiesArePutBackBesideTheNewRecord) {
  const Stamp saved = found_again({0, 1, 2, 3, 4, kLast});
  rig.run_for(kSecond);
  replace_disk(kLast, copies);
  boot(kLast);
  rig.run_for(3 * kSecond);
  move_back();
  for (const std::size_t asker : {0, 5}) expect_sure(asker, 0, saved);
}

TEST_F(OldDiskWithoutRecord, KeepsTheOnlyVersionBelowEveryLaterOne) {
  power_off(rest);
  for (const std::size_t machine : rest) start_empty(machine);
  boot_with_it();
  rig.run_for(10 * kSecond);
  EXPECT_EQ(metrics(kLast).copies_kept, 1U);
  ASSERT_TRUE(opens_on(0, 0, 15 * kSecond));
  EXPECT_GT(publish_and_wait(0, "new"), old);
}

TEST_F(MovedBeforeRefounding, DisksThatHaveOnlyLostTheirRecordsGiveTheLastSaveAndBuryNone) {
  const Stamp old = publish_and_wait(0, "old");
  const Machines all{0, 1, 2, 3, 4, kLast};
  power_off(all);
  give(first_file(), all);
  for (const std::size_t machine : all) {
    Disk& disk = rig.computers[machine].disk;
    disk.restore({disk.record().incarnations});
    boot(machine);
  }
  rig.run_for(10 * kSecond);
  expect_sure(1, 0, old);
  // The copies are now this founding's.
  power_off(all);
  for (const std::size_t machine : all) boot(machine);
  rig.run_for(10 * kSecond);
  expect_sure(1, 0, old);
  for (const std::size_t machine : all) EXPECT_EQ(metrics(machine).copies_unclaimed, 0U);
  ASSERT_TRUE(opens_on(0, 0, 15 * kSecond));
  expect_sure(1, 0, publish_and_wait(0, "new"));
}

class MovedAmongNine : public RefoundedAmong<9> {
 protected:
  // Leaves every machine off, with the record that it had before the move.
  void save_after_a_move_and_lose_that(Stamp& saved) {
    publish_and_wait(0, "first");
    rig.run_for(kSecond);
    std::map<std::size_t, FileImage> records;
    for (const Computer& computer : rig.computers)
      records[computer.index()] = computer.disk.record().fleet_record;
    const Fleet before = rig.computers[0].fleet;
    rig.workers[0].reset();
    give(with_move(rig.computers[0].in_force(), 0, 1), {0});
    ASSERT_TRUE(opens_on(0, 1, 15 * kSecond));
    saved = publish_and_wait(0, "last");
    rig.run_for(kSecond);
    power_off(all);
    give(before, {0});
    expect_agents_to_ask();
    for (const auto& [machine, record] : records) {
      Disk& disk = rig.computers[machine].disk;
      disk.restore({disk.record().incarnations, record});
    }
  }
  // Only the disks that have it stop to ask, and nobody denies it meanwhile.
  void expect_sure_on_the_operators_word(Stamp saved) {
    EXPECT_GE(asking.size(), kSetSize);
    for (Computer& computer : rig.computers) {
      const bool asks = asking.contains(computer.index());
      EXPECT_EQ(asks, has_synced(computer, 0, saved)) << computer.index();
      if (!asks) expect_not_denied(computer.index(), 0, saved);
    }
    keep_copies();
    expect_sure(2, 0, saved);
    EXPECT_TRUE(asking.empty());
  }

  const Machines all{0, 1, 2, 3, 4, 5, 6, 7, 8};
};

// Its record is a prefix of the fleet's, and has the stay of its copy.
TEST_F(MovedAmongNine, ADiskThatMissedABlackoutAndARecoveryNeedsNoOperator) {
  const Stamp saved = publish_and_wait(0, "precious");
  rig.run_for(2 * kSecond);
  power_off(all);
  for (const std::size_t machine : all) {
    if (machine != kLast) boot(machine);
  }
  rig.run_for(5 * kSecond);
  recover_on(0);
  rig.run_for(3 * kSecond);
  give(with_forced_move(rig.computers[0].in_force(), 0, 1), {0});
  rig.run_for(3 * kSecond);
  expect_agents_to_ask();
  boot(kLast);
  rig.run_for(10 * kSecond);
  EXPECT_TRUE(asking.empty());
  expect_sure(0, 0, saved);
}

TEST_F(MovedAmongNine, AWholeSetThatLosesItsRecordsKeepsItsCopies) {
  const Stamp saved = publish_and_wait(0, "precious");
  const std::set<std::size_t> members = keeping();
  ASSERT_EQ(members.size(), kSetSize);
  rig.run_for(kSecond);
  power_off({members.begin(), members.end()});
  for (const std::size_t machine : members) {
    Disk& disk = rig.computers[machine].disk;
    disk.restore({disk.record().incarnations});
    boot(machine);
  }
  rig.run_for(10 * kSecond);
  expect_sure(2, 0, saved);
}

TEST_F(MovedAmongNine, AWholeSetThatLosesItsRecordsKeepsItsCopiesThoughItBootsTwiceUnheard) {
  const Stamp saved = publish_and_wait(0, "precious");
  const Machines members = keeping();
  rig.run_for(kSecond);
  power_off(all);
  for (const std::size_t machine : members) {
    Disk& disk = rig.computers[machine].disk;
    disk.restore({disk.record().incarnations});
    boot(machine);
  }
  rig.run_for(3 * kSecond);
  power_off(members);
  for (const std::size_t machine : all) boot(machine);
  rig.run_for(10 * kSecond);
  expect_sure(2, 0, saved);
}

TEST_F(MovedAmongNine, RecordsThatHaveAllLostAMoveDeleteNoSaveFromAfterIt) {
  Stamp saved;
  ASSERT_NO_FATAL_FAILURE(save_after_a_move_and_lose_that(saved));
  for (const std::size_t machine : all) boot(machine);
  rig.run_for(10 * kSecond);
  expect_sure_on_the_operators_word(saved);
}

// Every disk is rolled back past a move of w0, which then saves at its old home. Only m6, which is
// still off, has kept its copies.
class MoveLostByAll : public MovedAmongNine {
 protected:
  static constexpr std::size_t kLostHome = 6;

  void SetUp() override {
    MovedAmongNine::SetUp();
    const Machines others{0, 1, 2, 3, 4, 5, 7, 8};
    publish_and_wait(0, "first");
    ASSERT_FALSE(keeping().contains(kLostHome));
    rig.run_for(kSecond);
    std::map<std::size_t, std::pair<FileImage, CopyFile::Image>> backups;
    for (const Computer& one : rig.computers)
      backups[one.index()] = {one.disk.record().fleet_record, one.disk.copies.synced()};
    const Fleet before = rig.computers[0].fleet;
    move_to_the_lost_home();
    ASSERT_TRUE(opens_on(0, kLostHome, 15 * kSecond));
    lost = publish_and_wait(0, "of the lost stay");
    rig.run_for(kSecond);
    power_off(others);
    power_off({kLostHome});
    give(before, {0});
    record_with_the_move = rig.computers[kLostHome].disk.record().fleet_record;
    for (Computer& one : rig.computers)
      one.disk.restore({one.disk.record().incarnations, backups[one.index()].first});
    for (const std::size_t machine : others) {
      rig.computers[machine].disk.copies.replace(backups[machine].second);
      boot(machine);
    }
    ASSERT_TRUE(opens_on(0, kLast, 15 * kSecond));
    saved = publish_and_wait(0, "since");
    expect_agents_to_ask();
  }
  void move_to_the_lost_home() {
    rig.workers[0].reset();
    give(with_move(rig.computers[0].in_force(), 0, kLostHome), {0});
  }
  void boot_with_its_own_record() {
    Disk& disk = rig.computers[kLostHome].disk;
    disk.restore({disk.record().incarnations, record_with_the_move});
    boot(kLostHome);
    rig.run_for(10 * kSecond);
  }
  void expect_kept_once_that_disk_is_emptied() {
    ASSERT_EQ(asking, Machines{kLostHome});
    EXPECT_TRUE(has_synced(rig.computers[kLostHome], 0, lost));
    expect_not_denied(0, 0, saved);
    EXPECT_NE(fetch(0, 0).stamp, lost);
    power_off({kLostHome});
    start_empty(kLostHome);
    rig.run_for(10 * kSecond);
    expect_sure(0, 0, saved);
  }

  Stamp lost;
  Stamp saved;
  FileImage record_with_the_move;
};

TEST_F(MoveLostByAll, BuriesNoLaterSave) {
  boot(kLostHome);
  // It becomes the worker's home before it can drop that copy.
  const auto moves = [&] { return rig.computers[0].in_force().workers[0].moves; };
  ASSERT_TRUE(rig.run_until([&] { return !asking.empty() || moves() > 1; }, 5 * kSecond));
  move_to_the_lost_home();
  rig.run_for(10 * kSecond);
  EXPECT_EQ(asking, Machines{kLostHome});
  EXPECT_TRUE(has_synced(rig.computers[kLostHome], 0, lost));
  expect_sure(0, 0, saved);
}

TEST_F(MoveLostByAll, BuriesNoLaterSaveIfItIsMadeAgainFirst) {
  move_to_the_lost_home();
  rig.run_for(2 * kSecond);
  boot(kLostHome);
  rig.run_for(10 * kSecond);
  expect_sure(0, 0, saved);
}

// A power loss would otherwise leave it on a member's disk.
TEST_F(MoveLostByAll, IsErasedBeforeItsMachineJoinsTheSet) {
  move_to_the_lost_home();
  rig.run_for(2 * kSecond);
  boot(kLostHome);
  const Computer& home = rig.computers[kLostHome];
  ASSERT_TRUE(
      rig.run_until([&] { return home.view() && home.view()->set_mark(0).load().is_promised != 0; },
                    20 * kSecond, 100 * kMicrosecond));
  power_off({kLostHome});
  boot(kLostHome);
  rig.run_for(10 * kSecond);
  expect_sure(0, 0, saved);
}

TEST_F(MoveLostByAll, BuriesNoLaterSaveIfItIsMadeAgainAndTheDiskIsWhole) {
  move_to_the_lost_home();
  rig.run_for(2 * kSecond);
  boot_with_its_own_record();
  expect_sure(0, 0, saved);
}

TEST_F(MoveLostByAll, BuriesNoLaterSaveIfTheRecoveryComesLate) {
  rig.run_for(2 * kSecond);
  boot_with_its_own_record();
  expect_sure(0, 0, saved);
  recover_on(0);
  rig.run_for(10 * kSecond);
  expect_kept_once_that_disk_is_emptied();
}

TEST_F(MoveLostByAll, BuriesNoLaterSaveIfItsRecordLagsAndTheFleetWasRecovered) {
  recover_on(0);
  rig.run_for(3 * kSecond);
  boot(kLostHome);
  rig.run_for(10 * kSecond);
  expect_kept_once_that_disk_is_emptied();
}

TEST_F(MoveLostByAll, BuriesNoLaterSaveIfItsRecordIsLostAndItIsMadeAgainBeforeARecovery) {
  move_to_the_lost_home();
  rig.run_for(2 * kSecond);
  recover_on(0);
  rig.run_for(3 * kSecond);
  rig.computers[kLostHome].disk.restore({});
  boot(kLostHome);
  rig.run_for(10 * kSecond);
  expect_kept_once_that_disk_is_emptied();
}

TEST_F(MoveLostByAll, ComesBackOnTheOperatorsWord) {
  recover_on(0);
  rig.run_for(3 * kSecond);
  boot_with_its_own_record();
  ASSERT_EQ(asking, Machines{kLostHome});
  keep_copies();
  expect_sure(0, 0, lost);
}

// A set of m0 to m8 keeps a version of w0, which has moved.
class SetWithoutRecords : public MovedAmongNine {
 protected:
  void lose_records_and_boot() {
    members = keeping();
    ASSERT_EQ(members.size(), kSetSize);
    rig.run_for(kSecond);
    power_off(all);
    for (const std::size_t machine : members) rig.computers[machine].disk.restore({});
    for (const std::size_t machine : all) boot(machine);
    rig.run_for(10 * kSecond);
  }
  void boot_all_again() {
    power_off(all);
    for (const std::size_t machine : all) boot(machine);
    rig.run_for(10 * kSecond);
  }

  Machines members;
};

TEST_F(SetWithoutRecords, GivesItsVersion) {
  const Stamp saved = publish_and_wait(0, "precious");
  lose_records_and_boot();
  expect_sure(2, 0, saved);
}

TEST_F(SetWithoutRecords, GivesAVersionFromBeforeARecoveryAndALaterSave) {
  const Stamp earlier = publish_and_wait(0, "earlier");
  recover_on(0);
  ASSERT_TRUE(opens_on(0, kLast, 15 * kSecond));
  const Stamp saved = publish_and_wait(0, "precious");
  rig.run_for(10 * kSecond);
  lose_records_and_boot();
  expect_sure(2, 0, saved);
  EXPECT_EQ(fetch(2, 0, earlier.incarnation).stamp, earlier);
  for (const std::size_t machine : all) EXPECT_EQ(metrics(machine).copies_unclaimed, 0U);
}

TEST_F(SetWithoutRecords, InARecoveredFleetKeepsASaveFromAMoveThatEveryRecordLoses) {
  recover_on(0);
  rig.run_for(3 * kSecond);
  Stamp saved;
  ASSERT_NO_FATAL_FAILURE(save_after_a_move_and_lose_that(saved));
  boot_all_again();
  expect_sure_on_the_operators_word(saved);
}

// Its copies name no history.
template <class Fixture>
class AtLevel7 : public Fixture {
 protected:
  AtLevel7() {
    for (Computer& computer : this->rig.computers)
      computer.tuning.record.levels.founding = kFirstLevel;
    this->expect_agents_to_ask();
  }
};

using Level7SetWithoutRecords = AtLevel7<SetWithoutRecords>;

TEST_F(Level7SetWithoutRecords, AsksTheOperatorAndThenGivesItsVersion) {
  const Stamp saved = publish_and_wait(0, "precious");
  lose_records_and_boot();
  ASSERT_EQ(asking, members);
  for (const std::size_t machine : members) {
    EXPECT_TRUE(has_synced(rig.computers[machine], 0, saved));
    rig.computers[machine].vouches_for_copies = true;
    ASSERT_TRUE(rig.computers[machine].start_agent());
  }
  asking.clear();
  rig.run_for(10 * kSecond);
  expect_sure(2, 0, saved);
  boot_all_again();
  expect_sure(2, 0, saved);
  EXPECT_TRUE(asking.empty());
}

TEST_F(Level7SetWithoutRecords, NeedsNoOperatorOnceTheLevelIsRaised) {
  const Stamp saved = publish_and_wait(0, "precious");
  for (const RecordChange& change : {RecordChange(AskLevels()), {RaiseLevel{kLevel8}}}) {
    rig.computers[0].agent()->use_record([&](RecordService& record) {
      record.propose(change, kEndOfTime, [](const ChangeOutcome&) {});
    });
    rig.run_for(3 * kSecond);
  }
  ASSERT_EQ(metrics(0).fleet_level, kLevel8);
  lose_records_and_boot();
  expect_sure(2, 0, saved);
  EXPECT_TRUE(asking.empty());
}

using Level7OldDisk = AtLevel7<OldDiskWithoutRecord>;

TEST_F(Level7OldDisk, StopsAtEachStartAndFreesNothing) {
  const Stamp saved = found_again(rest);
  boot_with_it();
  for (int start = 0; start < 2; ++start) {
    rig.run_for(5 * kSecond);
    ASSERT_EQ(std::exchange(asking, {}), Machines{kLast});
    EXPECT_TRUE(has_synced(rig.computers[kLast], 0, old));
    expect_sure(0, 0, saved);
    ASSERT_TRUE(rig.computers[kLast].start_agent());
  }
}

TEST_F(Level7OldDisk, BuriesNoSaveIfItsCopiesArePutBackOnAnyMember) {
  const Stamp saved = found_again({0, 1, 2, 3, 4, kLast});
  rig.run_for(kSecond);
  rig.workers[0].reset();
  for (const std::size_t machine : keeping()) {
    replace_disk(machine, copies);
    boot(machine);
    rig.run_for(5 * kSecond);
    EXPECT_EQ(std::exchange(asking, {}), Machines{machine});
    EXPECT_TRUE(has_synced(rig.computers[machine], 0, old));
    expect_sure((machine + 1) % kLast, 0, saved);
    power_off({machine});
    start_empty(machine);
    rig.run_for(10 * kSecond);
    expect_sure(machine, 0, saved);
  }
}

TEST_F(Level7OldDisk, StopsAgainThoughTheRecordThatShowedItsFoundingIsGone) {
  const Stamp saved = found_again(rest);
  boot_with_it(record_before_the_move());
  rig.run_for(5 * kSecond);
  const auto rival =
      std::ranges::find_if(rest, [&](std::size_t one) { return metrics(one).record_rivals != 0; });
  ASSERT_NE(rival, rest.end());
  recover_on(*rival);
  rig.run_for(10 * kSecond);
  ASSERT_EQ(std::exchange(asking, {}), Machines{kLast});
  ASSERT_TRUE(rig.computers[kLast].start_agent());
  rig.run_for(5 * kSecond);
  ASSERT_EQ(asking, Machines{kLast});
  power_off({kLast});
  start_empty(kLast);
  rig.run_for(10 * kSecond);
  expect_sure(0, 0, saved);
}

TEST_F(OldDiskWithoutRecord, KeepsItsCopiesAsideWhereTheyOutliveNoSave) {
  boot(kLast);
  give(with_move(first_file(), 0, kLast), {kLast});
  // With the fixture's, which a further one would not blank.
  for (std::size_t start = 1; start < kKeptIncarnations; ++start) {
    ASSERT_TRUE(opens_on(0, kLast, 15 * kSecond));
    old = publish_and_wait(0, "old");
  }
  power_off({kLast});
  copies = rig.computers[kLast].disk.copies.synced();
  const Stamp saved = found_again({0, 1, 2, 3, 4, kLast});
  const std::size_t member = *keeping().rbegin();
  power_off({0, 1, 2, 3, 4, kLast});
  for (const CopyFile::Block& block : rig.computers[member].disk.copies.synced())
    copies.push_back(block);
  rig.computers[member].disk.copies.replace(copies);
  for (const std::size_t machine : {0, 1, 2, 3, 4, 5}) boot(machine);
  rig.run_for(10 * kSecond);
  EXPECT_EQ(metrics(member).copies_unclaimed, kKeptIncarnations);
  EXPECT_TRUE(has_synced(rig.computers[member], 0, old));
  expect_sure(member, 0, saved);
}

class RunFolderOfOldFounding : public RefoundedAmong<7> {
 protected:
  Stamp saved;

  void SetUp() override {
    RefoundedAmong::SetUp();
    publish_and_wait(0, "old");
    rig.workers[0].reset();
    for (const std::size_t machine : {5, 6}) rig.computers[machine].kill_agent();
    give(first_file(), {5, 6});
    saved = found_again({0, 1, 2, 3, 4});
  }
  bool serves_with_empty_disk(std::size_t machine) {
    Computer& computer = rig.computers[machine];
    computer.disk.restore({});
    computer.disk.copies.replace({});
    EXPECT_TRUE(computer.start_agent());
    rig.run_for(5 * kSecond);
    return computer.serving();
  }
};

TEST_F(RunFolderOfOldFounding, BuriesNoSave) {
  EXPECT_FALSE(serves_with_empty_disk(kLast));
  ASSERT_TRUE(serves_with_empty_disk(kLast));
  for (const std::size_t asker : {0, 1, 6}) expect_sure(asker, 0, saved);
}

TEST_F(RunFolderOfOldFounding, StaysOutThoughTheWorkerHasSinceMovedAsOften) {
  give(with_move(first_file(), 0, 1), {0});
  ASSERT_TRUE(opens_on(0, 1));
  EXPECT_FALSE(serves_with_empty_disk(kLast));
}

TEST_F(RunFolderOfOldFounding, IsKeptIfThatWorkerHasNeverBeenThere) {
  EXPECT_TRUE(serves_with_empty_disk(5));
}

TEST_F(MovedBeforeRefoundingOfThree, AMemberThatBootsWithItsOldDiskBuriesNoSave) {
  publish_and_wait(0, "old");
  rig.run_for(kSecond);
  power_off({kLast});
  Disk& disk = rig.computers[kLast].disk;
  const Disk::Record record = disk.record();
  const CopyFile::Image copies = disk.copies.synced();
  const Stamp saved = found_again({0, 1, kLast});
  power_off({kLast});
  disk.restore(record);
  disk.copies.replace(copies);
  boot(kLast);
  rig.run_for(5 * kSecond);
  for (const std::size_t asker : {0, 1}) expect_sure(asker, 0, saved);
}

}  // namespace
}  // namespace hearsay::sim::refounding_test
