// What random runs leave out or seldom meet in a grid. They demand success only where its own links
// join two machines, and so not of the last resort, a direct link.
#include <gtest/gtest.h>

#include "protocol/common/topology.hpp"
#include "sim/world/rig.hpp"

namespace hearsay::sim::grid_test {
namespace {

constexpr std::size_t kMachines = 36;
constexpr WorkerId kLonely = 7;
constexpr WorkerId kFar = 35;

class Grid : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_FALSE(topology.is_neighbour(kFar));
    ASSERT_TRUE(rig.boot());
    rig.run_for(2 * kSecond);
    ASSERT_EQ(lonely.links.size(), topology.neighbours().size());
  }

  void change_cuts(int step) {
    for (const MachineId machine : topology.neighbours()) {
      rig.network.path(lonely, rig.computers[machine].station).cuts += step;
      rig.network.path(rig.computers[machine].station, lonely).cuts += step;
    }
  }

  Fleet fleet = make_fleet(kMachines, kMachines);
  Topology topology{fleet, kLonely};
  Rig rig{fleet};
  Station& lonely = rig.computers[kLonely].station;
};

TEST_F(Grid, AMachineCutOffFromAllItsNeighboursStillTalks) {
  change_cuts(1);
  EXPECT_NO_THROW(rig.require_delivery(kLonely, kFar));
  EXPECT_NO_THROW(rig.require_delivery(topology.neighbours().front(), kLonely));
}

TEST_F(Grid, DirectLinksAreClosedOnceTheGridWorksAgain) {
  change_cuts(1);
  ASSERT_NO_THROW(rig.require_delivery(kLonely, kFar));
  change_cuts(-1);
  const auto only_the_grid = [&] {
    return std::ranges::all_of(lonely.links, [&](LinkId link) {
      const Station* peer = rig.network.peer_station(link);
      return peer != nullptr && topology.is_neighbour(peer->machine);
    });
  };
  EXPECT_TRUE(rig.run_until(only_the_grid, 15 * kSecond, 100 * kMillisecond));
  EXPECT_NO_THROW(rig.require_delivery(kLonely, kFar));
}

// Those on the diagonal share no link.
TEST_F(Grid, AScatteredMinorityFindsItselfWithinASecond) {
  rig.run_for(8 * kSecond);
  for (const Computer& a : rig.computers) {
    for (const Computer& b : rig.computers) {
      if (a.index() % 7 == 0 && b.index() % 7 != 0) rig.cut(a, b);
    }
  }
  for (WorkerId from = 0; from < kMachines; from += 7)
    ASSERT_TRUE(rig.send(from, (from + 7) % 42, {}));
  rig.run_for(kSecond);
  for (WorkerId to = 0; to < kMachines; to += 7) EXPECT_TRUE(rig.receive(to)) << to;
}

// Each cut comes just as the routes have found a way round the last, so they alone never catch up.
TEST_F(Grid, AWorkerIsHeardOverOneLongWayWhileTheOthersAreCutInTurn) {
  const std::vector<MachineId> kept{kLonely, 8, 14, 15, 21, 22, 28, 29, kFar};
  const auto is_kept = [&](std::size_t a, std::size_t b) {
    const std::array step{std::min(a, b), std::max(a, b)};
    return !std::ranges::search(kept, step).empty();
  };
  const auto unheard_too_long = [&] {
    // With a pause of 300 ms on top of this, the worker would be flagged.
    const Presence seen = rig.workers[kFar]->queries().presence(kLonely, rig.computers[kFar].now());
    return seen.silent_for > Duration(700 * kMillisecond);
  };
  for (int round = 0; round < 6; ++round) {
    const std::uint64_t sides = rig.timeline.random.next();
    for (const Computer& a : rig.computers) {
      for (const Computer& b : rig.computers) {
        if ((sides >> a.index() & 1) == (sides >> b.index() & 1)) continue;
        if (!is_kept(a.index(), b.index())) ++rig.network.path(a.station, b.station).cuts;
      }
    }
    ASSERT_FALSE(rig.run_until(unheard_too_long, 400 * kMillisecond)) << "in round " << round;
  }
}

// A link that has lately stalled is not down for seconds, and its relay has no way on except back.
TEST(Ring, ALinkThatStalledAndIsThenCutIsRoutedRoundAsSoonAsAnyOther) {
  constexpr std::size_t kSize = 9;
  Rig rig(make_fleet(kSize, kSize));
  ASSERT_TRUE(rig.boot());
  for (std::size_t one = 0; one < kSize; ++one) {
    for (std::size_t step = 2; step <= kSize / 2; ++step)
      rig.cut(rig.computers[one], rig.computers[(one + step) % kSize]);
  }
  rig.run_for(10 * kSecond);
  rig.cut(rig.computers[1], rig.computers[2]);
  rig.run_for(150 * kMillisecond);
  rig.mend(rig.computers[1], rig.computers[2]);
  rig.run_for(kSecond);
  rig.cut(rig.computers[1], rig.computers[2]);
  rig.run_for(600 * kMillisecond);
  ASSERT_TRUE(rig.send(0, 2, {}));
  EXPECT_TRUE(rig.run_until([&] { return rig.receive(2).has_value(); }, 100 * kMillisecond));
}

}  // namespace
}  // namespace hearsay::sim::grid_test
