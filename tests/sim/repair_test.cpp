// What faults and distance cost the workers that they do not touch. Times are the simulator's.
#include <gtest/gtest.h>

#include "protocol/common/topology.hpp"
#include "sim/world/agent_process.hpp"
#include "sim/world/load.hpp"

namespace hearsay::sim::repair_test {
namespace {

class Repair : public testing::Test {
 protected:
  static constexpr WorkerId kMachines = 81;
  static constexpr WorkerId kHealthy = 54;

  void SetUp() override {
    for (Computer& computer : rig.computers) computer.busy_cores = computer.cores = 2;
    ASSERT_TRUE(rig.boot());
    rig.run_for(RouteTuning().warm_up);
    std::ignore = longest_wait(500 * kMillisecond);
  }

  Time longest_wait(Time duration) {
    const Load::Result result = load.run({{{0, kHealthy}, {0, kHealthy}, 200, 1000}}, duration);
    EXPECT_EQ(result.refused + result.failed, 0);
    EXPECT_GT(result.received, result.sent * 9 / 10);
    return result.wait_at(100);
  }
  void change_cuts(void (Rig::*change)(const Computer&, const Computer&)) {
    for (std::size_t near = 0; near < kHealthy; ++near) {
      for (std::size_t far = kHealthy; far < kMachines; ++far)
        (rig.*change)(rig.computers[near], rig.computers[far]);
    }
  }

  // As a busy host does to a virtual machine: it runs for half of every 60 ms.
  void steal_from(Computer& computer) {
    computer.pause_agent(!computer.station.paused);
    rig.timeline.after(30 * kMillisecond, [this, &computer] { steal_from(computer); });
  }

  Rig rig{make_fleet(kMachines, kMachines)};
  Load load{rig};
};

TEST_F(Repair, ASplitAndItsHealCostThePairsOnOneSideLittle) {
  change_cuts(&Rig::cut);
  EXPECT_LT(longest_wait(1500 * kMillisecond), 150 * kMillisecond);
  EXPECT_GT(load.total(&Metrics::segments_rerouted), 0);
  change_cuts(&Rig::mend);
  EXPECT_LT(longest_wait(2 * kSecond), 50 * kMillisecond);
}

TEST_F(Repair, NobodyNoticesAgentsThatAreAskedToStop) {
  const Time calm = longest_wait(500 * kMillisecond);
  for (std::size_t index = kHealthy; index < kMachines; ++index)
    rig.computers[index].ask_agent_to_stop();
  EXPECT_LT(longest_wait(500 * kMillisecond), 2 * calm);
  for (std::size_t index = kHealthy; index < kMachines; ++index)
    EXPECT_EQ(rig.computers[index].agent(), nullptr);
}

TEST_F(Repair, ALinkThatDiesInSilenceIsSteppedRound) {
  for (std::size_t index = 0; index < kHealthy; index += 3)
    rig.network.swallow(rig.computers[index].station.links.front());
  EXPECT_LT(longest_wait(kSecond), 150 * kMillisecond);
}

TEST_F(Repair, AMachineThatKeepsStallingStopsRelaying) {
  steal_from(rig.computers[31]);
  std::ignore = longest_wait(1500 * kMillisecond);
  const auto relayed = [&](std::size_t index) {
    return rig.computers[index].agent()->metrics().segments_relayed;
  };
  const std::pair before{relayed(31), relayed(32)};
  std::ignore = longest_wait(500 * kMillisecond);
  EXPECT_LT(relayed(31) - before.first, (relayed(32) - before.second) / 10);
}

TEST_F(Repair, AMachineThatKeepsStallingStillNoticesDeadLinks) {
  steal_from(rig.computers[31]);
  change_cuts(&Rig::cut);
  std::ignore = longest_wait(1500 * kMillisecond);
  const Load::Result result = load.run({{{31, 32}, {0, kHealthy}, 200, 1000}}, 500 * kMillisecond);
  EXPECT_LT(result.wait_at(100), 150 * kMillisecond);
  rig.run_for(6 * kSecond);
  for (const LinkId link : rig.computers[31].station.links) {
    const Station* peer = rig.network.peer_station(link);
    EXPECT_TRUE(peer == nullptr || peer->machine < kHealthy);
  }
}

// Workers talk only within their own half.
Time longest_wait_in_two_sites(const Fleet& fleet, Time far_round_trip) {
  Rig rig(fleet);
  for (Computer& from : rig.computers) {
    from.busy_cores = from.cores = 2;
    from.tuning.network.routes.far_round_trip = far_round_trip;
    for (const Computer& to : rig.computers) {
      if ((from.index() < 13) != (to.index() < 13))
        rig.network.path(from.station, to.station).delay = 25 * kMillisecond;
    }
  }
  EXPECT_TRUE(rig.boot());
  rig.run_for(4 * kSecond);
  return Load(rig)
      .run({{{0, 13}, {0, 13}, 200, 100}, {{13, 26}, {13, 26}, 200, 100}}, kSecond)
      .wait_at(100);
}

TEST(TwoSites, TrafficKeepsOffLinksThatAreMeasuredToBeFar) {
  EXPECT_LT(longest_wait_in_two_sites(make_fleet(26, 26), RouteTuning().far_round_trip),
            25 * kMillisecond);
}

// Machines 0 and 3 are joined by way of 1 and 2, so a step aside to machine 4 gains nothing.
TEST(Probation, EndsThoughANewLinkStaysSlowerThanTheOthers) {
  Rig rig(make_fleet(5, 5));
  auto& all = rig.computers;
  ASSERT_TRUE(rig.boot());
  for (const auto& [one, other] : {std::pair(0, 2), {0, 3}, {0, 4}, {3, 1}, {3, 4}})
    rig.cut(all[one], all[other]);
  rig.network.path(all[2].station, all[1].station).extra_delay = 40 * kMillisecond;
  const auto relayed_aside = [&](WorkerId from, WorkerId to, Time duration) {
    const std::uint64_t before = all[4].agent()->metrics().segments_relayed;
    for (Time run = 0; run < duration; run += 100 * kMillisecond) {
      EXPECT_TRUE(rig.send(from, to, {}));
      rig.run_for(100 * kMillisecond);
    }
    return all[4].agent()->metrics().segments_relayed - before;
  };
  relayed_aside(1, 2, 2 * kSecond);
  ASSERT_GT(relayed_aside(0, 3, kSecond), 8U);
  relayed_aside(0, 3, 2 * kSecond);
  EXPECT_EQ(relayed_aside(0, 3, kSecond), 0U);
}

// The middle machine is near both others, which are far from each other.
TEST(FarLinks, LeadRoundTheOnlyNearRelayWhenThatStalls) {
  Rig rig(make_fleet(3, 3));
  for (const std::size_t from : {0, 2}) {
    rig.network.path(rig.computers[from].station, rig.computers[2 - from].station).delay =
        10 * kMillisecond;
  }
  ASSERT_TRUE(rig.boot());
  rig.run_for(6 * kSecond);
  rig.require_delivery(0, 2);
  ASSERT_GT(rig.computers[1].agent()->metrics().segments_relayed, 0U);
  // Its links hold frames up and then deliver them, which puts off their being called down.
  for (const Time delay : {300 * kMillisecond, 30 * kMillisecond}) {
    for (const std::size_t end : {0, 2})
      rig.network.path(rig.computers[1].station, rig.computers[end].station).delay = delay;
    for (int count = 0; count < 2; ++count) {
      for (const WorkerId end : {0, 2}) rig.require_delivery(end, 1);
    }
  }
  rig.computers[1].pause_agent(true);
  rig.run_for(400 * kMillisecond);
  ASSERT_TRUE(rig.send(0, 2, {}));
  EXPECT_TRUE(rig.run_until([&] { return rig.receive(2).has_value(); }, 1500 * kMillisecond));
}

// Delay is made not to count, and so only shows which way the traffic went.
TEST(TwoSites, TrafficStaysInItsZone) {
  Fleet fleet = make_fleet(26, 26);
  EXPECT_GT(longest_wait_in_two_sites(fleet, kSecond), 50 * kMillisecond);
  for (MachineEntry& machine : fleet.machines) machine.zone = machine.id < 13 ? "east" : "west";
  EXPECT_LT(longest_wait_in_two_sites(fleet, kSecond), 25 * kMillisecond);
}

TEST(Zones, EachIsJoinedByItsOwnLinksHoweverIdsAreDealt) {
  for (const std::size_t machines : {17, 40, 125, 500}) {
    Fleet fleet = make_fleet(machines, 0);
    for (MachineEntry& machine : fleet.machines) machine.zone = std::to_string(machine.id % 3);
    std::vector<MachineId> reached{0};
    for (std::size_t next = 0; next < reached.size(); ++next) {
      const Topology topology(fleet, reached[next]);
      for (const MachineId other : topology.neighbours()) {
        if (other % 3 == 0 && std::ranges::count(reached, other) == 0) reached.push_back(other);
      }
    }
    EXPECT_EQ(reached.size(), (machines + 2) / 3);
  }
}

class DirectLinks : public testing::Test {
 protected:
  void SetUp() override {
    for (Computer& computer : rig.computers) computer.cores = 8;
    ASSERT_TRUE(rig.boot());
  }

  // Once routes have settled.
  std::uint64_t relayed_in_a_second() {
    const std::vector<Load::Flow> flows{{{0, 25}, {0, 25}, 200, 2000}};
    load.run(flows, 2 * kSecond);
    const std::uint64_t before = load.total(&Metrics::segments_relayed);
    load.run(flows, kSecond);
    return load.total(&Metrics::segments_relayed) - before;
  }

  Rig rig{make_fleet(25, 25)};
  Load load{rig};
};

TEST_F(DirectLinks, AreUsedWhileCoresAreSpareAndClosedWhenTheyAreNot) {
  EXPECT_EQ(relayed_in_a_second(), 0);
  for (Computer& computer : rig.computers) computer.busy_cores = 8;
  EXPECT_GT(relayed_in_a_second(), 10'000);
  const auto only_the_grid = [&] { return rig.computers[0].station.links.size() == 8; };
  EXPECT_TRUE(rig.run_until(only_the_grid, 15 * kSecond, 100 * kMillisecond));
}

TEST_F(DirectLinks, DoNotSwampASmallMachineAmongLargeOnes) {
  Computer& small = rig.computers[12];
  small.busy_cores = small.cores = 1;
  std::ignore = relayed_in_a_second();
  const std::uint64_t before = small.agent()->metrics().frames_received;
  load.run({{{0, 25}, {0, 25}, 200, 2000}, {{0, 25}, {12, 13}, 200, 1000}}, kSecond);
  EXPECT_LT(small.agent()->metrics().frames_received - before, 4000);
}

}  // namespace
}  // namespace hearsay::sim::repair_test
