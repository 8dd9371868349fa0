// Trouble touches only the sets that it is in, and says why.
#include <numeric>

#include "protocol/record/record_service.hpp"
#include "sim/changing_fixture.hpp"

namespace hearsay::sim::named_sets_test {
namespace {

// Three zones of six machines, with two workers each. Machine m is in zone m % 3.
class NamedSets : public Saved {
 protected:
  static constexpr std::size_t kFleet = 18;
  static constexpr WorkerId kWorkers = 2 * kFleet;

  NamedSets() : Saved(three_zones()) {}
  static Fleet three_zones() {
    Fleet fleet = with_witnesses(make_fleet(kFleet, kWorkers), {0, 1, 2, 3, 4});
    for (MachineEntry& machine : fleet.machines) machine.zone = std::to_string(machine.id % 3);
    fleet.settings.max_state_bytes = kLargest;
    return fleet;
  }
  void SetUp() override {
    Saved::SetUp();
    for (WorkerId q = 0; q < kWorkers; ++q) saved.push_back(publish_and_wait(q, "first"));
    rig.run_for(kSecond);
  }
  CopySet set_of(WorkerId q, std::size_t knower = 2) {
    return rig.computers[knower].agent()->record().current().workers.find(q)->set;
  }
  Machines members_of(WorkerId q) {
    const CopySet set = set_of(q);
    return {set.members().begin(), set.members().end()};
  }
  // One whose set has no witness.
  WorkerId a_plain_worker() {
    WorkerId q = 5;
    while (*members_of(q).begin() < 5) ++q;
    return q;
  }
  static std::size_t zones_of(const Machines& machines) {
    std::set<std::size_t> zones;
    for (const std::size_t machine : machines) zones.insert(machine % 3);
    return zones.size();
  }
  std::vector<State> snapshot(std::size_t asker) {
    std::vector<WorkerId> all(kWorkers);
    std::iota(all.begin(), all.end(), 0);
    FetchProcess process(rig.computers[asker], all);
    return drain(process);
  }
  void expect_sure(const State& state) {
    EXPECT_FALSE(state.out_of_reach) << "w" << state.worker << ": " << name(state.obstacle);
    EXPECT_EQ(state.stamp, saved[state.worker]) << "w" << state.worker;
  }
  void throttle(std::size_t machine, std::int64_t bytes_per_second) {
    for (const Computer& other : rig.computers)
      rig.network.path(other.station, rig.computers[machine].station).throttle = bytes_per_second;
  }
  Impasse impasse_of(WorkerId q) {
    const std::vector<SavingTrouble> all =
        ViewReader(*rig.computer_of(q).view(), nullptr).health(rig.computer_of(q).now()).saving;
    const auto own = std::ranges::find(all, q, &SavingTrouble::worker);
    return own != all.end() ? Impasse::of(own->obstacle, own->awaited) : Impasse{};
  }

  std::vector<Stamp> saved;
};

TEST_F(NamedSets, EveryFetchIsSureWhenAZoneIsLostAndSetsSpreadAgainWhenItReturns) {
  for (WorkerId q = 0; q < kWorkers; ++q) ASSERT_EQ(zones_of(members_of(q)), 3);
  for (std::size_t machine = 0; machine < kFleet; machine += 3) cut_power(machine);
  for (const State& state : snapshot(5)) expect_sure(state);
  rig.run_for(kSecond);
  for (const State& state : snapshot(5)) EXPECT_EQ(state.copies, 3) << "w" << state.worker;
  saved[1] = publish_and_wait(1, "second");

  for (std::size_t machine = 0; machine < kFleet; machine += 3) boot(machine);
  rig.run_for(6 * kSecond);
  for (WorkerId q = 0; q < kWorkers; ++q) EXPECT_EQ(zones_of(members_of(q)), 3) << "w" << q;
  for (const State& state : snapshot(0)) expect_sure(state);
}

TEST_F(NamedSets, ThreeThatDieTogetherCostOnlyTheirOwnWorkersAndAreNamed) {
  const Machines dead = members_of(a_plain_worker());
  for (const std::size_t machine : dead) cut_power(machine);
  for (const State& state : snapshot(0)) {
    if (members_of(state.worker) != dead) {
      expect_sure(state);
      continue;
    }
    EXPECT_EQ(state.obstacle, StateObstacle::set_out_of_reach);
    EXPECT_EQ(Machines(state.awaited.begin(), state.awaited.end()), dead);
  }
}

TEST_F(NamedSets, AWriteOffAnswersForOneMemberAlone) {
  const WorkerId q = a_plain_worker();
  const CopySet set = set_of(q);
  for (const std::size_t machine : set.members()) cut_power(machine);
  Fleet fleet = with_retirements(three_zones(), {set.places[2]}, 0);
  fleet.machines[set.places[2]].written_off = true;
  install(fleet);
  rig.run_for(5 * kSecond);
  const State state = fetch(0, q);
  EXPECT_TRUE(state.out_of_reach) << "a saved version is denied";
  EXPECT_EQ(state.awaited, (std::vector{set.places[0], set.places[1]}));
}

// No old member is in the new set, or hears of it. So only their seals tell them to doubt.
TEST_F(NamedSets, MembersThatMissTheirReplacementVouchNoMore) {
  const WorkerId q = a_plain_worker();
  const Machines old = members_of(q);
  const auto is_old = [&](std::size_t machine) { return old.contains(machine); };
  WorkerId home = 0;
  while (std::ranges::any_of(members_of(home), is_old)) ++home;
  rig.workers[q].reset();
  rig.computers[home].install(with_move(three_zones(), q, home));
  const auto has_taken = [&](std::size_t machine) {
    return rig.computers[machine].view()->set_mark(q).load().is_promised != 0;
  };
  ASSERT_TRUE(rig.run_until([&] { return std::ranges::all_of(members_of(home), has_taken); },
                            5 * kSecond, 10 * kMicrosecond));
  for (const std::size_t member : old) {
    for (const Computer& other : rig.computers) {
      if (!is_old(other.index())) rig.cut(rig.computers[member], other);
    }
  }
  rig.computers[home].install(with_forced_move(three_zones(), q, home));
  rig.workers[q] = std::make_unique<WorkerProcess>(rig.computers[home], q);
  ASSERT_TRUE(rig.run_until([&] { return rig.workers[q]->try_open(); }, 5 * kSecond));
  publish_and_wait(q, "on the new set");
  rig.run_for(5 * kSecond);  // For the old members to find routes to each other.
  ASSERT_TRUE(std::ranges::all_of(set_of(q, q).members(), is_old));
  ASSERT_TRUE(std::ranges::none_of(old, has_taken));
  EXPECT_TRUE(fetch(q, q).out_of_reach) << "a saved version is denied";
}

TEST_F(NamedSets, OneThatStaysAwayAfterAPowerLossOfAllCostsOnlyItsOwnSets) {
  constexpr MachineId kAway = 17;
  for (std::size_t machine = 0; machine < kFleet; ++machine) cut_power(machine);
  for (std::size_t machine = 0; machine < kAway; ++machine) boot(machine);
  rig.run_for(8 * kSecond);
  for (const State& state : snapshot(0)) {
    EXPECT_EQ(state.stamp, saved[state.worker]);
    EXPECT_EQ(state.awaited, std::vector<MachineId>(members_of(state.worker).count(kAway), kAway));
  }
}

TEST_F(NamedSets, AWholeSetSavesAndIsSureWithNoWitnessAndABrokenOneSaysWhyNot) {
  const WorkerId q = a_plain_worker();
  const MachineId member = set_of(q).places[1];
  for (std::size_t machine = 0; machine < 5; ++machine) cut_power(machine);
  rig.run_for(3 * kSecond);
  saved[q] = publish_and_wait(q, "second");
  expect_sure(fetch(q, q));

  cut_power(member);
  publish(q, "third");
  EXPECT_FALSE(is_copied_within(q, 6 * kSecond));
  EXPECT_EQ(impasse_of(q).obstacle, StateObstacle::too_few_witnesses);
  EXPECT_EQ(fetch(q, q).obstacle, StateObstacle::too_few_witnesses);
}

TEST_F(NamedSets, WitnessesThatAreHeardButCannotVoteAreNamed) {
  const WorkerId q = a_plain_worker();
  Machines others = members_of(q);
  others.erase(q % kFleet);
  for (const WorkerId witness : {0, 1, 2}) {
    rig.computers[witness].disk.failing = 1;
    publish(witness, "second");
  }
  cut_power(*others.begin());
  publish(q, "second");
  rig.run_for(5 * kSecond);
  expect_save_held_up(q, StateObstacle::too_few_witnesses);
  EXPECT_EQ(rig.endpoint(q).state().impasse().machines(), (std::vector<MachineId>{0, 1, 2}));
  for (const WorkerId witness : {0, 1, 2}) rig.computers[witness].disk.failing = 0;
  EXPECT_TRUE(is_copied_within(q, 3 * kSecond));
}

TEST_F(NamedSets, AMachineNamesWhatAllOfItsSetsAwaitTogether) {
  const WorkerId q = a_plain_worker();
  const std::size_t common = q % kFleet;
  const auto lone_member = [&](WorkerId one, WorkerId other) -> MachineId {
    for (const std::size_t member : members_of(one)) {
      if (member >= 5 && !members_of(other).contains(member)) return member;
    }
    return 0;
  };
  WorkerId other = 0;
  while (!members_of(other).contains(common) || lone_member(other, q) == 0) ++other;
  const std::set<MachineId> absent{lone_member(q, other), lone_member(other, q)};
  for (std::size_t machine = 0; machine < kFleet; ++machine) cut_power(machine);
  for (MachineId machine = 0; machine < kFleet; ++machine) {
    if (!absent.contains(machine)) boot(machine);
  }
  rig.run_for(8 * kSecond);
  EXPECT_EQ(rig.computers[common].view()->header->dealings.impasse.load().machines(),
            std::vector(absent.begin(), absent.end()));
}

TEST_F(NamedSets, AFetchWaitsForNoMachineOutsideItsSet) {
  const WorkerId q = a_plain_worker();
  cut_power(q);
  rig.run_for(4 * kSecond);
  const Machines members = members_of(q);
  for (std::size_t machine = 0; machine < kFleet; ++machine) {
    if (machine != q && !members.contains(machine)) {
      rig.computers[machine].kill_agent();
      rig.computers[machine].disk.copies.replace(CopyFile::Image(50'000));
      rig.computers[machine].disk.latency = 20 * kMillisecond;
      ASSERT_TRUE(rig.computers[machine].start_agent());
      rig.run_for(300 * kMillisecond);
    }
  }
  const Time began_at = rig.timeline.now();
  expect_sure(fetch(*members.begin(), q));
  EXPECT_LT(rig.timeline.now() - began_at, 20 * kMillisecond);
}

TEST_F(NamedSets, ASlowMemberIsReplacedAndNamedAndUsedAgainOnceItIsQuick) {
  const WorkerId q = a_plain_worker();
  const MachineId slow = set_of(q).places[1];
  throttle(slow, 20'000);
  bool is_named = false;
  for (int count = 0; count < 40; ++count, rig.run_for(kSecond)) {
    publish(q, text_of(count, kLargest));
    ASSERT_TRUE(is_copied_within(q, 3 * kSecond)) << count;
    is_named |= impasse_of(q) == Impasse::of(StateObstacle::slow_machine, std::array{slow});
  }
  EXPECT_TRUE(is_named);
  throttle(slow, 0);
  EXPECT_TRUE(rig.run_until([&] { return members_of(q).contains(slow); }, 140 * kSecond, kSecond));
}

TEST_F(NamedSets, TwoSlowMembersAreReplacedAndNamed) {
  const WorkerId q = a_plain_worker();
  const CopySet set = set_of(q);
  for (const MachineId slow : set.members().subspan(1)) throttle(slow, 10'000);
  bool are_named = false;
  for (int count = 0; count < 20; ++count, rig.run_for(kSecond)) {
    publish(q, text_of(count, kLargest));
    ASSERT_TRUE(is_copied_within(q, 3 * kSecond)) << count;
    are_named |= std::ranges::is_permutation(impasse_of(q).machines(), set.members().subspan(1));
  }
  EXPECT_TRUE(are_named);
}

TEST_F(NamedSets, AMemberThatRestartsItsAgentKeepsItsPlace) {
  const WorkerId q = a_plain_worker();
  const CopySet before = set_of(q);
  Computer& member = rig.computers[before.places[1]];
  member.kill_agent();
  ASSERT_TRUE(member.start_agent());
  rig.run_for(5 * kSecond);
  publish_and_wait(q, "second");
  EXPECT_EQ(set_of(q), before);
}

TEST_F(NamedSets, AMachineThatAWorkerHasLeftSeesNoObstacle) {
  const WorkerId q = a_plain_worker();
  // It stays in the set, and so keeps a copy.
  WorkerId home = 0;
  while (home == q || !members_of(home).contains(q)) ++home;
  install(with_move(three_zones(), q, home));
  const auto& impasse = rig.computers[q].view()->header->dealings.impasse;
  EXPECT_FALSE(rig.run_until([&] { return impasse.load() != Impasse{}; }, 8 * kSecond));
}

// Such a version is not saved, but fetches give it, so it must not vanish with one disk.
TEST_F(NamedSets, TheLastVersionOfAnOldHomeIsSpreadWheneverItComes) {
  const WorkerId q = a_plain_worker();
  WorkerId home = 0;
  while (home == q || !members_of(home).contains(q)) ++home;
  const EntryNumber term = set_of(q, q).term;
  install(with_move(three_zones(), q, home));
  ASSERT_TRUE(rig.run_until([&] { return set_of(q, q).term != term; }, 5 * kSecond));
  const Stamp last = publish(q, "before it sees that it is evicted");
  rig.run_for(3 * kSecond);
  const State state = fetch(0, q);
  EXPECT_EQ(state.stamp, last);
  EXPECT_EQ(state.copies, 3);
}

// The three originals hear only each other, and two of them have clones.
TEST_F(NamedSets, ASetThatClonesHaveReplacedSavesAndVouchesNoMore) {
  const WorkerId q = a_plain_worker();
  const CopySet old = set_of(q);
  const std::array<std::size_t, 2> originals{old.places[0], old.places[1]};
  for (const std::size_t original : originals)
    rig.add_computer(static_cast<MachineId>(original), three_zones());
  const auto cut_off = [&](std::size_t machine) {
    for (const Computer& other : rig.computers) {
      if (other.index() != machine && std::ranges::count(originals, other.index()) == 0)
        rig.cut(rig.computers[machine], other);
    }
  };
  std::ranges::for_each(originals, cut_off);
  for (const std::size_t clone : {kFleet, kFleet + 1})
    ASSERT_TRUE(rig.computers[clone].start_agent());
  auto other = std::make_unique<WorkerProcess>(rig.computers[kFleet], q);
  ASSERT_TRUE(rig.run_until([&] { return other->try_open(); }, 15 * kSecond));
  rig.workers[q].swap(other);
  publish_and_wait(q, "on the clone");
  rig.workers[q].swap(other);

  cut_off(old.places[2]);
  rig.run_for(3 * kSecond);
  publish(q, "on the original");
  EXPECT_FALSE(is_copied_within(q, 5 * kSecond));
  EXPECT_TRUE(fetch(originals[1], q).out_of_reach);
}

// Whoever is left must finish what a change began, at whichever step it ended.
TEST_F(NamedSets, AChangeWhoseAgentDiesHalfwayStopsNoSave) {
  const WorkerId q = a_plain_worker();
  for (Time delay = 0; delay < 12 * kMillisecond; delay += 500 * kMicrosecond) {
    Computer& member = rig.computers[set_of(q).places[1]];
    member.ask_agent_to_stop();
    rig.run_for(delay);
    member.kill_agent();
    ASSERT_TRUE(member.start_agent());
    expect_sure(fetch(0, q));
    saved[q] = publish_and_wait(q, "next");
    rig.run_for(3 * kSecond);
  }
}

using SlowSource = SavedAmong<7, 5, 56>;

// Two machines die. Their heir first asks the slow m5 for its sets' versions, and then another.
TEST_F(SlowSource, KeepsNoOtherSetFromTheMachineThatCopiesFromIt) {
  const std::vector<std::size_t> keepers = keepers_of(5);
  WorkerId healthy = 0;
  while (keepers_of(healthy)[1] != 5) ++healthy;
  for (WorkerId q = 5; q < 56; q += 7) publish_and_wait(q, "small");
  for (const std::size_t gone : {keepers[1], keepers[2]}) rig.computers[gone].kill_agent();
  rig.run_for(100 * kMillisecond);
  for (const Computer& other : rig.computers)
    rig.network.path(rig.computers[5].station, other.station).throttle = 20'000;
  for (WorkerId q = 5; q < 56; q += 7) publish(q, text_of(q, kLargest));
  rig.run_for(600 * kMillisecond);
  const Time due = rig.timeline.now() + 3 * kSecond;
  publish(healthy, "next");
  const auto has_heir = [&] {
    const FleetRecord& record = rig.computer_of(healthy).agent()->record().current();
    return !record.includes(record.workers.find(healthy)->set, static_cast<MachineId>(keepers[1]));
  };
  ASSERT_FALSE(has_heir());
  EXPECT_TRUE(rig.run_until(has_heir, 700 * kMillisecond)) << "it is held up";
  // m5 is a member too, so the change waits for its slow answers or its replacement.
  EXPECT_TRUE(is_copied_within(healthy, due - rig.timeline.now()));
}

using ReusedColumn = SavedAmong<6>;

TEST_F(ReusedColumn, SavesThoughItsAgentRestartsWithTheLastOwnersRecord) {
  Computer& home = rig.computers[5];
  const auto make = [&](const RecordChange& change) {
    home.agent()->use_record(
        [&](RecordService& record) { record.propose(change, home.now() + kSecond, {}); });
    rig.run_for(kSecond);
  };
  make(AddWorker{{.joined = true, .name = "old", .machine = 5}, true});
  make(RetireWorker{1, home.agent()->record().current().workers.find("old")->revision});
  rig.run_for(home.tuning.record.id_rest + 5 * kSecond);
  const auto before = home.disk.record();
  make(AddWorker{{.joined = true, .name = "new", .machine = 5}, true});
  ASSERT_EQ(home.in_force().worker("new")->id, 1U);
  rig.workers.emplace_back();
  ASSERT_TRUE(opens_on(1, 5));
  home.kill_agent();
  home.disk.restore(before);
  ASSERT_TRUE(rig.endpoint(1).publish(as_bytes("first"), home.now()));
  ASSERT_TRUE(home.start_agent());
  EXPECT_TRUE(is_copied_within(1, 5 * kSecond));
}

// The parameter is the bytes a second of m5's own link, which its four workers share.
class SlowWriter : public SavedAmong<9, 5, 36>, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(At, SlowWriter, testing::Values(30'000, 62'500, 150'000, 400'000));

TEST_P(SlowWriter, NamesItselfAndNoOther) {
  const std::vector<std::size_t> keepers = keepers_of(5);
  for (WorkerId q = 5; q < 36; q += 9) publish_and_wait(q, text_of(q, kLargest));
  rig.network.divide([](const Station& one) { return one.machine == 5; },
                     Bottleneck(GetParam(), 100 * kMillisecond));
  const auto passed_over = std::make_shared<int>();
  rig.computers[5].on_log = [passed_over](std::string_view line) {
    *passed_over += line.find("is slow to keep") != std::string_view::npos ? 1 : 0;
  };
  Machines named;
  for (int second = 0; second < 60; ++second, rig.run_for(kSecond)) {
    for (WorkerId q = 5; q < 36; q += 9) publish(q, text_of(second, kLargest));
    if (second == 30) rig.computers[keepers[1]].kill_agent();
    const Impasse impasse = rig.endpoint(5).state().impasse();
    if (impasse.obstacle != StateObstacle::slow_machine) continue;
    for (const MachineId machine : impasse.machines()) named.insert(machine);
  }
  EXPECT_EQ(named, Machines{5});
  EXPECT_LE(*passed_over, 2) << "a trial can win by luck, but seldom";
}

// Two of three machines decide an entry. The parameter varies which of the third's syncs is first.
class SetsOfThree : public SavedAmong<3>, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(AnyOrder, SetsOfThree, testing::Range(0, 6));

TEST_P(SetsOfThree, AFirstSaveIsFoundOnTheOneDiskThatIsLeft) {
  const std::array backups{rig.computers[0].disk.record(), rig.computers[1].disk.record()};
  rig.run_for(GetParam() * 100 * kMillisecond);
  rig.computers[2].disk.latency = 300 * kMillisecond;
  const Stamp stamp = publish_and_wait(0, "precious");
  power_off({0, 1, 2});
  rig.computers[2].disk.latency = kMillisecond;
  for (const std::size_t machine : {0, 1}) {
    rig.computers[machine].disk.restore(backups[machine]);
    rig.computers[machine].disk.copies.replace({});
  }
  for (const std::size_t machine : {0, 1, 2}) boot(machine);
  rig.run_for(5 * kSecond);
  EXPECT_EQ(fetch(0, 0).stamp, stamp) << "a saved version is denied";
}

}  // namespace
}  // namespace hearsay::sim::named_sets_test
