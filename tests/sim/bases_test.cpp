// The fleet's bases, and the length of its intervals of events.
#include <gtest/gtest.h>

#include "protocol/common/machine_context.hpp"
#include "sim/world/agent_process.hpp"
#include "sim/world/load.hpp"

namespace hearsay::sim::bases_test {
namespace {

constexpr WorkerId kWorkers = 270;
constexpr std::size_t kMachines = 18;  // A square, so that some messages cross a relay.
constexpr Time kShortest = 100 * kMillisecond;

class Busy {
 public:
  explicit Busy(const BaseTuning& tuning = {}, std::optional<Duration> fixed = {})
      : rig(fleet_with(fixed)) {
    for (Computer& computer : rig.computers) {
      computer.tuning.bases = tuning;
      for (const Computer& to : rig.computers)
        rig.network.path(computer.station, to.station).delay = 4 * kMillisecond;
    }
    if (!rig.boot()) throw std::runtime_error("the fleet did not start");
    rig.run_for(2 * kSecond);
  }

  Load::Result run(Time duration) {
    return load.run({{{0, kWorkers}, {0, kWorkers}, 16, 200}}, duration, 2 * kMillisecond);
  }
  [[nodiscard]] std::set<Time> resolutions() const {
    std::set<Time> all;
    for (const Computer& computer : rig.computers)
      all.insert(computer.view()->header->event_resolution.load());
    return all;
  }
  // Of the messages of a further run.
  double exact_share(Time duration) {
    const auto exact = static_cast<double>(load.total(&Metrics::messages_exact));
    const auto all = static_cast<double>(load.total(&Metrics::messages_accepted));
    run(duration);
    return (static_cast<double>(load.total(&Metrics::messages_exact)) - exact) /
           (static_cast<double>(load.total(&Metrics::messages_accepted)) - all);
  }

  Rig rig;
  Load load{rig};

 private:
  static Fleet fleet_with(std::optional<Duration> resolution) {
    Fleet fleet = make_fleet(kMachines, kWorkers);
    fleet.settings = {.event_resolution = resolution, .max_message_bytes = 1 << 10};
    return fleet;
  }
};

constexpr BaseTuning kNoBudget{.budget_bytes_per_message = 0, .budget_bytes_per_second = 1};

// The first rows list every worker's start, which exceeds the budget for a moment.
TEST(Resolution, IsShortestWhileDifferencesFitTheirBudget) {
  Busy fleet;
  fleet.run(kSecond + BaseTuning{}.hold_down + kSecond / 2);
  for (int step = 0; step < 10; ++step) {
    fleet.run(200 * kMillisecond);
    EXPECT_EQ(fleet.resolutions(), std::set{kShortest});
  }
}

TEST(Resolution, GoesToItsLimitAtOnceFarOverTheBudgetAndComesBackByHalves) {
  Busy fleet(kNoBudget);
  EXPECT_EQ(fleet.resolutions(), std::set{kShortest});
  fleet.run(150 * kMillisecond);
  for (int step = 0; step < 50; ++step) {
    EXPECT_EQ(fleet.resolutions(), std::set{16 * kShortest});
    fleet.run(100 * kMillisecond);
  }

  const std::uint64_t before = fleet.rig.endpoint(7).knows(7).event;
  EXPECT_EQ(fleet.exact_share(48 * kShortest), 1);
  EXPECT_EQ(fleet.rig.endpoint(7).knows(7).event - before, 3U);
  std::set<Time> seen;
  for (int step = 0; step < 160; ++step) {
    fleet.rig.run_for(100 * kMillisecond);
    seen.merge(fleet.resolutions());
  }
  EXPECT_EQ(seen,
            (std::set{kShortest, 2 * kShortest, 4 * kShortest, 8 * kShortest, 16 * kShortest}));
  EXPECT_EQ(fleet.resolutions(), std::set{kShortest});
}

// As the first rows are.
TEST(Resolution, OnlyDoublesALittleOverTheBudget) {
  Busy fleet;
  std::set<Time> seen;
  for (int step = 0; step < 20; ++step) {
    fleet.run(100 * kMillisecond);
    seen.merge(fleet.resolutions());
  }
  EXPECT_EQ(seen, (std::set{kShortest, 2 * kShortest}));
}

// The first rows are far over this budget. In intervals of 400 ms the later ones about meet it.
TEST(Resolution, StaysLongerWhileMachinesAreShortOfCpu) {
  Busy fleet({.budget_bytes_per_message = 0, .budget_bytes_per_second = 20'000});
  const auto run = [&](Time duration, bool are_short) {
    for (Time left = duration; left > 0; left -= kSecond / 2) {
      for (std::size_t index = 0; index < 4; ++index) {
        Computer& computer = fleet.rig.computers[index];
        computer.busy_cores = are_short ? computer.cores : 0;
        if (!are_short) continue;
        computer.processor.withheld += 40 * kMillisecond * computer.cores;
        computer.pause_agent(true);
        fleet.rig.timeline.after(40 * kMillisecond, [&computer] { computer.pause_agent(false); });
      }
      fleet.load.run({{{0, kWorkers}, {0, kWorkers}, 16, 40}}, kSecond / 2, 4 * kMillisecond);
    }
  };
  run(10 * kSecond, true);
  EXPECT_GE(*fleet.resolutions().begin(), 8 * kShortest);
  run(10 * kSecond, false);
  EXPECT_EQ(fleet.resolutions(), std::set{4 * kShortest});
}

TEST(Resolution, BlocksOfIdsBeginTheirIntervalsInTurn) {
  Busy fleet({}, Duration(kSecond));
  fleet.run(kSecond);
  std::map<WorkerId, int> stepped_in;
  const std::array<WorkerId, 6> watched{0, 63, 64, 128, 192, 256};
  for (int step = 0; step < 20; ++step) {
    std::map<WorkerId, Stamp> before;
    for (const WorkerId id : watched) before[id] = fleet.rig.endpoint(id).knows(id);
    fleet.run(50 * kMillisecond);
    for (const WorkerId id : watched) {
      if (fleet.rig.endpoint(id).knows(id) != before[id]) stepped_in[id] = step;
    }
  }
  for (const WorkerId id : watched) {
    const WorkerId block = id / 64;
    EXPECT_NEAR((stepped_in.at(id) - stepped_in.at(0) + 21) % 20 - 1, 4 * block, 1) << id;
  }
}

TEST(Resolution, ThatTheFleetFileFixesNeverChanges) {
  Busy fleet(kNoBudget, Duration(kShortest));
  fleet.run(3 * kSecond);
  EXPECT_EQ(fleet.resolutions(), std::set{kShortest});
}

TEST(Bases, ArriveAheadOfEverySegmentThatNamesThem) {
  Busy fleet;
  EXPECT_EQ(fleet.run(2 * kSecond).failed, 0U);
  EXPECT_GE(fleet.load.total(&Metrics::bases_cut), 15U);
  EXPECT_EQ(fleet.load.total(&Metrics::bases_missed), 0U);
  EXPECT_EQ(fleet.load.total(&Metrics::messages_resent), 0U);
}

TEST(Bases, KeepEveryMessageExactWhereStreamsKeepNoRows) {
  Busy fleet({.most_stream_blocks = 0});
  EXPECT_EQ(fleet.run(2 * kSecond).failed, 0U);
  EXPECT_EQ(fleet.exact_share(kSecond), 1);
}

TEST(Bases, ARunWhoseBaseIsGoneIsSentAgain) {
  Busy fleet({.kept = 1});
  fleet.run(500 * kMillisecond);
  fleet.load.run({}, kSecond);
  // From here on only its cutter has a base.
  fleet.rig.lose_records(Record::base);
  const Load::Result busy = fleet.run(kSecond);
  const Load::Result rest = fleet.load.run({}, kSecond);
  EXPECT_EQ(busy.received + rest.received, busy.sent);
  EXPECT_EQ(busy.failed + rest.failed + busy.refused, 0U);
  EXPECT_GT(fleet.load.total(&Metrics::messages_resent), 0U);
  EXPECT_GT(fleet.load.total(&Metrics::bases_missed), 0U);
}

// The stall outlasts the four bases that writers count on, and bases pass the runs that wait.
TEST(Bases, SpareOnesServeRunsThatMeetAQueueUnawares) {
  Busy fleet({.kept = 4, .most_stream_blocks = 0}, Duration(kShortest));
  fleet.run(500 * kMillisecond);
  fleet.rig.computers[0].pause_agent(true);
  fleet.run(400 * kMillisecond);
  fleet.rig.computers[0].pause_agent(false);
  EXPECT_EQ(fleet.run(kSecond).failed, 0U);
  EXPECT_EQ(fleet.load.total(&Metrics::bases_missed), 0U);
}

// In a fleet this large, a base is cut in every other tick.
TEST(Bases, AreCutLessOftenWhileAMachineIsBehind) {
  constexpr WorkerId kMany = 1280;
  Fleet fleet = make_fleet(kMachines, kMany);
  fleet.settings = {.event_resolution = Duration(8 * kShortest),
                    .max_message_bytes = 1 << 10,
                    .agent_memory = 1 << 30};
  Rig rig(fleet);
  for (Computer& computer : rig.computers)
    computer.tuning.bases = {.kept = 8, .most_stream_blocks = 0};
  ASSERT_TRUE(rig.boot());
  Load load(rig);
  // The one that is behind hears of bases late, and cuts some that go nowhere.
  const auto cut = [&] {
    return load.total(&Metrics::bases_cut) - rig.computers[0].agent()->metrics().bases_cut;
  };
  const auto cut_in_a_second = [&] {
    const std::uint64_t before = cut();
    EXPECT_EQ(load.run({{{0, kMany}, {0, kMany}, 16, 40}}, kSecond, 5 * kMillisecond).failed, 0U);
    return cut() - before;
  };
  cut_in_a_second();
  const auto cut_in_three_seconds = [&] {
    return cut_in_a_second() + cut_in_a_second() + cut_in_a_second();
  };
  const std::uint64_t usual = cut_in_three_seconds();
  // Bases are then an eighth of the interval apart, less half a tick. A few have rivals.
  constexpr std::uint64_t kMostWhileBehind = 3 * kSecond / (kShortest - kTick / 2) * 9 / 8;
  for (const Computer& from : rig.computers)
    rig.network.path(from.station, rig.computers[0].station).extra_delay = 300 * kMillisecond;
  cut_in_a_second();
  EXPECT_LE(cut_in_three_seconds(), kMostWhileBehind);
  for (const Computer& from : rig.computers)
    rig.network.path(from.station, rig.computers[0].station).extra_delay = 0;
  cut_in_a_second();
  cut_in_a_second();
  EXPECT_GT(cut_in_three_seconds(), std::max(kMostWhileBehind, usual * 4 / 5));
}

// Everybody sends to worker 0, in a fleet that stands in for one too large for streams to keep
// rows.
class FallingBehind : public testing::Test {
 protected:
  FallingBehind() { fleet.run(500 * kMillisecond); }

  Load::Result run(Time duration) {
    return fleet.load.run(
        {{{1, kWorkers}, {1, kWorkers}, 16, 50}, {{1, kWorkers}, {0, 1}, 400, 10}}, duration,
        2 * kMillisecond);
  }
  [[nodiscard]] std::uint64_t knowledge_bytes() const {
    return fleet.load.total(&Metrics::difference_bytes) +
           fleet.load.total(&Metrics::machine_row_bytes);
  }

  Busy fleet{{.kept = 4, .most_stream_blocks = 0}, Duration(kShortest)};
  Computer& behind = fleet.rig.computers[0];
};

TEST_F(FallingBehind, RunsThatAreSentAgainShareTheirKnowledge) {
  behind.pause_agent(true);
  run(300 * kMillisecond);
  behind.kill_agent();
  ASSERT_TRUE(behind.start_agent());
  const std::uint64_t before = knowledge_bytes();
  EXPECT_EQ(fleet.load.run({}, kSecond).failed, 0U);
  const std::uint64_t resent = fleet.load.total(&Metrics::messages_resent);
  EXPECT_GT(resent, 500U);
  EXPECT_LT(knowledge_bytes() - before, 100 * resent);
}

// Bases last for about a third of the pause.
TEST_F(FallingBehind, OnlyRunsThatWereUnderWayMissTheirBases) {
  behind.pause_agent(true);
  const Load::Result paused = run(600 * kMillisecond);
  behind.pause_agent(false);
  EXPECT_EQ(run(kSecond).failed, 0U);
  EXPECT_LT(fleet.load.total(&Metrics::bases_missed), paused.sent - paused.received);
  EXPECT_GT(fleet.exact_share(200 * kMillisecond), 0.95);
}

}  // namespace
}  // namespace hearsay::sim::bases_test
