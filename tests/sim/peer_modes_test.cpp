// Each change of a peer's mode, and what a resuming session sends.
#include "protocol/sessions/peer_modes.hpp"

#include <gtest/gtest.h>

#include "sim/world/busy_fleet.hpp"

namespace hearsay::sim::peer_modes_test {
namespace {

class Modes : public testing::Test {
 protected:
  // Returns how often the machine began to resume.
  std::size_t run(Time duration, bool has_backlog = false) {
    std::size_t resumed = 0;
    for (const Time end = now + duration; now < end;) {
      const bool was_resuming = modes.mode(0) == PeerMode::resuming;
      modes.review(
          1, [&](MachineId) { return hops; }, now += kTick);
      resumed += !was_resuming && modes.mode(0) == PeerMode::resuming ? 1 : 0;
      if (has_backlog) modes.note_backlog(0, now);
    }
    return resumed;
  }

  TransportTuning tuning;
  PeerModes modes{tuning};
  Time now = 10 * kSecond;
  unsigned hops = 2;
};

TEST_F(Modes, AMachineWithNoRouteNeverCountsAsResuming) {
  hops = 0;
  EXPECT_EQ(run(kSecond), 0);
  EXPECT_EQ(modes.mode(0), PeerMode::unreachable);
  EXPECT_EQ(modes.resuming(), 0);
  EXPECT_EQ(modes.reachable_at(0, now), 0);
}

TEST_F(Modes, ASessionResumesUntilItsBacklogHasGone) {
  EXPECT_EQ(run(2 * kSecond, true), 1);
  EXPECT_EQ(modes.mode(0), PeerMode::resuming);
  EXPECT_EQ(modes.resuming(), 1);
  EXPECT_TRUE(modes.is_behind());
  EXPECT_EQ(run(600 * kMillisecond), 0);
  EXPECT_EQ(modes.mode(0), PeerMode::open);
  EXPECT_EQ(modes.resuming(), 0);
  EXPECT_FALSE(modes.is_behind());
}

TEST_F(Modes, ALoadThatNeverEndsIsNoBacklog) {
  EXPECT_EQ(run(tuning.longest_resumption + 2 * kTick, true), 1);
  EXPECT_EQ(modes.mode(0), PeerMode::open);
}

TEST_F(Modes, ABacklogThatOutlastsThePaceStillLagsButNotForEver) {
  run(2 * tuning.longest_resumption, true);
  EXPECT_TRUE(modes.lags(0));
  run(20 * kSecond, true);
  EXPECT_FALSE(modes.lags(0));
}

TEST_F(Modes, OnceItHasGoneNoLaterOneLags) {
  run(2 * tuning.longest_resumption, true);
  run(600 * kMillisecond);
  run(kSecond, true);
  EXPECT_EQ(modes.lagging(), 0);
}

TEST_F(Modes, ALostRouteOrANewAgentStartsItAgain) {
  run(kSecond);
  EXPECT_EQ(modes.reachable_at(0, now), now);
  const Time lost_at = now;
  hops = 0;
  run(kSecond);
  EXPECT_EQ(modes.mode(0), PeerMode::unreachable);
  EXPECT_LE(modes.reachable_at(0, now), lost_at);
  hops = 1;
  EXPECT_EQ(run(kTick), 1);
  // Word of a returning machine's new agent may come after its route.
  modes.note_restart(0);
  EXPECT_EQ(run(kTick), 1);
  EXPECT_EQ(modes.mode(0), PeerMode::resuming);
}

TEST_F(Modes, AHandOverIsNotPaced) {
  run(kSecond);
  hops = 0;
  run(100 * kMillisecond);
  modes.note_restart(0);
  hops = 2;
  EXPECT_EQ(run(kSecond, true), 0);
  EXPECT_EQ(modes.mode(0), PeerMode::open);
}

// Five come back, and a moment later ten more. Alone, the five would soon have had all of theirs.
TEST(Resuming, ThoseThatCameFirstShareThePaceWithTheRest) {
  constexpr WorkerId kMachines = 16;
  constexpr WorkerId kEarly = 5;
  Rig rig{make_fleet(kMachines, kMachines)};
  for (Computer& computer : rig.computers) computer.busy_cores = computer.cores;
  ASSERT_TRUE(rig.boot());
  rig.run_for(4 * kSecond);
  for (WorkerId id = 1; id < kMachines; ++id) rig.computers[id].kill_agent();
  rig.run_for(100 * kMillisecond);
  for (WorkerId id = 1; id < kMachines; ++id) {
    for (int count = 0; count < 200; ++count)
      ASSERT_TRUE(rig.send(0, id, std::vector<std::byte>(1000)));
  }
  for (WorkerId id = 1; id < kMachines; ++id) {
    ASSERT_TRUE(rig.computers[id].start_agent());
    if (id == kEarly) rig.run_for(50 * kMillisecond);
  }
  std::array<int, kMachines> received{};
  for (Time done = 0; done < 300 * kMillisecond; done += kMillisecond) {
    rig.run_for(kMillisecond);
    for (WorkerId id = 1; id < kMachines; ++id) {
      while (rig.receive(id)) ++received[id];
    }
  }
  EXPECT_LT(received[1], 2 * received.back());
}

TEST(Resuming, AQuickRestartIsNotPaced) {
  BusyFleet fleet({.machines = 20, .rate = 2000, .weight = 8, .faulty_percent = 0, .tuning = {}});
  fleet.run(kSecond);
  fleet.upgrade_batch();
  const BusyFleet::Result result = fleet.run(kSecond);
  EXPECT_EQ(result.failed + result.refused, 0);
  EXPECT_LT(result.wait_at(99), 50 * kMillisecond);
}

TEST(Resuming, ManyBacklogsArePacedAndStillArrive) {
  constexpr WorkerId kMachines = 8;
  Rig rig{make_fleet(kMachines, kMachines)};
  Computer& sender = rig.computers[0];
  for (Computer& computer : rig.computers) computer.busy_cores = computer.cores;
  ASSERT_TRUE(rig.boot());
  rig.run_for(2 * kSecond);
  for (WorkerId other = 1; other < kMachines; ++other) rig.cut(sender, rig.computers[other]);
  rig.run_for(kSecond);
  Load load(rig);
  const Load::Result backlog = load.run({{{0, 1}, {1, kMachines}, 1000, 3000}}, kSecond);
  ASSERT_EQ(backlog.refused, 0);
  for (WorkerId other = 1; other < kMachines; ++other) rig.mend(sender, rig.computers[other]);
  std::uint64_t received = 0;
  for (int step = 0; step < 30; ++step) {
    const Load::Result result = load.run({}, 100 * kMillisecond);
    EXPECT_EQ(result.failed, 0);
    EXPECT_LT(result.received, backlog.sent / 2);
    received += result.received;
  }
  EXPECT_EQ(received, backlog.sent);
}

}  // namespace
}  // namespace hearsay::sim::peer_modes_test
