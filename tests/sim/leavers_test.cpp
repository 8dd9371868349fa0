// Machines that are stopped one at a time catch up in any order, whatever the rest do meanwhile.
// And a machine that did not leave in good order is never taken to have done so.
#include <cstdlib>
#include <numeric>
#include <sstream>

#include "sim/saved_fixture.hpp"

namespace hearsay::sim::leavers_test {
namespace {

class Leaving : public Saved {
 protected:
  using Machines = std::set<std::size_t>;
  static constexpr std::size_t kFleet = 12;

  Leaving() : Saved(five_witnesses()) {}
  static Fleet five_witnesses() {
    Fleet fleet = make_fleet(kFleet, kFleet);
    for (MachineEntry& machine : fleet.machines) machine.witness = machine.id < 5;
    return fleet;
  }
  void SetUp() override {
    Saved::SetUp();
    for (WorkerId q = 0; q < kFleet; ++q) save(q);
  }
  void save(WorkerId q) { saved[q] = publish_and_wait(q, "state"); }
  void save_if(bool can, WorkerId q) {
    const Stamp stamp = publish(q, "state");
    EXPECT_EQ(is_copied_within(q, 5 * kSecond), can);
    if (can) saved[q] = stamp;
  }
  bool becomes_safe(std::size_t machine) {
    return rig.run_until([&] { return is_safe_to_stop(machine); }, 20 * kSecond);
  }
  // `--safe-to-stop` waits to see whether a machine that has fallen silent is away.
  bool gives_yes(std::size_t machine) {
    rig.run_for(1500 * kMillisecond);
    return becomes_safe(machine);
  }
  void stop_in_turn(std::initializer_list<std::size_t> machines) {
    for (const std::size_t machine : machines) {
      ASSERT_TRUE(gives_yes(machine)) << "m" << machine;
      replace_disk(machine);
    }
    rig.run_for(3 * kSecond);
  }
  void restart_agent(std::size_t machine) {
    rig.computers[machine].kill_agent();
    ASSERT_TRUE(rig.computers[machine].start_agent());
  }
  void expect_caught_up(std::size_t machine) {
    ASSERT_TRUE(becomes_safe(machine)) << "m" << machine;
    const auto q = static_cast<WorkerId>(machine);
    const State state = fetch(machine, q);
    EXPECT_FALSE(state.out_of_reach) << "w" << q;
    EXPECT_EQ(state.stamp, saved[q]) << "w" << q;
  }
  void set_links(const Machines& some, const Machines& others, bool are_up) {
    for (const std::size_t one : some) {
      for (const std::size_t other : others) {
        // The rig counts the cuts of a link.
        const std::pair<std::size_t, std::size_t> link = std::minmax(one, other);
        if (one == other || (are_up ? cuts_.erase(link) == 0 : !cuts_.insert(link).second))
          continue;
        are_up ? rig.mend(rig.computers[one], rig.computers[other])
               : rig.cut(rig.computers[one], rig.computers[other]);
      }
    }
  }
  static Machines all_but(const Machines& some) {
    Machines rest;
    for (std::size_t machine = 0; machine < kFleet; ++machine) {
      if (!some.contains(machine)) rest.insert(machine);
    }
    return rest;
  }
  void expect_nothing_missed(std::size_t asker, WorkerId q) {
    for (int count = 0; count < 10; ++count) {
      rig.run_for(kSecond);
      const State state = fetch(asker, q);
      EXPECT_TRUE(state.out_of_reach || state.stamp >= saved[q]) << "w" << q << " on m" << asker;
    }
  }

  std::map<WorkerId, Stamp> saved;

 private:
  std::set<std::pair<std::size_t, std::size_t>> cuts_;
};

TEST_F(Leaving, TheFirstToStopCatchesUpWhileTheLaterStayAway) {
  stop_in_turn({8, 9, 10, 11});
  for (const std::size_t machine : {8, 9}) {
    boot(machine);
    expect_caught_up(machine);
  }
}

TEST_F(Leaving, SeveralCatchUpTogether) {
  stop_in_turn({8, 9, 10, 11});
  for (const std::size_t machine : {8, 9, 11}) boot(machine);
  for (const std::size_t machine : {8, 9, 11}) expect_caught_up(machine);
}

TEST_F(Leaving, EveryOtherAgentMayRestartAtOnceMeanwhile) {
  stop_in_turn({11, 10});
  ASSERT_TRUE(gives_yes(9));
  replace_disk(9);
  for (std::size_t machine = 0; machine < 9; ++machine) restart_agent(machine);
  rig.run_for(3 * kSecond);
  boot(9);
  expect_caught_up(9);
}

TEST_F(Leaving, EveryOtherMachineMayRebootInTurnMeanwhile) {
  stop_in_turn({11, 10, 9});
  for (std::size_t machine = 0; machine < 9; ++machine) {
    stop_in_turn({machine});
    boot(machine);
    expect_caught_up(machine);
  }
  boot(10);
  expect_caught_up(10);
}

TEST_F(Leaving, AnotherMachineMayBeUnheardAsItBoots) {
  stop_in_turn({11, 10, 9});
  set_links({6}, all_but({6}), false);
  boot(9);
  rig.run_for(4 * kSecond);
  set_links({6}, all_but({6}), true);
  expect_caught_up(9);
}

TEST_F(Leaving, AMachineThatIsAddedMeanwhileCatchesUp) {
  stop_in_turn({11, 10});
  Fleet fleet = rig.computers[0].fleet;
  fleet.machines.push_back(make_fleet(kFleet + 1, 1).machines.back());
  fleet.machines.back().witness = false;
  install(fleet);
  ASSERT_TRUE(rig.add_computer(kFleet, fleet).start_agent());
  ASSERT_TRUE(becomes_safe(kFleet));
  stop_in_turn({9});
  boot(9);
  expect_caught_up(9);
}

TEST_F(Leaving, OneRebootsJustAsANewMachineFirstStarts) {
  stop_in_turn({3});
  Fleet fleet = rig.computers[0].fleet;
  fleet.machines.push_back(make_machine(kFleet));
  install(fleet);
  ASSERT_TRUE(gives_yes(1));
  ASSERT_TRUE(rig.add_computer(kFleet, fleet).start_agent());
  await_serving(kFleet);
  cut_power(1);
  boot(1);
  expect_caught_up(1);
}

TEST_F(Leaving, OneMayBootJustAsAnotherStops) {
  stop_in_turn({11, 10, 9});
  ASSERT_TRUE(gives_yes(8));
  replace_disk(8);
  for (const std::size_t machine : {10, 8}) {
    boot(machine);
    expect_caught_up(machine);
  }
}

TEST_F(Leaving, OneMayRebootBeforeItIsMissed) {
  stop_in_turn({11, 10, 9});
  ASSERT_TRUE(gives_yes(8));
  replace_disk(8);
  for (const std::size_t machine : {8, 10}) {
    boot(machine);
    expect_caught_up(machine);
  }
}

TEST_F(Leaving, OneThatIsBackCatchesUpWithoutTwoThatAreCutOff) {
  stop_in_turn({11, 10, 9});
  set_links({6, 7}, all_but({6, 7}), false);
  rig.run_for(3 * kSecond);
  boot(9);
  rig.run_for(8 * kSecond);
  expect_caught_up(9);
  set_links({6, 7}, all_but({6, 7}), true);
  expect_caught_up(9);
  EXPECT_TRUE(becomes_safe(8));
}

TEST_F(Leaving, MachinesRebootInTurnAfterThreeHaveGoneTogether) {
  for (const std::size_t machine : {9, 10, 11}) cut_power(machine);
  for (const std::size_t machine : {8, 7, 0}) {
    stop_in_turn({machine});
    boot(machine);
    expect_caught_up(machine);
  }
}

TEST_F(Leaving, TwoThatStopInTurnAfterThreeHaveGoneTogetherCatchUpInAnyOrder) {
  for (const std::size_t machine : {9, 10, 11}) cut_power(machine);
  stop_in_turn({8, 7});
  boot(8);
  expect_caught_up(8);
  for (const std::size_t machine : {7, 9, 10, 11}) boot(machine);
  for (const std::size_t machine : {7, 8}) expect_caught_up(machine);
}

// A whole set saves with no witness in reach.
TEST_F(Leaving, ASetThatGoesTogetherLeavesNoSaveDenied) {
  const State state = fetch(9, 9);
  const Machines set(state.kept_on.begin(), state.kept_on.begin() + state.copies);
  set_links(set, all_but(set), false);
  rig.run_for(3 * kSecond);
  save_if(true, 9);
  for (const std::size_t machine : set) replace_disk(machine);
  set_links({9}, all_but({9}), true);
  boot(9);
  expect_nothing_missed(9, 9);
}

// The other members of w9's set stay with the witnesses, so it cannot save behind these two cuts.
TEST_F(Leaving, ThreeThatGoTogetherLeaveNoSaveDenied) {
  set_links({9, 10, 11}, all_but({9, 10, 11}), false);
  rig.run_for(3 * kSecond);
  save_if(false, 9);
  for (const std::size_t machine : {9, 10, 11}) replace_disk(machine);
  set_links({9}, all_but({9}), true);
  boot(9);
  expect_nothing_missed(9, 9);
}

// m9 is called safe, and then meets two others behind a cut. Only m8 sees that, and it restarts.
TEST_F(Leaving, AnOldYesHidesNothingThatFollowsBehindACut) {
  set_links({10, 11}, all_but({10, 11}), false);
  ASSERT_TRUE(gives_yes(9));
  set_links({8, 9}, all_but({8, 9}), false);
  set_links({8, 9}, {10, 11}, true);
  rig.run_for(6 * kSecond);
  set_links({8}, {9, 10, 11}, false);
  rig.run_for(2 * kSecond);
  save_if(false, 9);
  for (const std::size_t machine : {9, 10, 11}) replace_disk(machine);
  set_links({8, 9}, all_but({}), true);
  restart_agent(8);
  rig.run_for(3 * kSecond);
  boot(9);
  expect_nothing_missed(9, 9);
}

TEST_F(Leaving, ThoseThatLeftInTurnSaveNothingAmongThemselves) {
  for (const Machines& going : {Machines{10, 11}, {9}, {8}}) {
    ASSERT_TRUE(gives_yes(*going.begin()));
    set_links(going, all_but(going), false);
  }
  rig.run_for(3 * kSecond);
  set_links({8, 9}, {8, 9, 10, 11}, true);
  rig.run_for(3 * kSecond);
  set_links({8}, {9, 10, 11}, false);
  publish(9, "unseen");
  EXPECT_FALSE(is_copied_within(9, 5 * kSecond));
}

// HEARSAY_LEAVING=FIRST,COUNT runs other seeds.
std::vector<std::uint64_t> leaving_seeds() {
  std::uint64_t first = 1;
  std::uint64_t count = 6;
  // NOLINTNEXTLINE(concurrency-mt-unsafe): the tests have one thread.
  if (const char* range = std::getenv("HEARSAY_LEAVING")) {
    char comma = 0;
    std::istringstream(range) >> first >> comma >> count;
  }
  std::vector<std::uint64_t> seeds(count);
  std::iota(seeds.begin(), seeds.end(), first);
  return seeds;
}

class LeavingAtRandom : public Leaving, public testing::WithParamInterface<std::uint64_t> {
 protected:
  enum class Way : std::uint8_t { power, disk, agent, cut };

  // A majority stays, of the machines and of the witnesses.
  [[nodiscard]] bool may_go(std::size_t machine) const {
    const auto witnesses = std::distance(away.begin(), away.lower_bound(5));
    return away.size() < 5 && (machine >= 5 || witnesses < 2);
  }
  void go(std::size_t machine, Way way) {
    ASSERT_TRUE(gives_yes(machine)) << "m" << machine;
    away[machine] = way;
    switch (way) {
      case Way::power:
        return cut_power(machine);
      case Way::disk:
        return replace_disk(machine);
      case Way::agent:
        return rig.computers[machine].kill_agent();
      case Way::cut:
        return set_links({machine}, all_but({machine}), false);
    }
  }
  void come_back(std::size_t machine) {
    const Way way = away.extract(machine).mapped();
    if (way == Way::agent) {
      ASSERT_TRUE(rig.computers[machine].start_agent());
    } else if (way != Way::cut) {
      boot(machine);
    }
    for (std::size_t other = 0; other < kFleet; ++other) {
      if (!away.contains(other) || away.at(other) != Way::cut) set_links({machine}, {other}, true);
    }
  }

  std::map<std::size_t, Way> away;
};

TEST_P(LeavingAtRandom, EveryMachineThatComesBackCatchesUp) {
  Random random(GetParam());
  for (int step = 0; step < 40 && !HasFailure(); ++step) {
    const std::size_t machine = random.next() % kFleet;
    SCOPED_TRACE(testing::Message() << "step " << step << ", m" << machine);
    if (away.contains(machine)) {
      Machines coming{machine};
      if (random.one_in(3)) coming.insert(away.begin()->first);
      for (const std::size_t one : coming) come_back(one);
      rig.run_for(2 * kSecond);
      for (const std::size_t one : coming) expect_caught_up(one);
    } else if (may_go(machine) && !random.one_in(4)) {
      go(machine, static_cast<Way>(random.next() % 4));
      rig.run_for(random.spread(kMillisecond, 3 * kSecond));
    } else {
      for (std::size_t one = 0; one < kFleet; ++one) {
        if (!away.contains(one) && random.one_in(2)) restart_agent(one);
      }
      rig.run_for(2 * kSecond);
      if (rig.workers[machine]) save(static_cast<WorkerId>(machine));
    }
  }
}
INSTANTIATE_TEST_SUITE_P(Seed, LeavingAtRandom, testing::ValuesIn(leaving_seeds()));

}  // namespace
}  // namespace hearsay::sim::leavers_test
