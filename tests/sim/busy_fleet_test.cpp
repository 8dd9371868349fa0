// What faults cost the healthy workers of a busy fleet that always has a few machines in trouble.
#include "sim/world/busy_fleet.hpp"

#include <gtest/gtest.h>

#include "protocol/common/topology.hpp"
#include "protocol/routing/relay.hpp"

namespace hearsay::sim::busy_fleet_test {
namespace {

class TroubledFleet : public testing::Test {
 protected:
  void expect_unharmed(int seconds) {
    for (int second = 0; second < seconds; ++second) {
      const BusyFleet::Result result = fleet.run(kSecond);
      EXPECT_EQ(result.failed + result.refused, 0) << "in second " << second;
      EXPECT_GT(result.received, result.sent * 9 / 10) << "in second " << second;
      EXPECT_LT(result.wait_at(99), 150 * kMillisecond) << "in second " << second;
      EXPECT_LT(result.wait_at(100), 500 * kMillisecond) << "in second " << second;
    }
  }
  void SetUp() override { expect_unharmed(2); }

  BusyFleet fleet{{.machines = 80,
                   .rate = 500,
                   .weight = 4,
                   .slowness = 150,
                   .stalling = 2,
                   .slow_tunnels = 2}};
};

TEST_F(TroubledFleet, AScatteredFifthIsCutOffAndComesBack) {
  fleet.change_cuts(1, 1);
  expect_unharmed(3);
  fleet.change_cuts(-1, -1);
  expect_unharmed(3);
}

TEST_F(TroubledFleet, AScatteredFifthCannotBeHeardForAWhile) {
  fleet.change_cuts(0, 1);
  expect_unharmed(3);
  fleet.change_cuts(0, -1);
  expect_unharmed(3);
}

TEST_F(TroubledFleet, AScatteredFifthLosesPowerAndComesBack) {
  fleet.cut_power();
  expect_unharmed(2);
  fleet.restore_power();
  expect_unharmed(4);
}

TEST(ZonedGrid, HasFewHolesAndNoMoreLinksThanItMust) {
  for (const std::size_t machines : {125, 500, 1000}) {
    Fleet fleet = make_fleet(machines, 0);
    const std::size_t in_one_zone = Topology(fleet, 0).nominal_links();
    for (MachineEntry& machine : fleet.machines) machine.zone = std::to_string(machine.id % 3);
    const std::size_t nominal = Topology(fleet, 0).nominal_links();
    EXPECT_LE(nominal, in_one_zone + 1);
    std::size_t links = 0;
    for (const MachineEntry& machine : fleet.machines)
      links += Topology(fleet, machine.id).neighbours().size();
    EXPECT_GT(links, machines * nominal * 95 / 100);
  }
}

TEST(GrowingGrid, NoMachineThatJoinsEndsALinkOfAnother) {
  for (const auto& [founders, zones] : {std::pair(125, 3), {125, 1}, {1, 3}, {1, 1}}) {
    Fleet fleet = make_fleet(500, 0);
    for (MachineEntry& machine : fleet.machines) {
      machine.zone = std::to_string(machine.id % zones);
      machine.joined = machine.id >= founders;
    }
    EXPECT_LE(Topology(fleet, 0).nominal_links(), 23U);
    while (fleet.machines.size() > 125) {
      const Topology after(fleet, 100);
      fleet.machines.pop_back();
      const Topology before(fleet, 100);
      ASSERT_TRUE(std::ranges::includes(after.neighbours(), before.neighbours()))
          << fleet.machines.size() << " machines in " << zones << " zones";
    }
  }
}

TEST(ZonedFleet, NoSegmentPassesAThirdZoneWhileMachinesFailAndReturn) {
  BusyFleet fleet({.machines = 81, .zones = 3, .rate = 200, .faulty_percent = 10});
  std::size_t crossings = 0;
  std::size_t astray = 0;
  fleet.rig.network.tamper = [&](const Station& writer, std::vector<std::byte>& records) {
    for (Bytes rest = records; !rest.empty(); rest = rest.subspan(record_size(rest))) {
      if (static_cast<Record>(rest[0]) != Record::segment) continue;
      const auto header = Reader(rest.subspan(kRecordHeaderBytes)).fixed<SegmentHeader>();
      if (fleet.faulty[header.destination] || writer.machine % 3 == header.source % 3) continue;
      ++(writer.machine % 3 == header.destination % 3 ? crossings : astray);
    }
  };
  fleet.cut_power();
  fleet.run(kSecond);
  fleet.restore_power();
  fleet.run(2 * kSecond);
  EXPECT_GT(crossings, 10'000U);
  EXPECT_EQ(astray, 0U);
}

}  // namespace
}  // namespace hearsay::sim::busy_fleet_test
