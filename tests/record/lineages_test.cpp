// What a record makes of one from another lineage or branch of its founding.
#include "protocol/record/encoding.hpp"
#include "protocol/record/lost_changes.hpp"
#include "protocol/record/write_offs.hpp"
#include "record/settled.hpp"

namespace hearsay::sim::lineages_test {
namespace {

using namespace consensus;

// Each history goes on from one backup of a fleet of five, in which `job` has had a set.
class FromOneBackup : public testing::Test {
 protected:
  FromOneBackup() {
    make(backup, AddWorker{{.joined = true, .name = "job"}, true});
    save(backup, "job");
  }

  void make(FleetRecord& record, const RecordChange& change) {
    const auto refusal = try_to_make(record, change);
    EXPECT_FALSE(refusal) << refusal.value_or(ChangeRefusal()).reason;
  }
  std::optional<ChangeRefusal> try_to_make(FleetRecord& record, const RecordChange& change) {
    return apply_entry(record, {record.entry + 1, record.mark, ++marks, {{.change = change}}})
        .refusals.front();
  }
  void recover(FleetRecord& record) {
    begin_lineage(record, ++marks, record.witnesses);
    for (MachineId id = 0; id < 5; ++id)
      make(record, AdmitLife{id, record.machines.find(id)->life, 1});
  }
  void save(FleetRecord& record, const std::string& name) {
    const RecordedWorker& worker = *record.workers.find(name);
    const auto admitted = [&](MachineId id) {
      return AdmittedMachine{id, record.machines.find(id)->admitted};
    };
    make(record, ReplaceSet{worker.id,
                            worker.set.term,
                            {admitted(0), admitted(1), admitted(2)},
                            admitted(worker.machine),
                            worker.moves});
  }
  void move(FleetRecord& record, MachineId to) {
    const RecordedWorker& worker = *record.workers.find("job");
    EditWorker edit{worker.revision, worker.as_listed(), true};
    edit.worker.machine = to;
    ++edit.worker.moves;
    make(record, edit);
  }
  void retire(FleetRecord& record) {
    const RecordedWorker& worker = *record.workers.find("job");
    make(record, RetireWorker{worker.id, worker.revision, std::nullopt});
    make(record, RestIds{record.entry});
  }
  std::optional<ChangeRefusal> write_off(FleetRecord& record, MachineId id, bool loses = false) {
    EditMachine edit = retirement_of(*record.machines.find(id));
    edit.machine.written_off = true;
    edit.loses_state = loses;
    return try_to_make(record, edit);
  }
  static bool retires_any(const FleetRecord& old, const FleetRecord& recovered) {
    return std::ranges::any_of(lost_changes(old, recovered).changes, [](const RecordChange& one) {
      return std::holds_alternative<RetireWorker>(one);
    });
  }

  std::uint64_t marks = 0;
  FleetRecord backup = Settled(make_fleet(5, 0))[0].record();
};

TEST_F(FromOneBackup, ASaveAfterTheSecondRestoreOvertakesAMoveAfterTheFirst) {
  FleetRecord first = backup;
  recover(first);
  move(first, 4);
  FleetRecord second = backup;
  recover(second);
  FleetRecord unsaved = second;
  save(second, "job");
  recover(second);
  recover(unsaved);
  EXPECT_EQ(overtaken_stays(first, second).size(), 1U);
  EXPECT_TRUE(overtaken_stays(first, unsaved).empty());
}

TEST_F(FromOneBackup, ASecondRecoveryRetiresNoWorkerThatHasSavedSinceTheFirst) {
  for (const char* heir : {"job", "other"}) {
    FleetRecord lost = backup;
    retire(lost);
    make(lost, AddWorker{{.joined = true, .name = heir, .machine = 4}, true});
    FleetRecord recovered = backup;
    recover(recovered);
    EXPECT_TRUE(retires_any(lost, recovered)) << heir;
    save(recovered, "job");
    recover(recovered);
    EXPECT_FALSE(retires_any(lost, recovered)) << heir;
  }
}

TEST_F(FromOneBackup, OnlyRecordsThatHavePassedASeamApartAreRivals) {
  FleetRecord booted = backup;
  make(booted, MarkSeam());
  FleetRecord ran_on = backup;
  EXPECT_FALSE(ran_on.branch().is_rival_of(booted.branch())) << "it is only behind";
  make(ran_on, NoChange());
  EXPECT_TRUE(ran_on.branch().is_rival_of(booted.branch()));
  EXPECT_TRUE(booted.branch().is_rival_of(ran_on.branch()));
  FleetRecord later = booted;
  for (std::size_t count = 0; count < 2 * kMostSeams; ++count) {
    make(later, MarkSeam());
    EXPECT_FALSE(later.branch().is_rival_of(booted.branch())) << count;
  }
  recover(booted);
  EXPECT_FALSE(ran_on.branch().is_rival_of(booted.branch())) << "a recovery outranks it";
  recover(ran_on);
  EXPECT_TRUE(ran_on.branch().is_rival_of(booted.branch()));
}

TEST_F(FromOneBackup, AMoveOnAnotherBranchIsContestedUntilTheWorkerSavesAfterTheRecovery) {
  FleetRecord ran_on = backup;
  move(ran_on, 4);
  FleetRecord plain = backup;
  recover(plain);
  EXPECT_EQ(find_contested(ran_on, plain), nullptr) << "nothing was decided before that recovery";
  for (const std::size_t boots : {std::size_t{1}, 2 * kMostSeams}) {
    FleetRecord booted = backup;
    for (std::size_t count = 0; count < boots; ++count) make(booted, MarkSeam());
    recover(booted);
    EXPECT_NE(find_contested(ran_on, booted), nullptr) << boots;
    EXPECT_EQ(find_contested(backup, booted), nullptr) << boots;
    save(booted, "job");
    EXPECT_EQ(find_contested(ran_on, booted), nullptr) << boots;
  }
}

TEST_F(FromOneBackup, ARetirementOnAnotherBranchIsContested) {
  FleetRecord ran_on = backup;
  retire(ran_on);
  make(backup, MarkSeam());
  recover(backup);
  EXPECT_NE(find_contested(ran_on, backup), nullptr);
}

TEST_F(FromOneBackup, TheLastWriteOffOfASetNeedsTheOperatorsWord) {
  move(backup, 4);
  EXPECT_FALSE(write_off(backup, 0));
  EXPECT_FALSE(write_off(backup, 1));
  EXPECT_FALSE(loss_by_write_off(backup, 3));
  EXPECT_TRUE(write_off(backup, 2).value().reason.ends_with("saved state of job"));
  EXPECT_FALSE(write_off(backup, 2, true));
}

TEST_F(FromOneBackup, AMemberThatHasComeBackEmptyIsNoCopy) {
  move(backup, 4);
  for (const bool is_empty : {false, true}) {
    FleetRecord record = backup;
    const RecordedMachine member = *record.machines.find(0);
    make(record, AdmitLife{0, {member.life.epoch + 1}, member.disk + (is_empty ? 2 : 0)});
    EXPECT_EQ(decode_record(encode(record)), record);
    EXPECT_FALSE(write_off(record, 1));
    EXPECT_EQ(write_off(record, 2).has_value(), is_empty);
  }
}

TEST_F(FromOneBackup, AfterARecoveryAnyThirdWriteOffDoes) {
  recover(backup);
  EXPECT_FALSE(write_off(backup, 4));
  EXPECT_FALSE(write_off(backup, 3));
  EXPECT_TRUE(write_off(backup, 2));
}

}  // namespace
}  // namespace hearsay::sim::lineages_test
