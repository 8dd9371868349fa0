// A reliable answer lists no healthy machine, whoever asks and whatever ails the others. It stays
// usable while some are short of CPU, and lists a dead one in time.
// HEARSAY_MACHINES gives the troubled fleets another size.
#include <gtest/gtest.h>

#include <ranges>

#include "sim/world/agent_process.hpp"
#include "sim/world/rig.hpp"

namespace hearsay::sim::evidence_test {
namespace {

using Machines = std::set<std::size_t>;

constexpr Time kPollEvery = 10 * kMillisecond;

// Worker w is on machine w.
class Polled {
 public:
  struct Polls {
    std::size_t all = 0;
    std::size_t usable = 0;  // These two count only healthy askers.
    std::size_t wrong = 0;
    // When the last healthy asker first had a reliable answer that lists all of the dead.
    Time flagged_after = 0;
  };

  explicit Polled(std::size_t machines, Time threshold = kSecond, const AnswerTuning& tuning = {})
      : rig(fleet_of(machines, threshold)), size(machines), threshold_(threshold) {
    for (Computer& computer : rig.computers) computer.tuning.answers = tuning;
    EXPECT_TRUE(rig.boot(20 * kSecond));
    rig.run_for(3 * kSecond);
  }

  void hurt_one_in(std::size_t count) {
    while (hurt.size() < size / count) hurt.insert(rig.timeline.random.below(size));
  }
  // Again and again. In between it runs for as long, unless `runs` is given.
  void stall(std::size_t machine, Time least, Time most, Time runs = 0) {
    Computer& computer = rig.computers[machine];
    const Time span = rig.timeline.random.between(least, most);
    computer.pause_agent(true);
    rig.timeline.after(span, [&computer] { computer.pause_agent(false); });
    rig.timeline.after(span + (runs != 0 ? runs : span),
                       [=, this] { stall(machine, least, most, runs); });
  }
  void kill(std::size_t machine) {
    rig.workers[machine].reset();
    rig.computers[machine].power_off();
    dead.insert(machine);
  }
  void kill_a_few() {
    for (std::size_t machine = 1; machine < size; machine += 25) {
      if (!hurt.contains(machine)) kill(machine);
    }
  }
  void change_links(const Machines& side, void (Rig::*change)(const Computer&, const Computer&)) {
    for (const std::size_t inside : side) {
      for (const Computer& other : rig.computers) {
        if (!side.contains(other.index())) (rig.*change)(rig.computers[inside], other);
      }
    }
  }

  [[nodiscard]] Silent ask(std::size_t machine) const {
    const Computer& asker = rig.computers[machine];
    return ViewReader(*asker.view(), nullptr)
        .silent(Duration(threshold_), Silence::life, asker.now());
  }
  Polls poll(Time duration, Time stride = kPollEvery) {
    Polls polls;
    const Time began = rig.timeline.now();
    std::map<std::size_t, Time> flagged;
    const auto look = [&] {
      for (std::size_t machine = 0; machine < size; machine += 1 + size / 64) {
        if (dead.contains(machine)) continue;
        const Silent answer = ask(machine);
        std::size_t found = 0;
        for (const Presence& entry : answer.workers) {
          const bool is_dead = dead.contains(entry.worker);
          found += is_dead ? 1 : 0;
          polls.wrong += answer.coverage.reliable && !is_dead && !hurt.contains(entry.worker);
        }
        if (hurt.contains(machine)) continue;
        ++polls.all;
        polls.usable += answer.coverage.reliable ? 1 : 0;
        Time& after = flagged.try_emplace(machine, kEndOfTime).first->second;
        if (answer.coverage.reliable && found == dead.size())
          after = std::min(after, rig.timeline.now() - began);
      }
      return false;
    };
    rig.run_until(look, duration, stride);
    polls.flagged_after = std::ranges::max(flagged | std::views::values);
    return polls;
  }

  Rig rig;
  std::size_t size;
  Machines hurt;
  Machines dead;

 private:
  static Fleet fleet_of(std::size_t machines, Time threshold) {
    Fleet fleet = make_fleet(machines, machines);
    fleet.settings.silence_threshold = Duration(threshold);
    return fleet;
  }

  Time threshold_;
};

std::size_t troubled_size() {
  const char* given = std::getenv("HEARSAY_MACHINES");
  return given != nullptr ? std::stoul(given) : 50;
}

void expect_usable_and_prompt(Polled& fleet) {
  const Polled::Polls before = fleet.poll(8 * kSecond);
  fleet.kill_a_few();
  const Polled::Polls after = fleet.poll(2 * kSecond);
  EXPECT_EQ(before.wrong + after.wrong, 0U);
  EXPECT_GE(100 * (before.usable + after.usable), 99 * (before.all + after.all));
  EXPECT_LE(after.flagged_after, 1100 * kMillisecond);
}

TEST(OnEvidence, AnswersStayUsableWhileATenthLoseHalfOfTheirCpuInShortStalls) {
  Polled fleet(troubled_size());
  fleet.hurt_one_in(10);
  for (const std::size_t one : fleet.hurt) fleet.stall(one, 10 * kMillisecond, 300 * kMillisecond);
  expect_usable_and_prompt(fleet);
}

TEST(OnEvidence, AnswersStayUsableWhileATenthLoseHalfOfTheirCpuInLongStalls) {
  Polled fleet(troubled_size());
  fleet.hurt_one_in(10);
  for (const std::size_t one : fleet.hurt) fleet.stall(one, 300 * kMillisecond, 900 * kMillisecond);
  expect_usable_and_prompt(fleet);
}

TEST(OnEvidence, NoHealthyMachineIsListedWhileAThirdHardlyRuns) {
  Polled fleet(troubled_size());
  fleet.hurt_one_in(3);
  for (const std::size_t one : fleet.hurt)
    fleet.stall(one, 650 * kMillisecond, 1150 * kMillisecond, 10 * kMillisecond);
  const Polled::Polls before = fleet.poll(20 * kSecond);
  EXPECT_EQ(before.wrong, 0U);
  EXPECT_GE(100 * before.usable, 90 * before.all);
  fleet.kill_a_few();
  const Polled::Polls after = fleet.poll(3 * kSecond);
  EXPECT_EQ(after.wrong, 0U);
  EXPECT_LE(after.flagged_after, 1500 * kMillisecond);
}

// Its beats come by every link, and count for nothing without their roll.
TEST(OnEvidence, AnAskerThatLacksARollDoesNotListItsMachine) {
  Polled fleet(5);
  const Computer& asker = fleet.rig.computers[0];
  for (const std::size_t other : {1, 3, 4}) fleet.rig.cut(asker, fleet.rig.computers[other]);
  fleet.rig.run_for(3 * kSecond);
  // Machine 2 is its only way to the others. It goes on passing on all but machine 1's rolls.
  fleet.rig.network.tamper = [&](const Station& writer, std::vector<std::byte>& records) {
    if (&writer == &fleet.rig.computers[2].station) hide_bulletins_of(1, records);
  };
  const ViewReader reader(*asker.view(), nullptr);
  std::uint64_t cursor = reader.changes_end();
  EXPECT_EQ(fleet.poll(5 * kSecond).wrong, 0U);
  const Silent answer = fleet.ask(0);
  ASSERT_EQ(answer.workers.size(), 1U);
  EXPECT_EQ(answer.coverage.doubt, Doubt::awaited);
  EXPECT_EQ(reader.coverage(asker.now()).doubt, Doubt::awaited);
  EXPECT_FALSE(reader.next_change(cursor, asker.now()));
}

// It hears most machines again before it has the roll of the last, which is behind them.
TEST(OnEvidence, ALesserSideListsNobodyReliablyWhileACutHeals) {
  Polled fleet(5);
  Rig& rig = fleet.rig;
  fleet.hurt = {3, 4};
  fleet.change_links(fleet.hurt, &Rig::cut);
  EXPECT_EQ(fleet.poll(2 * kSecond).wrong, 0U);
  rig.network.tamper = [&](const Station& writer, std::vector<std::byte>& records) {
    if (&writer != &rig.computers[0].station) hide_bulletins_of(0, records);
  };
  for (const std::size_t one : fleet.hurt) rig.cut(rig.computers[one], rig.computers[0]);
  fleet.change_links(fleet.hurt, &Rig::mend);
  EXPECT_EQ(fleet.poll(3 * kSecond).wrong, 0U);
  EXPECT_EQ(fleet.ask(4).coverage.doubt, Doubt::awaited);
  const ViewReader reader(*rig.computers[4].view(), nullptr);
  EXPECT_EQ(reader.freshest(1, {}, rig.computers[4].now()).coverage.doubt, Doubt::awaited);
  rig.network.tamper = nullptr;
  rig.run_for(kSecond);
  EXPECT_TRUE(fleet.ask(4).coverage.reliable);
  EXPECT_TRUE(fleet.ask(4).workers.empty());
}

TEST(OnEvidence, ALesserSideNeverListsTheGreaterAtTheLeastThreshold) {
  Polled fleet(5, 500 * kMillisecond);
  fleet.hurt = {3, 4};
  fleet.change_links(fleet.hurt, &Rig::cut);
  EXPECT_EQ(fleet.poll(kSecond, kMillisecond).wrong, 0U);
  EXPECT_TRUE(fleet.ask(0).coverage.reliable);
  EXPECT_EQ(fleet.ask(0).workers.size(), 2U);
  EXPECT_EQ(fleet.ask(4).coverage.doubt, Doubt::minority);
}

TEST(OnEvidence, AMachinesShortPauseIsNotListedAtTheLeastThreshold) {
  // As in a large fleet, beats seldom come with exact ages.
  Polled fleet(9, 500 * kMillisecond, {.restated_per_second = 10});
  const Computer& asker = fleet.rig.computers[0];
  const ViewReader reader(*asker.view(), nullptr);
  std::uint64_t cursor = reader.changes_end();
  std::size_t wrong = 0;
  for (int round = 0; round < 10; ++round) {
    fleet.rig.computers[8].pause_agent(true);
    fleet.rig.idle_worker = 8;
    wrong += fleet.poll(300 * kMillisecond, 2 * kMillisecond).wrong;
    fleet.rig.computers[8].pause_agent(false);
    fleet.rig.idle_worker.reset();
    wrong += fleet.poll(410 * kMillisecond, 2 * kMillisecond).wrong;
  }
  EXPECT_EQ(wrong, 0U);
  EXPECT_FALSE(reader.next_change(cursor, asker.now()));
}

// Its way can hold a frame back for as long, with nothing lost.
TEST(OnEvidence, AFarMachineIsNotMissedWithinARoundTrip) {
  Polled fleet(3);
  Network& network = fleet.rig.network;
  const Station& far = fleet.rig.computers[2].station;
  for (const std::size_t near : {0, 1}) {
    network.path(far, fleet.rig.computers[near].station).delay = 600 * kMillisecond;
    network.path(fleet.rig.computers[near].station, far).delay = 600 * kMillisecond;
  }
  fleet.rig.run_for(30 * kSecond);
  for (const std::size_t near : {0, 1})
    network.path(far, fleet.rig.computers[near].station).held = true;
  std::size_t wrong = fleet.poll(1100 * kMillisecond).wrong;
  for (const std::size_t near : {0, 1}) network.release(far, fleet.rig.computers[near].station);
  wrong += fleet.poll(3 * kSecond).wrong;
  EXPECT_EQ(wrong, 0U);
}

TEST(OnEvidence, AnAskerIsNotTheOnlyJudgeWhileAnotherKeepsStalling) {
  Polled fleet(3);
  Rig& rig = fleet.rig;
  fleet.hurt = {2};
  fleet.stall(2, 210 * kMillisecond, 230 * kMillisecond, kSecond);
  rig.run_for(kSecond);
  // Machine 1's rolls reach the asker only behind a queue that grows, on a link that stays up.
  rig.network.tamper = [&](const Station& writer, std::vector<std::byte>& records) {
    if (&writer == &rig.computers[2].station) hide_bulletins_of(1, records);
  };
  std::size_t wrong = 0;
  for (int step = 0; step < 20; ++step) {
    rig.network.path(rig.computers[1].station, rig.computers[0].station).extra_delay +=
        150 * kMillisecond;
    wrong += fleet.poll(100 * kMillisecond).wrong;
  }
  EXPECT_EQ(wrong, 0U);
}

TEST(OnEvidence, AFleetThatKeepsStallingStillSeesALoss) {
  Polled fleet(5);
  fleet.kill(4);
  for (std::size_t machine = 0; machine < 4; ++machine)
    fleet.stall(machine, 210 * kMillisecond, 230 * kMillisecond, kSecond);
  EXPECT_LE(fleet.poll(3 * kSecond).flagged_after, 1500 * kMillisecond);
}

// They share a quota, so the worker does not get to run either.
TEST(OnEvidence, AnAgentThatHardlyRunsBlamesNoWorker) {
  Polled fleet(3);
  fleet.rig.idle_worker = 2;
  fleet.stall(2, 95 * kMillisecond, 100 * kMillisecond, 2 * kMillisecond);
  const auto is_blamed = [&] {
    const Silent answer = fleet.ask(0);
    return !answer.workers.empty() && answer.workers[0].cause == Cause::stalled;
  };
  EXPECT_FALSE(fleet.rig.run_until(is_blamed, 5 * kSecond, kPollEvery));
  const Silent answer = fleet.ask(0);
  EXPECT_TRUE(answer.coverage.reliable);
  EXPECT_EQ(answer.workers.size(), 1U);
}

}  // namespace
}  // namespace hearsay::sim::evidence_test
