// What each change does to the record, and what it expects of it.
#include <gtest/gtest.h>

#include "protocol/record/encoding.hpp"
#include "sim/world/site.hpp"

namespace hearsay::sim {
namespace {

class RecordChanges : public testing::Test {
 protected:
  RecordChanges() {
    const Fleet fleet = make_fleet(4, 3, 2);
    std::vector<RecordChange> changes{FoundFleet{7, fleet.machines, fleet.workers}};
    for (MachineId id = 0; id < 4; ++id) changes.emplace_back(AdmitLife{id, {.epoch = 10}, 1});
    reasons(changes);
  }

  // As one entry. A change that is made has no reason.
  std::vector<std::string> reasons(const std::vector<RecordChange>& changes) {
    RecordEntry entry{record.entry + 1, record.mark, record.mark + 1};
    for (const RecordChange& change : changes) entry.proposals.push_back({0, change});
    std::vector<std::string> all;
    const RecordEntry read = consensus::decode_entry(consensus::encode(entry)).value();
    for (const auto& refusal : apply_entry(record, read).refusals)
      all.push_back(refusal ? refusal->reason : "");
    EXPECT_EQ(consensus::decode_record(consensus::encode(record)), record);
    return all;
  }
  std::string reason(const RecordChange& change) {
    FleetRecord before = record;
    std::string given = reasons({change})[0];
    before.entry = record.entry;
    before.mark = record.mark;
    EXPECT_EQ(record == before, !given.empty());
    return given;
  }
  [[nodiscard]] const RecordedWorker& w0() const { return *record.workers.find("w0"); }
  [[nodiscard]] EditWorker move_to(MachineId machine) const {
    EditWorker edit{w0().revision, w0().as_listed()};
    edit.worker.machine = machine;
    ++edit.worker.moves;
    return edit;
  }
  [[nodiscard]] EditMachine retirement(MachineId id, bool writes_off = false) const {
    EditMachine edit{record.machines.find(id)->revision, record.machines.find(id)->as_listed()};
    edit.machine.retired = true;
    edit.machine.written_off = writes_off;
    return edit;
  }
  [[nodiscard]] static ReplaceSet first_set() { return {0, 0, {{0, 1}, {1, 1}, {3, 1}}, {{0, 1}}}; }

  FleetRecord record;
};

TEST_F(RecordChanges, NewWorkersTakeTheLowestFreeIds) {
  for (const WorkerId id : {1, 3, 5, 6}) {
    const WorkerEntry worker = make_worker(100 + id, 0);
    ASSERT_EQ(reason(AddWorker{worker, true}), "");
    EXPECT_EQ(record.workers.find(worker.name)->id, id);
  }
}

TEST_F(RecordChanges, ClashesAreRefused) {
  EXPECT_EQ(reason(AddWorker{make_worker(2, 0), true}), "the fleet has a worker named w2 already");
  EXPECT_EQ(reason(AddWorker{{.id = 2, .name = "x"}}), "worker x cannot have id 2, which w2 has");
  EXPECT_EQ(reason(AddWorker{make_worker(9, 9)}), "the fleet has no machine with id 9");
  EXPECT_NE(reason(AddWorker{{.id = 9, .name = "../x"}}), "");
  EXPECT_EQ(reason(FoundFleet{8}), "the fleet has a record already");
}

TEST_F(RecordChanges, TwoMachinesMaySwapAddresses) {
  std::array machines{make_machine(0), make_machine(1)};
  std::swap(machines[0].address, machines[1].address);
  for (const MachineEntry& machine : machines) EXPECT_EQ(reason(EditMachine{1, machine}), "");
}

TEST_F(RecordChanges, AMachineTakesNoMoreWorkersThanItsViewHolds) {
  std::vector<RecordChange> changes;
  for (std::size_t id = 10; id <= 10 + kMaxResidents; ++id)
    changes.emplace_back(AddWorker{make_worker(id, 3)});
  const std::vector<std::string> given = reasons(changes);
  EXPECT_EQ(std::ranges::count(given, ""), kMaxResidents);
  EXPECT_EQ(given.back(), "machine m3 has 1024 workers already");
}

TEST_F(RecordChanges, OfTwoEditsFromOneRevisionTheFirstWins) {
  EXPECT_EQ(reasons({move_to(1), move_to(2)}),
            (std::vector<std::string>{"", "worker w0 was changed meanwhile"}));
  EditWorker uncounted = move_to(2);
  --uncounted.worker.moves;
  EXPECT_EQ(reason(uncounted), "worker w0 needs moves = 2 or more");
}

TEST_F(RecordChanges, TheFirstHomeHoldsAWorkerThroughSeveralMoves) {
  ASSERT_EQ(reason(move_to(1)), "");
  ASSERT_EQ(reason(move_to(2)), "");
  EXPECT_EQ(w0().held_by, 0);
  EXPECT_NE(reason(ReleaseWorker{0, 2, {1, 1}}), "");
  EXPECT_NE(reason(ReleaseWorker{0, 1, {0, 1}}), "");
  ASSERT_EQ(reason(AdmitLife{0, {.epoch = 11}, 1}), "");
  const EntryNumber admitted = record.entry;
  EXPECT_EQ(reason(ReleaseWorker{0, 2, {0, 1}}), "machine m0 has begun another life");
  EXPECT_TRUE(record.is_held(w0()));
  EXPECT_EQ(reason(ReleaseWorker{0, 2, {0, admitted}}), "");
  EXPECT_FALSE(record.is_held(w0()));
}

TEST_F(RecordChanges, ATakeOverOrAWriteOffEndsAHold) {
  ASSERT_EQ(reason(move_to(1)), "");
  ASSERT_EQ(reason(retirement(0)), "");
  EXPECT_TRUE(record.is_held(w0()));
  ASSERT_EQ(reason(retirement(0, true)), "");
  EXPECT_FALSE(record.is_held(w0()));
  EditWorker forced = move_to(2);
  forced.takes_over = true;
  ASSERT_EQ(reason(forced), "");
  EXPECT_FALSE(record.is_held(w0()));
}

TEST_F(RecordChanges, ARetirementIsForGood) {
  EXPECT_EQ(reason(retirement(1)), "machine m1 still has workers: move or retire them first");
  ASSERT_EQ(reason(retirement(3)), "");
  EXPECT_EQ(reason(EditMachine{record.entry, make_machine(3)}), "machine m3 is retired");
  EXPECT_EQ(reason(AddMachine{make_machine(3), true}), "machine m3 is retired");
  EXPECT_EQ(reason(move_to(3)), "machine m3 is retired");
  EXPECT_EQ(reason(first_set()), "machine m3 is retired");
}

TEST_F(RecordChanges, OnlyALaterLifeIsAdmittedAndItIsNotNamedInEarlierSets) {
  ASSERT_EQ(reason(first_set()), "");
  EXPECT_TRUE(record.is_named(w0().set, 1, {.epoch = 10}));
  EXPECT_FALSE(record.is_named(w0().set, 2, {.epoch = 10}));
  EXPECT_NE(reason(AdmitLife{1, {.epoch = 9, .renewals = 5}}), "");
  const MachineLife renewed{.epoch = 10, .renewals = 1};
  ASSERT_EQ(reason(AdmitLife{1, renewed}), "");
  EXPECT_TRUE(record.is_named(1, renewed));
  EXPECT_FALSE(record.is_named(w0().set, 1, renewed));
  EXPECT_FALSE(record.is_named(w0().set, 1, {.epoch = 10}));
}

TEST_F(RecordChanges, ASetNeedsItsTermItsLivesItsSizeAndItsWriter) {
  ReplaceSet set = first_set();
  set.members[2].id = 1;
  EXPECT_EQ(reason(set), "a set needs 3 different machines");
  EXPECT_EQ(reasons({first_set(), first_set()})[1], "the set of worker w0 was changed meanwhile");
  set = first_set();
  set.term = w0().set.term;
  ASSERT_EQ(reason(move_to(0)), "");
  EXPECT_EQ(reason(set), "worker w0 has moved");
  set.writer.reset();
  ASSERT_EQ(reason(AdmitLife{3, {.epoch = 11}}), "");
  EXPECT_EQ(reason(set), "machine m3 has begun another life");
}

TEST_F(RecordChanges, ANewLineageLooksForCopiesOnEveryMachineThatMayHaveThem) {
  ASSERT_EQ(reason(first_set()), "");
  ASSERT_EQ(reason(AddMachine{make_machine(4)}), "");
  for (const MachineId id : {3, 4}) ASSERT_EQ(reason(retirement(id)), "");
  begin_lineage(record, 9, {1, 2});
  EXPECT_EQ(record.entry, kLineageSpan + 1);
  EXPECT_EQ(w0().set.term, record.entry);
  EXPECT_EQ(record.members_of(w0().set), (std::vector<MachineId>{0, 1, 2, 3}));
  EXPECT_FALSE(record.is_named(1, {.epoch = 10}));
  EXPECT_NE(reason(AdmitLife{1, {.epoch = 9}}), "");
  EXPECT_EQ(reason(AdmitLife{1, {.epoch = 10}}), "");
}

class UpgradedRecord : public RecordChanges {
 protected:
  UpgradedRecord() {
    for (MachineId id = 0; id < 4; ++id)
      reasons({Settle{{id, 1}, std::vector<WorkerId>(id < 2 ? 1 : 0, kUnlisted), true}});
    for (const RecordedWorker& worker : record.workers) {
      EXPECT_TRUE(worker.set.is_scattered()) << "one old copy shows that any may have some";
      reasons({ReplaceSet{worker.id, worker.set.term, first_set().members}});
    }
  }
  std::vector<MachineId> set_of_new(WorkerId id) {
    EXPECT_EQ(reason(AddWorker{make_worker(id, 0)}), "");
    return record.members_of(record.workers.find(id)->set);
  }

  static constexpr WorkerId kUnlisted = 1;
};

TEST_F(UpgradedRecord, KeepsTheIdsOfOwnerlessCopiesForTheFile) {
  ASSERT_EQ(reason(AddWorker{{.joined = true, .name = "joiner"}, true}), "");
  EXPECT_EQ(record.workers.find("joiner")->id, 3);
  EXPECT_EQ(record.workers.find("joiner")->set.term, 0);
  EXPECT_EQ(set_of_new(kUnlisted), (std::vector<MachineId>{0, 1}));
}

TEST_F(UpgradedRecord, AsksAMachineThatAFileAddsUntilItHasSettled) {
  ASSERT_EQ(reason(AddMachine{make_machine(4)}), "");
  EXPECT_EQ(set_of_new(10), (std::vector<MachineId>{0, 1, 4}));
  ASSERT_EQ(reason(AdmitLife{4, {.epoch = 10}, 1}), "");
  ASSERT_EQ(reason(Settle{{4, record.entry}, {}, true}), "");
  EXPECT_EQ(set_of_new(11), std::vector<MachineId>());
}

TEST_F(UpgradedRecord, AsksNoMachineThatRetiredWithoutEverStarting) {
  ASSERT_EQ(reason(AddMachine{make_machine(4)}), "");
  ASSERT_EQ(reason(retirement(4)), "");
  EXPECT_EQ(set_of_new(10), std::vector<MachineId>());
}

class Turnover : public RecordChanges {
 protected:
  static AddWorker joining(const std::string& name, MachineId machine = 0) {
    return {{.joined = true, .name = name, .machine = machine}, true};
  }
  static AddMachine enrolling(const std::string& name, const std::string& zone = "") {
    return {{.name = name, .zone = zone, .joined = true}, true};
  }
  WorkerId join(const std::string& name) {
    EXPECT_EQ(reason(joining(name)), "");
    return record.workers.find(name)->public_id();
  }
  [[nodiscard]] RetireWorker retiring(const std::string& name) const {
    return {record.workers.find(name)->id, record.workers.find(name)->revision};
  }
  [[nodiscard]] RemoveMachine removal(const std::string& name) const {
    return {record.machines.find(name)->id, record.machines.find(name)->revision};
  }
  void rest() { EXPECT_EQ(reason(RestIds{record.entry}), ""); }
  // As one entry for each of so many names.
  void for_each_name(int round, int count, const std::function<RecordChange(std::string)>& change) {
    std::vector<RecordChange> changes;
    changes.reserve(static_cast<std::size_t>(count));
    for (int index = 0; index < count; ++index)
      changes.push_back(change(fmt::format("n{}-{}", round, index)));
    ASSERT_EQ(reasons(changes), std::vector<std::string>(changes.size()));
  }
};

TEST_F(Turnover, ReusesTheIdThatHasRestedLongest) {
  const WorkerId first = join("a");
  const WorkerId second = join("b");
  EXPECT_EQ(reason(retiring("b")), "");
  EXPECT_EQ(reason(retiring("a")), "");
  EXPECT_EQ(reason(retiring("w0")), "");
  EXPECT_EQ(join("a"), 5U);
  rest();
  EXPECT_EQ(join("c"), public_id(second, 1));
  EXPECT_EQ(join("d"), public_id(first, 1));
  EXPECT_EQ(record.workers.find("d")->moves, 1U);
  EXPECT_EQ(join("e"), 6U);
  EXPECT_EQ(reason(joining("w0")), "worker w0 is retired");
}

TEST_F(Turnover, AnEntryOfTheFirstFormatKeepsItsLimits) {
  const WorkerId id = join("a");
  EditWorker edit{record.entry, record.workers.find("a")->as_listed()};
  edit.worker.moves = 511;
  ASSERT_EQ(reason(edit), "");
  ASSERT_EQ(reason(retiring("a")), "");
  rest();
  EditWorker far = move_to(1);
  far.worker.moves = 1024;
  for (const std::uint32_t format : {1, 2}) {
    FleetRecord next = record;
    const RecordEntry entry{next.entry + 1, next.mark, 1, {{0, joining("b")}, {0, far}}, format};
    const auto refusals =
        apply_entry(next, *consensus::decode_entry(consensus::encode(entry))).refusals;
    EXPECT_EQ(next.workers.find("b")->id == id, format != 1);
    EXPECT_EQ(refusals[1].has_value(), format == 1);
  }
}

TEST_F(Turnover, KeepsWhatStateDependsOn) {
  ASSERT_EQ(reason(first_set()), "");
  EXPECT_EQ(reason(retiring("w0")), "worker w0 may have saved state meanwhile");
  ASSERT_EQ(reason(retirement(3)), "");
  ASSERT_EQ(reason(ChangeWitness{record.seated, 3, false}), "");
  EXPECT_EQ(reason(removal("m3")), "the fleet still counts on machine m3");
  ASSERT_EQ(reason(RetireWorker{0, w0().revision, w0().set.term}), "");
  EXPECT_EQ(reason(removal("m3")), "");
}

TEST_F(Turnover, ReusesAMachinesIdInItsZoneOnceNoWorkerIsLeftOnIt) {
  ASSERT_EQ(reason(enrolling("a", "z")), "");
  ASSERT_EQ(reason(joining("lodger", 4)), "");
  ASSERT_EQ(reason(retirement(4)), "");
  ASSERT_EQ(reason(removal("a")), "");
  rest();
  reasons({enrolling("b", "z"), retiring("lodger"), enrolling("c", "y"), enrolling("d", "z")});
  EXPECT_EQ(record.machines.find("b")->id, 5);
  EXPECT_EQ(record.machines.find("c")->id, 6);
  EXPECT_EQ(record.machines.find("d")->id, 4);
}

TEST_F(Turnover, GivesARemovedMachineItsIdAndWorkersBack) {
  ASSERT_EQ(reason(enrolling("a")), "");
  ASSERT_EQ(reason(joining("lodger", 4)), "");
  ASSERT_EQ(reason(retirement(4)), "");
  ASSERT_EQ(reason(removal("a")), "");
  ASSERT_EQ(reason(enrolling("a")), "");
  EXPECT_EQ(record.machines.find(4)->workers, 1);
}

TEST_F(Turnover, StaysSmallThrough100000NamesAnd10000Machines) {
  for (int round = 0; round < 1000; ++round) {
    for_each_name(round, 10, [](const auto& name) { return enrolling(name); });
    for_each_name(round, 100, [](const auto& name) { return joining(name, 4); });
    for_each_name(round, 100, [&](const auto& name) { return retiring(name); });
    for_each_name(round, 10,
                  [&](const auto& name) { return retirement_of(*record.machines.find(name)); });
    for_each_name(round, 10, [&](const auto& name) { return removal(name); });
    rest();
  }
  EXPECT_EQ(record.machines.size(), 4U + 10);
  EXPECT_EQ(record.workers.size(), 3U + 100);
}

}  // namespace
}  // namespace hearsay::sim
