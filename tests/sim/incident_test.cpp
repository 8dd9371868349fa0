// `silent` stays usable through other machines' troubles, lists their workers in time, and blames
// none that runs.
#include <gtest/gtest.h>

#include "sim/world/agent_process.hpp"
#include "sim/world/rig.hpp"

namespace hearsay::sim::incident_test {
namespace {

constexpr std::size_t kMachines = 50;
constexpr std::size_t kAsker = kMachines - 1;
constexpr Time kPollEvery = 10 * kMillisecond;

using Machines = std::set<std::size_t>;

Machines every(std::size_t step, std::size_t end) {
  Machines some;
  for (std::size_t machine = 0; machine < end; machine += step) some.insert(machine);
  return some;
}

class Incident : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(rig.boot());
    rig.run_for(3 * kSecond);
  }

  [[nodiscard]] Silent ask() const {
    const Computer& asker = rig.computers[kAsker];
    return ViewReader(*asker.view(), nullptr).silent(Duration(kSecond), Silence::life, asker.now());
  }

  // Only workers of the `troubled` machines may be listed, and after a second all that are `lost`
  // must be. Each machine has the worker of the same id.
  void poll(Time duration, const Machines& troubled, const Machines& lost = {}) {
    const Time began = rig.timeline.now();
    const auto look = [&] {
      const Silent answer = ask();
      ++polls;
      usable += answer.coverage.*demanded ? 1 : 0;
      Machines listed;
      for (const Presence& entry : answer.workers) {
        listed.insert(entry.worker);
        EXPECT_TRUE(troubled.contains(entry.worker)) << entry.worker;
        EXPECT_TRUE(entry.cause == Cause::machine_unheard || !rig.workers[entry.worker]);
      }
      if (rig.timeline.now() - began > kSecond + kPollEvery) {
        EXPECT_TRUE(std::ranges::includes(listed, lost));
      }
      return HasFailure();
    };
    rig.run_until(look, duration, kPollEvery);
  }

  void change_cuts(const Machines& side, int outward, int inward) {
    for (const std::size_t inside : side) {
      for (const Computer& other : rig.computers) {
        if (side.contains(other.index())) continue;
        rig.network.path(rig.computers[inside].station, other.station).cuts += outward;
        rig.network.path(other.station, rig.computers[inside].station).cuts += inward;
      }
    }
  }

  void cut_and_heal(const Machines& side, int inward) {
    change_cuts(side, 1, inward);
    poll(4 * kSecond, side, side);
    change_cuts(side, -1, -inward);
    poll(4 * kSecond, side);
    EXPECT_TRUE(ask().workers.empty());
    EXPECT_EQ(usable, polls);
  }

  Rig rig{make_fleet(kMachines, kMachines)};
  bool Coverage::*demanded = &Coverage::reliable;
  std::size_t polls = 0;
  std::size_t usable = 0;
};

TEST_F(Incident, FourPercentLosePower) {
  const Machines dark{7, 24};
  for (const std::size_t machine : dark) {
    rig.workers[machine].reset();
    rig.computers[machine].power_off();
  }
  poll(4 * kSecond, dark, dark);
  EXPECT_EQ(usable, polls);
}

TEST_F(Incident, MostLosePower) {
  demanded = &Coverage::reliable_in_view;
  Machines dark;
  for (std::size_t machine = 0; machine < kMachines; ++machine) {
    if (machine % 5 >= 3) continue;
    dark.insert(machine);
    rig.workers[machine].reset();
    rig.computers[machine].power_off();
  }
  poll(4 * kSecond, dark, dark);
  EXPECT_EQ(usable, polls);
  EXPECT_FALSE(ask().coverage.reliable);
}

TEST_F(Incident, MostAreCutOff) {
  demanded = &Coverage::reliable_in_view;
  cut_and_heal(every(1, 3 * kMachines / 5), 1);
}

TEST_F(Incident, AThirdIsCutOff) { cut_and_heal(every(1, kMachines / 3), 1); }

TEST_F(Incident, AScatteredFifthIsCutOff) { cut_and_heal(every(5, kMachines), 1); }

TEST_F(Incident, AThirdCanHearButNotBeHeard) { cut_and_heal(every(1, kMachines / 3), 0); }

TEST_F(Incident, EveryAgentRestartsInTurn) {
  for (Computer& computer : rig.computers) {
    computer.ask_agent_to_stop();
    while (computer.agent() != nullptr) poll(kPollEvery, {});
    poll(100 * kMillisecond, {});
    ASSERT_TRUE(computer.start_agent());
    poll(900 * kMillisecond, {});
  }
  EXPECT_GE(100 * usable, 99 * polls);
}

TEST_F(Incident, AThirdIsStarved) {
  const Machines starved = every(3, kAsker);
  for (const std::size_t machine : starved) rig.computers[machine].processor.thousandths = 1;
  poll(6 * kSecond, starved);
  EXPECT_EQ(usable, polls);
}

// It finds out before any worker has been silent for long enough to be listed.
TEST_F(Incident, AnAskerThatIsCutOffAccusesNobody) {
  change_cuts({kAsker}, 1, 1);
  const auto accuses = [&] {
    const Silent answer = ask();
    return (answer.coverage.reliable || answer.coverage.reliable_in_view) &&
           !answer.workers.empty();
  };
  EXPECT_FALSE(rig.run_until(accuses, 3 * kSecond, kPollEvery));
}

TEST_F(Incident, AnAgentThatReturnsDoesNotWaitForMachinesThatAreGone) {
  rig.computers[7].kill_agent();
  rig.computers[kAsker].kill_agent();
  rig.run_for(2 * kSecond);
  ASSERT_TRUE(rig.computers[kAsker].start_agent());
  ASSERT_TRUE(rig.run_until([&] { return ask().coverage.reliable; }, 700 * kMillisecond));
  ASSERT_EQ(ask().workers.size(), 1U);
  EXPECT_EQ(ask().workers[0].worker, 7);
}

}  // namespace
}  // namespace hearsay::sim::incident_test
