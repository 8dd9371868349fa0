// An answer is right, or says that it is not reliable.
#include <gtest/gtest.h>

#include "sim/world/agent_process.hpp"
#include "sim/world/load.hpp"

namespace hearsay::sim::reliability_test {
namespace {

constexpr WorkerId kMachines = 20;
constexpr WorkerId kWorkers = 2 * kMachines;
// It has workers 19 and 39, which take no part.
constexpr std::size_t kAsker = kMachines - 1;

class Reliability : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(rig.boot());
    rig.run_for(3 * kSecond);
  }

  [[nodiscard]] ViewReader asker() const { return {*rig.computers[kAsker].view(), nullptr}; }
  [[nodiscard]] Time now() const { return rig.computers[kAsker].now(); }
  [[nodiscard]] Silent silent(Silence kind) const {
    return asker().silent(Duration(kSecond), kind, now());
  }
  static bool lists(const Silent& answer, WorkerId worker) {
    return std::ranges::count(answer.workers, worker, &Presence::worker) != 0;
  }

  static bool blames(const Silent& answer, WorkerId worker) {
    return std::ranges::any_of(answer.workers, [&](const Presence& entry) {
      return entry.worker == worker && entry.cause != Cause::machine_unheard;
    });
  }

  // Runs traffic among the first workers, and returns how many answers were reliable.
  std::size_t ask_under_load(std::int64_t rate, Time duration) {
    std::size_t reliable = 0;
    std::vector<Time> heard_at(kAsker);
    for (Time done = 0; done < duration; done += 20 * kMillisecond) {
      const Load::Result result =
          load.run({{{0, kAsker}, {0, kAsker}, 100, rate}}, 20 * kMillisecond);
      const Silent state = silent(Silence::state);
      const Silent life = silent(Silence::life);
      reliable += state.coverage.reliable ? 1 : 0;
      for (const Presence& entry : life.workers) {
        EXPECT_EQ(entry.cause, Cause::machine_unheard) << entry.worker << " at " << seconds(done);
        EXPECT_GT(entry.report_age.count(), 400 * kMillisecond)
            << entry.worker << " at " << seconds(done);
      }
      for (WorkerId worker = 0; worker < kAsker; ++worker) {
        if (result.received_from[worker] != 0) heard_at[worker] = done;
        const bool is_sending =
            heard_at[worker] != 0 && done - heard_at[worker] < 300 * kMillisecond;
        EXPECT_FALSE(done > kSecond && is_sending && blames(state, worker))
            << worker << " at " << seconds(done);
      }
    }
    return reliable;
  }

  Rig rig{make_fleet(kMachines, kWorkers)};
  Load load{rig};
};

TEST_F(Reliability, AnAskerThatIsNotListeningStopsBlamingOnAnOldReport) {
  auto paused = std::move(rig.workers[0]);
  ASSERT_TRUE(rig.run_until([&] { return blames(silent(Silence::life), 0); }, 2 * kSecond));
  rig.computers[kAsker].pause_agent(true);
  rig.workers[0] = std::move(paused);
  rig.run_for(kHeardWithin);
  const Silent answer = silent(Silence::life);
  ASSERT_EQ(answer.workers.size(), 1U);
  EXPECT_EQ(answer.workers[0].cause, Cause::machine_unheard);
  rig.computers[0].kill_agent();
  rig.computers[kAsker].pause_agent(false);
  EXPECT_FALSE(rig.run_until([&] { return blames(silent(Silence::life), 0); }, 2 * kSecond));
}

TEST_F(Reliability, StarvedAgentsAccuseNoWorkerThatIsSending) {
  ask_under_load(200, kSecond);
  EXPECT_EQ(ask_under_load(200, 2 * kSecond), 100U);
  for (std::size_t machine = 0; machine < kAsker; ++machine)
    rig.computers[machine].processor.thousandths = 3;
  ask_under_load(2000, 6 * kSecond);
  for (Computer& computer : rig.computers) computer.processor.thousandths = 0;
  ask_under_load(200, 5 * kSecond);
  EXPECT_EQ(ask_under_load(200, kSecond), 50U);
}

TEST_F(Reliability, AnAgentThatReturnsHasWhatItMissedBeforeItIsReliable) {
  rig.computers[kAsker].kill_agent();
  rig.run_for(3 * kSecond);
  rig.require_delivery(0, 1);
  rig.run_for(400 * kMillisecond);
  ASSERT_TRUE(rig.computers[kAsker].start_agent());
  ASSERT_TRUE(rig.run_until([&] { return silent(Silence::state).coverage.reliable; }, kSecond / 2));
  EXPECT_FALSE(lists(silent(Silence::state), 0));
}

TEST_F(Reliability, AnAgentThatReturnsDoesNotWaitForADistantMachineToBePrompt) {
  for (const Computer& other : rig.computers)
    rig.network.path(rig.computers[3].station, other.station).delay = 210 * kMillisecond;
  rig.run_for(10 * kSecond);
  rig.computers[kAsker].pause_agent(true);
  rig.run_for(2 * kSecond);
  rig.computers[kAsker].pause_agent(false);
  ASSERT_TRUE(rig.run_until([&] { return silent(Silence::life).coverage.reliable; }, kSecond));
  EXPECT_TRUE(silent(Silence::life).workers.empty());
}

// An agent that wakes hears the others before it claims what its workers learnt meanwhile.
TEST_F(Reliability, AnAgentsOwnClaimsAreAsOldAsWhatItHasYetToClaim) {
  rig.require_delivery(0, kAsker);
  rig.run_for(kSecond);
  rig.computers[kAsker].pause_agent(true);
  const Stamp later = rig.endpoint(0).tick(rig.computers[0].now());
  rig.endpoint(kAsker).learn(0, later);
  rig.run_for(2 * kSecond);
  rig.computers[kAsker].pause_agent(false);
  const auto is_claimed = [&] {
    const Freshest answer = asker().freshest(0, {}, now());
    if (answer.holders.empty()) return false;
    if (answer.holders[0].stamp == later) return true;
    EXPECT_GE(answer.holders[0].feed_age.count(), 2 * kSecond);
    return false;
  };
  EXPECT_TRUE(rig.run_until(is_claimed, kSecond, 20 * kMillisecond));
}

TEST_F(Reliability, ADeadMachineLeavesTheOthersReliable) {
  rig.computers[3].kill_agent();
  const auto is_unreliable = [&] { return !silent(Silence::state).coverage.reliable; };
  EXPECT_FALSE(rig.run_until(is_unreliable, 3 * kSecond));
  EXPECT_TRUE(lists(silent(Silence::life), 3));
}

// The table has room for four, and the others speak up only once they have seen the loss.
TEST_F(Reliability, FreshestDoesNotDenyAHolderWhileItsHeirIsSought) {
  rig.require_delivery(0, 1);
  for (WorkerId next = 2; next < 12; ++next) rig.require_delivery(1, next);
  rig.run_for(2 * kSecond);
  const Freshest before = asker().freshest(0, {}, now());
  for (const Holder& holder : before.holders) rig.workers[holder.worker].reset();
  const auto denies = [&] {
    const Freshest answer = asker().freshest(0, {}, now());
    return answer.coverage.reliable && answer.holders.empty();
  };
  EXPECT_FALSE(rig.run_until(denies, 2 * kSecond));
  EXPECT_TRUE(asker().freshest(0, {}, now()).coverage.reliable);
}

TEST_F(Reliability, AnAgeReachesBackBeforeTheAskersBoot) {
  rig.require_delivery(0, 1);
  rig.workers[0].reset();
  rig.run_for(8 * kSecond);
  Computer& computer = rig.computers[kAsker];
  rig.workers[kAsker].reset();
  rig.workers[kAsker + kMachines].reset();
  computer.power_off();
  computer.power_on();
  computer.clocks.origin += kSecond - computer.now();
  ASSERT_TRUE(computer.start_agent());
  const auto are_reliable = [&] {
    return silent(Silence::state).coverage.reliable &&
           asker().freshest(0, {}, now()).coverage.reliable;
  };
  ASSERT_TRUE(rig.run_until(are_reliable, 3 * kSecond));
  const Presence dead = asker().presence(0, now());
  for (const Duration age :
       {dead.silent_for, dead.unheard_for, asker().freshest(0, {}, now()).holders[0].age}) {
    EXPECT_GT(age.count(), 8 * kSecond);
    EXPECT_LT(age.count(), 10 * kSecond);
  }
}

// A new agent does not know which bulletins the last one had taken.
TEST(OldBulletins, OneFromBeforeAWorkersStartDoesNotPassForAReboot) {
  Rig rig(make_fleet(3, 3));
  Computer& home = rig.computers[0];
  Computer& relay = rig.computers[1];
  Computer& asker = rig.computers[2];
  rig.workers[0].reset();
  for (Computer& computer : rig.computers) ASSERT_TRUE(computer.start_agent());
  rig.run_for(3 * kSecond);
  const auto seen = [&] { return ViewReader(*asker.view(), nullptr).presence(0, asker.now()); };

  rig.cut(home, relay);
  rig.cut(relay, asker);
  rig.workers[0] = std::make_unique<WorkerProcess>(home, 0);
  ASSERT_TRUE(rig.run_until([&] { return rig.workers[0]->try_open(); }, kSecond));
  ASSERT_TRUE(rig.run_until([&] { return seen().cause == Cause::none; }, kSecond));
  rig.run_for(20 * kMillisecond);
  asker.kill_agent();
  rig.cut(home, asker);
  relay.pause_agent(true);
  rig.run_for(20 * kMillisecond);
  rig.mend(relay, asker);
  ASSERT_TRUE(asker.start_agent());
  relay.pause_agent(false);
  EXPECT_FALSE(rig.run_until([&] { return seen().cause == Cause::crashed; }, 3 * kSecond));
}

}  // namespace
}  // namespace hearsay::sim::reliability_test
