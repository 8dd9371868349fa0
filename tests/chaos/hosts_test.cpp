// `hearsay-chaos host` on machines whose clocks differ and drift.
#include <gtest/gtest.h>

#include <algorithm>
#include <csignal>

#include "check/digest.hpp"
#include "check/verdict.hpp"
#include "spawn/process.hpp"
#include "support/temp_fleet.hpp"

namespace hearsay::chaos {
namespace {

using namespace std::chrono_literals;

struct Skew {
  std::int64_t offset;
  std::int64_t drift;  // Parts in a million.
};
constexpr std::array kSkews{Skew{150'000, 200}, Skew{-900'000, -250}, Skew{700'000, 0}};

// The machines form a chain, so the last measures its clock through the second.
class SkewedHosts : public testing::Test {
 protected:
  void start(MachineId machine) {
    const auto [offset, drift] = kSkews.at(machine);
    const std::string name = fleet_.fleet().machine(machine)->name;
    hosts_.erase(machine);
    hosts_.try_emplace(machine,
                       std::vector<std::string>{sibling_program("hearsay-chaos"),
                                                "host",
                                                "--fleet",
                                                fleet_.file(),
                                                "--machine",
                                                name,
                                                "--record",
                                                fleet_.folder() / name,
                                                "--out",
                                                out(),
                                                "--until",
                                                std::to_string(since_ + 7),
                                                "--linger",
                                                "0",
                                                "--rate",
                                                "200",
                                                "--quiet-share",
                                                "0",
                                                "--clock-children",
                                                "1"},
                       ProcessOptions{.log = fleet_.folder() / "hosts.log",
                                      .environment = {"LD_PRELOAD=" SKEWED_CLOCK_LIBRARY,
                                                      fmt::format("SKEWED_CLOCK={} {} {}", offset,
                                                                  drift, since_)}});
  }

  [[nodiscard]] Micros clock_of(Word machine, Micros time) const {
    const auto [offset, drift] = kSkews.at(machine);
    return time + offset + static_cast<std::int64_t>(time - since_ * kSecond) * drift / 1'000'000;
  }

  [[nodiscard]] std::filesystem::path out() const { return fleet_.folder() / "out"; }

  void expect_true_bounds(const Clocks& clocks) const {
    for (Micros time = since_ * kSecond; time < (since_ + 8) * kSecond; time += kSecond / 10) {
      for (Word from = 0; from < kSkews.size(); ++from) {
        const Word to = (from + 1) % kSkews.size();
        const Span bounds = clocks.convert(clock_of(from, time), from, to);
        EXPECT_LE(bounds.from, clock_of(to, time)) << from << " at " << time;
        EXPECT_GE(bounds.to, clock_of(to, time)) << from << " at " << time;
      }
    }
  }

  // Tells worker 2 of the event after one that worker 1 read as its own, 50 ms before that reading.
  void plant_early_claim(std::vector<Life>& lives) const {
    const History history(lives, {});
    const auto own =
        std::ranges::equal_range(history.lives_of(1).back()->knows, Word{1}, {}, &Knows::subject);
    ASSERT_GT(own.size(), 2U);
    const Knows reading = own[own.size() / 2];
    const Micros time = reading.asked - 50 * kMillisecond + kSkews[2].offset - kSkews[1].offset;
    lives[history.lives_of(2).back() - lives.data()].claimed.push_back(
        {time, Query::unattributed, 1, {reading.stamp.incarnation, reading.stamp.event + 1}});
  }

  test::TempFleet fleet_{{.machines = kSkews.size(), .workers = kSkews.size()}};
  Micros since_ = wall_now() / kSecond;
  std::map<MachineId, Process> hosts_;
};

TEST_F(SkewedHosts, MeasureTheirClocksThroughAPauseAndAPowerLoss) {
  for (const MachineEntry& machine : fleet_.fleet().machines) start(machine.id);
  std::this_thread::sleep_for(1500ms);
  hosts_.at(0).signal(SIGSTOP);
  std::this_thread::sleep_for(700ms);
  start(1);
  std::this_thread::sleep_for(700ms);
  hosts_.at(0).signal(SIGCONT);
  for (auto& [machine, host] : hosts_) ASSERT_EQ(host.wait(), 0);

  std::vector<Life> lives = load_lives({out()}, {});
  expect_true_bounds(Clocks(lives, 0));
  const Findings honest = judge(lives, {});
  EXPECT_TRUE(honest.violated().empty()) << report(lives, honest);

  std::vector<Life> unmeasured = lives;
  for (Life& life : unmeasured) life.offsets.clear();
  EXPECT_FALSE(judge(unmeasured, {.skew = 100 * kMillisecond}).violated().empty());

  plant_early_claim(lives);
  EXPECT_EQ(judge(lives, {}).violated(), std::vector{Rule::event_was_reached});
}

}  // namespace
}  // namespace hearsay::chaos
