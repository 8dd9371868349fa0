// A fleet that grows or shrinks past a limit of its grid's shape.
#include <gtest/gtest.h>

#include "protocol/common/topology.hpp"
#include "sim/changing_fixture.hpp"
#include "sim/world/agent_process.hpp"
#include "sim/world/busy_fleet.hpp"

namespace hearsay::sim::reshaping_test {
namespace {

Machines linked_to(Rig& rig, std::size_t machine) {
  Machines peers;
  for (const LinkId link : rig.computers[machine].station.links) {
    if (const Station* peer = rig.network.peer_station(link)) peers.insert(peer->machine);
  }
  return peers;
}

class FullMesh : public SavedAmong<16> {
 protected:
  // Long enough for any old link to be closed.
  std::size_t links_with(const Fleet& file) {
    give(file, {0});
    start_added(file);
    rig.run_for(25 * kSecond);
    return linked_to(rig, 0).size();
  }
};

TEST_F(FullMesh, KeepsItsShapeThroughAPassingExcessOrLack) {
  EXPECT_EQ(links_with(with_machines(first_file(), 20)), 19U);
  rig.computers[0].kill_agent();
  ASSERT_TRUE(rig.computers[0].start_agent());
  rig.run_for(500 * kMillisecond);
  EXPECT_EQ(rig.computers[0].agent()->metrics().links_opened, 19U);

  const Fleet grown = with_machines(first_file(), 21);
  EXPECT_EQ(links_with(grown), 8U);
  const Fleet shrunk = with_retirements(grown, {14, 15, 16, 17, 18, 19, 20}, 0);
  give(shrunk, {0});
  rig.run_for(5 * kSecond);
  power_off({14, 15, 16, 17, 18, 19, 20});
  EXPECT_LT(links_with(shrunk), 8U);
  give(with_retirements(shrunk, {13}, 0), {0});
  rig.run_for(5 * kSecond);
  power_off({13});
  rig.run_for(10 * kSecond);
  EXPECT_EQ(linked_to(rig, 0).size(), 12U);
}

// An agent of the release before goes by the number of machines alone.
TEST(MeshAtLevel7, BecomesAGridWithItsSeventeenthMachine) {
  Rig rig(make_fleet(16, 1));
  for (Computer& computer : rig.computers) computer.tuning.record.levels.founding = kFirstLevel;
  ASSERT_TRUE(rig.boot());
  rig.run_for(2 * kSecond);
  const Fleet file = with_machines(rig.computers[0].fleet, 17);
  rig.computers[0].install(file);
  ASSERT_TRUE(rig.add_computer(16, file).start_agent());
  rig.run_for(25 * kSecond);
  EXPECT_EQ(linked_to(rig, 0).size(), Topology(file, 0).neighbours().size());
}

// With these machines the square becomes a cube.
class GrowingSquare : public testing::Test {
 protected:
  static constexpr std::size_t kOld = 36;
  static constexpr std::size_t kAdded = 10;

  static BusyFleet::Options options() {
    BusyFleet::Options options{.machines = kOld, .rate = 200, .faulty_percent = 0};
    options.tuning.network.shape.largest_square = kOld;
    options.tuning.network.routes.direct_segments = 1e9;
    return options;
  }
  std::uint64_t total(std::uint64_t Metrics::*metric) {
    std::uint64_t sum = 0;
    for (std::size_t machine = 0; machine < kOld; ++machine)
      sum += fleet.rig.computers[machine].agent()->metrics().*metric;
    return sum;
  }
  void expect_cube() {
    for (const Computer& computer : fleet.rig.computers) {
      const Topology cube(computer.agent()->fleet(), computer.machine(),
                          computer.tuning.network.shape);
      ASSERT_EQ(cube.dimensions(), 3U);
      EXPECT_EQ(linked_to(fleet.rig, computer.index()),
                Machines(cube.neighbours().begin(), cube.neighbours().end()));
    }
  }

  BusyFleet fleet{options()};
};

TEST_F(GrowingSquare, MakesItsLinksOneByOneAndLosesNoSegment) {
  fleet.run(kSecond);
  const Time calm = fleet.run(kSecond).wait_at(99);
  const Machines in_square = linked_to(fleet.rig, 0);
  fleet.add_machines(kAdded);
  fleet.run(2 * kSecond);
  const std::uint64_t resent = total(&Metrics::segments_resent);
  for (int window = 0; window < 4; ++window) {
    std::vector<Time> waits;
    for (int second = 0; second < 5; ++second) {
      const std::uint64_t opened = total(&Metrics::links_opened);
      const BusyFleet::Result result = fleet.run(kSecond);
      EXPECT_LT(total(&Metrics::links_opened) - opened, 3 * kOld);
      EXPECT_EQ(result.failed + result.refused + result.unreliable_polls, 0U);
      waits.insert(waits.end(), result.waits.begin(), result.waits.end());
    }
    EXPECT_TRUE(window != 0 || std::ranges::includes(linked_to(fleet.rig, 0), in_square));
    std::ranges::sort(waits);
    EXPECT_LT(waits[waits.size() * 99 / 100], 2 * calm) << "in window " << window;
  }
  EXPECT_EQ(total(&Metrics::segments_resent), resent);
  expect_cube();
}

// They know only the new layout, while the others still use the old one.
TEST_F(GrowingSquare, AgentsThatRestartMeanwhileAreInReachAtOnce) {
  fleet.add_machines(kAdded);
  fleet.run(2 * kSecond);
  for (int batch = 0; batch < 10; ++batch) {
    fleet.upgrade_batch();
    const BusyFleet::Result result = fleet.run(kSecond);
    EXPECT_EQ(result.failed + result.refused, 0U);
    EXPECT_LT(result.wait_at(100), 300 * kMillisecond) << "in batch " << batch;
  }
  fleet.run(10 * kSecond);
  expect_cube();
}

}  // namespace
}  // namespace hearsay::sim::reshaping_test
