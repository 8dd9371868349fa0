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

  explicit Polled(std::size_t machines, Time threshold = kSecond)
      : rig(fleet_of(machines, threshold)), size(machines), threshold_(threshold) {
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
    std::cout << fmt::format("usable {:.2f}%, wrong {}, flagged after {:.3f} s\n", 100. * polls.usable / polls.all, polls.wrong, seconds(polls.flagged_after)); // TEMP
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

}  // namespace
}  // namespace hearsay::sim::evidence_test
