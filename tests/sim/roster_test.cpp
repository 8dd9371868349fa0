// What an agent says of other machines' workers, across its own restarts and their reboots.
#include <gtest/gtest.h>

#include "sim/world/rig.hpp"

namespace hearsay::sim::roster_test {
namespace {

// The silence is noticed between two ticks, so as of the agent's last pulse the worker was alive.
bool return_is_reported(Time phase) {
  constexpr WorkerId kStalled = 1;
  constexpr WorkerId kBeside = 3;
  Rig rig(make_fleet(2, 4));
  EXPECT_TRUE(rig.boot());
  rig.workers[kBeside].reset();
  rig.run_for(2 * kSecond);
  rig.run_for(phase);
  Computer& here = rig.computers[0];
  const ViewReader queries(*here.view(), nullptr);
  std::uint64_t cursor = queries.changes_end();
  const auto sees = [&](Change::Kind kind) {
    while (const std::optional<Change> change = queries.next_change(cursor, here.now())) {
      if (change->worker == kStalled && change->kind == kind) return true;
    }
    return false;
  };

  std::unique_ptr<WorkerProcess> stalled = std::move(rig.workers[kStalled]);
  const auto overdue = [&] {
    return queries.presence(kStalled, here.now()).cause == Cause::stalled;
  };
  EXPECT_TRUE(rig.run_until(overdue, 2 * kSecond));
  // A start has its machine write a bulletin at once.
  WorkerProcess beside(rig.computers[1], kBeside);
  beside.try_open();
  EXPECT_TRUE(rig.run_until([&] { return sees(Change::Kind::went_silent); }, kSecond));
  here.kill_agent();
  rig.workers[kStalled] = std::move(stalled);
  rig.run_for(100 * kMillisecond);
  EXPECT_TRUE(here.start_agent());
  return rig.run_until([&] { return sees(Change::Kind::came_back); }, 2 * kSecond);
}

TEST(Roster, AWatchSeesAReturnThoughAnEarlierAgentSawTheSilence) {
  for (Time phase = 5 * kMillisecond; phase <= 25 * kMillisecond; phase += 5 * kMillisecond)
    EXPECT_TRUE(return_is_reported(phase)) << seconds(phase);
}

// How long a new agent's answers are not reliable, if another machine died so long before it began.
Time doubted_for(Time dead_for, Time away_for) {
  Rig rig(make_fleet(5, 1));
  EXPECT_TRUE(rig.boot());
  rig.run_for(2 * kSecond);
  rig.computers[4].power_off();
  rig.run_for(dead_for - away_for);
  Computer& here = rig.computers[0];
  here.kill_agent();
  rig.run_for(away_for);
  EXPECT_TRUE(here.start_agent());
  const Time began = here.now();
  const ViewReader queries(*here.view(), nullptr);
  const auto is_reliable_by_its_own_word = [&] {
    return queries.coverage(here.now()).reliable && here.view()->header->pulse.load().beat >= began;
  };
  EXPECT_TRUE(rig.run_until(is_reliable_by_its_own_word, 2 * kSecond));
  return here.now() - began;
}

TEST(Roster, ANewAgentWaitsForEveryMachineUntilItsNeighboursMissIt) {
  EXPECT_LT(doubted_for(3 * kSecond, 100 * kMillisecond), 250 * kMillisecond);
  EXPECT_LT(doubted_for(5 * kSecond, 2 * kSecond), 250 * kMillisecond);
  // They do so 475 ms after its last beat, which was at most 100 ms before its end.
  EXPECT_GE(doubted_for(200 * kMillisecond, 100 * kMillisecond), 175 * kMillisecond);
}

// With a witness away no record is founded, so each machine goes by its own file.
TEST(Roster, AWorkerThatItsMachinesFleetLacksHasNotStarted) {
  Rig rig(make_fleet(5, 3));
  Computer& here = rig.computers[0];
  here.install(make_fleet(5, 4));
  for (const std::size_t machine : {0, 1, 2, 3}) ASSERT_TRUE(rig.computers[machine].start_agent());
  rig.run_for(5 * kSecond);
  ASSERT_TRUE(here.view()->is_member(3));
  ASSERT_FALSE(rig.computers[3].view()->is_member(3));
  const ViewReader queries(*here.view(), nullptr);
  EXPECT_TRUE(queries.coverage(here.now()).reliable);
  EXPECT_EQ(queries.presence(3, here.now()).cause, Cause::never_started);
}

TEST(Roster, AWorkerThatItsMachineNoLongerListsAfterARebootDoesNotRun) {
  Fleet fleet = make_fleet(2, 4);
  Rig rig(fleet);
  ASSERT_TRUE(rig.boot());
  rig.run_for(kSecond);
  Computer& there = rig.computers[1];
  for (const WorkerId worker : {1, 3}) rig.workers[worker].reset();
  there.power_off();
  rig.computers[0].lacks_room_for_names = true;
  fleet.workers[1].retired = true;
  there.install(fleet);
  there.power_on();
  ASSERT_TRUE(there.start_agent());
  rig.run_for(5 * kSecond);
  EXPECT_EQ(rig.computers[0].view()->life(1).phase, Phase::lost);
  // No agent saw it end, and none vouches for it any more.
  EXPECT_EQ(rig.workers[0]->queries().presence(1, rig.computers[0].now()).cause,
            Cause::machine_unheard);

  // So a message to it never leaves, and has a sure outcome.
  ASSERT_TRUE(rig.send(0, 1, {}));
  Ledger& ledger = rig.endpoint(0).ledger();
  ASSERT_TRUE(rig.run_until([&] { return ledger.has_outcomes(); }, 6 * kSecond));
  EXPECT_EQ(ledger.outcomes().at(0).fate, Fate::not_delivered);
}

// A session with the new boot can work before any of its bulletins has come.
TEST(Roster, AMessageDoesNotLeaveForAWorkerOfABootThatIsKnownToBeOver) {
  Rig rig(make_fleet(2, 2));
  ASSERT_TRUE(rig.boot());
  rig.run_for(kSecond);
  Computer& there = rig.computers[1];
  rig.workers[1].reset();
  there.power_off();
  rig.lose_bulletins(there, rig.computers[0]);
  there.power_on();
  rig.workers[1] = std::make_unique<WorkerProcess>(there, 1);
  ASSERT_TRUE(rig.boot());
  rig.require_delivery(1, 0);
  const MessageId id = rig.send(0, 1, {}).value();
  rig.run_for(50 * kMillisecond);
  rig.network.tamper = nullptr;
  rig.run_for(kSecond);
  const Result<Message> message = rig.receive(1);
  ASSERT_TRUE(message);
  EXPECT_EQ(message->id, id);
}

}  // namespace
}  // namespace hearsay::sim::roster_test
