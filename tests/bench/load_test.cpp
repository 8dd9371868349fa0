// The load is the one that the docs describe.
#include <gtest/gtest.h>

#include <csignal>
#include <list>
#include <set>

#include "bench/load/board.hpp"
#include "bench/load/failure.hpp"
#include "bench/load/traffic.hpp"
#include "sample.hpp"
#include "spawn/process.hpp"

namespace hearsay::bench {
namespace {

using namespace std::chrono_literals;

std::vector<Send> sends_of(const Plan& plan, WorkerId worker, RunTime until) {
  const Roster roster(plan);
  Traffic traffic(plan, roster, worker, 0s);
  std::vector<Send> sends;
  while (traffic.next_time() < until) sends.push_back(traffic.take());
  return sends;
}

TEST(Roster, WeighsOneInAHundredAt15OnSeparateMachinesAndNineAt3) {
  const Plan plan = sample_plan(4000, 500);
  const Roster roster(plan);
  std::set<MachineId> hot_machines;
  for (WorkerId worker = 0; worker < 4000; ++worker) {
    if (roster.weight[worker] == 15) hot_machines.insert(plan.machine_of[worker]);
  }
  EXPECT_EQ(std::ranges::count(roster.weight, 15), 40);
  EXPECT_EQ(hot_machines.size(), 40U);
  EXPECT_EQ(std::ranges::count(roster.weight, 3), 360);
  EXPECT_EQ(std::ranges::count(roster.weight, 1), 3600);
  EXPECT_EQ(std::ranges::count(Roster(sample_plan(8, 2)).weight, 15), 1);
}

TEST(Roster, KeepsVictimsWatchedWorkersAndFailingMachinesApart) {
  const Plan plan = sample_plan(128, 16, {.failing = {3, 15}, .queries = true});
  const Roster roster(plan);
  EXPECT_EQ(std::ranges::count(roster.faulted, true), 16 + roster.faults.size());
  for (const WorkerId worker : roster.watched) EXPECT_FALSE(roster.faulted[worker]);
  EXPECT_EQ(roster.asking_machine, 14);
}

TEST(Roster, ChurnsEvenlyAndSparesWorkersThatHaveAnotherPart) {
  const Plan plan = sample_plan(
      8000, 1000, {.seconds = 5, .windows = 12, .failing = {3}, .churn = 0.3, .queries = true});
  const Roster roster(plan);
  std::map<Fault::Kind, std::map<std::int64_t, int>> starts;
  for (const Fault& fault : roster.faults) {
    EXPECT_EQ(roster.fault_of(fault.victim), &fault);
    ++starts[fault.kind][fault.at / 1s];
  }
  for (const Fault::Kind kind : {Fault::Kind::routine_kill, Fault::Kind::close}) {
    EXPECT_EQ(starts[kind].size(), 60U);
    for (const auto& [second, count] : starts[kind]) EXPECT_NEAR(count, 12, 1) << second;
  }
  EXPECT_EQ(std::ranges::count(roster.faulted, true), 8 + roster.faults.size());
  for (const WorkerId worker : roster.watched) EXPECT_FALSE(roster.faulted[worker]);
}

TEST(Traffic, RisesToItsPeak) {
  const auto sends = sends_of(sample_plan(128, 16, {.peak = 1.4, .peak_from = 50}), 5, 100s);
  const auto calm =
      std::ranges::count_if(sends, [](const Send& send) { return send.intended < 50s; });
  EXPECT_NEAR(static_cast<double>(calm), 100'000, 1500);
  EXPECT_NEAR(static_cast<double>(std::ssize(sends) - calm), 140'000, 1500);
}

TEST(Traffic, IsPoissonWithTheReferenceSizes) {
  const auto sends = sends_of(sample_plan(128, 16), 5, 200s);
  const auto count = static_cast<double>(sends.size());
  EXPECT_NEAR(count, 400'000, 2000);
  double long_gaps = 0;
  std::map<std::uint32_t, int> sizes;
  for (std::size_t index = 1; index < sends.size(); ++index) {
    long_gaps += sends[index].intended - sends[index - 1].intended > 500us ? 1 : 0;
    ++sizes[sends[index].size];
    ASSERT_NE(sends[index].peer, 5);
  }
  EXPECT_NEAR(long_gaps / count, std::exp(-1), 0.005);
  EXPECT_NEAR(sizes.extract(200'000).mapped(), 40, 20);
  EXPECT_EQ(sizes.begin()->first, 32U);
  EXPECT_EQ(sizes.rbegin()->first, 440U);
}

TEST(Traffic, DrawsReceiversByWeight) {
  const Plan plan = sample_plan(100, 10);
  const Roster roster(plan);
  const auto self =
      static_cast<WorkerId>(std::ranges::find(roster.weight, 1) - roster.weight.begin());
  std::map<int, double> by_weight;
  const auto sends = sends_of(plan, self, 50s);
  for (const Send& send : sends) by_weight[roster.weight[send.peer]] += 1.0 / sends.size();
  EXPECT_NEAR(by_weight[15], 15.0 / 131, 0.005);
  EXPECT_NEAR(by_weight[3], 27.0 / 131, 0.005);
}

TEST(Traffic, KeepsToSixteenPeersOrAllThereAre) {
  for (const auto& [workers, expected] : {std::pair(128U, 16U), {4U, 3U}}) {
    std::set<WorkerId> peers;
    for (const Send& send : sends_of(sample_plan(workers, 2, {.pattern = Pattern::peers}), 0, 2s)) {
      peers.insert(send.peer);
    }
    EXPECT_EQ(peers.size(), expected);
  }
}

TEST(Traffic, BurstsKeepTheMeanRate) {
  const auto sends = sends_of(sample_plan(8, 2, {.burst = 10}), 0, 100s);
  EXPECT_NEAR(sends.size(), 200'000, 5000);
  EXPECT_EQ(sends[0].intended, sends[9].intended);
  EXPECT_NE(sends[9].intended, sends[10].intended);
}

TEST(Traffic, SendsItsShareToCollectorsOnSeparateMachines) {
  const Plan plan = sample_plan(400, 4, {.pattern = Pattern::uniform, .fan_in = 0.25});
  const Roster roster(plan);
  std::set<MachineId> machines;
  for (const WorkerId worker : roster.collectors) machines.insert(plan.machine_of[worker]);
  EXPECT_EQ(machines.size(), 4U);
  const auto sends = sends_of(plan, roster.lottery.front(), 50s);
  const auto collected = std::ranges::count_if(sends, [&](const Send& send) {
    return std::ranges::count(roster.collectors, send.peer) > 0;
  });
  EXPECT_NEAR(1.0 * collected / sends.size(), 0.25 + 0.75 * 4 / 399, 0.005);
}

TEST(Traffic, BurstsOnTheClockKeepTheMeanRate) {
  for (const double rate : {2000.0, 6.0}) {
    const auto sends = sends_of(sample_plan(8, 2, {.rate = rate, .clock_share = 0.25}), 3, 1000s);
    const auto on_clock =
        std::ranges::count_if(sends, [](const Send& send) { return send.intended % 100ms == 0s; });
    EXPECT_NEAR(sends.size(), rate * 1000, rate * 50);
    EXPECT_NEAR(on_clock, rate * 250, 1 + rate / 20);
    EXPECT_TRUE(std::ranges::is_sorted(sends, {}, &Send::intended));
  }
}

TEST(Traffic, LeavesQuietWorkersOut) {
  const Plan plan = sample_plan(8, 2, {.quiet_share = 0.5});
  const Roster roster(plan);
  EXPECT_EQ(std::ranges::count(roster.weight, 0), 4);
  for (WorkerId worker = 0; worker < 8; ++worker) {
    const auto sends = sends_of(plan, worker, 1s);
    EXPECT_EQ(sends.empty(), roster.weight[worker] == 0);
    for (const Send& send : sends) ASSERT_NE(roster.weight[send.peer], 0);
  }
}

TEST(Plan, RefusesWhatCannotBeRun) {
  EXPECT_THROW(validate(sample_plan(8, 2, {.payload = 8})), BadUsage);
  EXPECT_THROW(validate(sample_plan(8, 2, {.failing = {2}})), BadUsage);
  EXPECT_THROW(validate(sample_plan(8, 2, {.seconds = 2, .queries = true})), BadUsage);
  EXPECT_THROW(Roster(sample_plan(8, 2, {.quiet_share = 1})), BadUsage);
  EXPECT_THROW(validate(sample_plan(2, 2, {.chains = {2}})), BadUsage);
  EXPECT_THROW(validate(sample_plan(8, 2, {.payload = 16, .chains = {2}})), BadUsage);
  EXPECT_THROW(validate(sample_plan(8, 2, {.payload = 64, .threads = 2})), BadUsage);
  EXPECT_NO_THROW(validate(sample_plan(2, 2, {.test = Workload::stream, .payload = 0})));
}

TEST(Board, KeepsTheNotesOfEveryProcessEvenIfItIsKilled) {
  constexpr std::uint64_t kEach = 1000;
  const Board board(sample_plan(8, 2));
  const auto write = [&](WorkerId who) {
    for (std::uint64_t value = 0; value < kEach; ++value) board.write({.who = who, .value = value});
  };
  write(0);
  std::list<Process> writers;
  for (WorkerId who = 1; who < 4; ++who) {
    writers.emplace_back([&] {
      write(who);
      return raise(SIGKILL);
    });
  }
  write(4);
  for (Process& writer : writers) writer.wait();

  std::array<std::uint64_t, 5> counts{};
  for (const Note& note : board.notes()) ASSERT_EQ(note.value, counts.at(note.who)++);
  for (const std::uint64_t count : counts) EXPECT_EQ(count, kEach);
}

}  // namespace
}  // namespace hearsay::bench
