// The table of where the time goes, from hosts' results that are made up.
#include "bench/results/time_table.hpp"

#include <gtest/gtest.h>

#include "bench/results/report_file.hpp"
#include "sample.hpp"

namespace hearsay::bench::time_table_test {
namespace {

using enum WaitStage;

constexpr MachineId kMachines = 20;

struct Trouble {
  WaitStage stage = wire;
  double stolen = 0;
  std::uint64_t messages = 1000;
};

// Messages spend 2 ms on the wire and 6 ms in slots, and are sent 1 ms late. On a machine that is
// in trouble, a fifth wait for so much longer.
Report report_of(const Plan& plan, MachineId machine, Time more, const Trouble& trouble) {
  Report report = empty_report(plan, machine);
  HostRecord& host = report.hosts[0];
  host.cores = 2;
  host.startup_s = 1 + machine;
  Usage& usage = host.windows[0];
  usage = {.seconds = 10, .agents = 3, .workers = 2, .busy = 6, .stolen = trouble.stolen};
  usage.agents_in_kernel = 1;
  usage.idle = 14 - trouble.stolen;
  for (std::uint64_t message = 0; message < trouble.messages; ++message) {
    ByStage<Time> stages{};
    stages[wire] = 2 * kMillisecond;
    stages[slot] = 6 * kMillisecond;
    if (message % 5 == 0) stages[trouble.stage] += more;
    usage.figures.waits[machine].note(stages, 1);
    report.split.note(stages.total() + kMillisecond, kMillisecond);
    report.receivers[0].windows[0].record(Duration(stages.total() + kMillisecond));
  }
  return parse_report(format_report(report));
}

Summary figures_with(const std::map<MachineId, std::pair<Time, Trouble>>& troubles) {
  const Plan plan = sample_plan(kMachines, kMachines, {.warmup = 0, .seconds = 10});
  Report all;
  for (MachineId machine = 0; machine < kMachines; ++machine) {
    const auto [more, trouble] =
        troubles.contains(machine) ? troubles.at(machine) : std::pair<Time, Trouble>();
    all.merge(report_of(plan, machine, more, trouble));
  }
  return time_figures(all);
}

TEST(TimeTable, SplitsTheTypicalWaitAndTheSlowest) {
  const Summary figures = figures_with({{7, {400 * kMillisecond, {arrivals, 8}}}});
  const Summary& typical = figures["stages_ms"]["typical"];
  EXPECT_NEAR(typical["slot"], 6, 0.1);
  EXPECT_NEAR(typical["sent_late"], 1, 0.1);
  EXPECT_EQ(typical["arrivals"], 0);
  EXPECT_EQ(typical["accounted_%"], 100);
  EXPECT_NEAR(figures["stages_ms"]["slowest_1%"]["arrivals"], 400, 1);

  EXPECT_EQ(figures["phases"]["half"]["ready_s"], 10);
  EXPECT_EQ(figures["phases"]["90%"]["ready_s"], 18);
  EXPECT_EQ(figures["phases"]["last"]["ready_s"], 20);
  EXPECT_EQ(figures["spent_ms"]["fastest_half"]["computing_agent"], 200);
  EXPECT_EQ(figures["spent_ms"]["fastest_half"]["stolen"], 0);
  EXPECT_EQ(figures["spent_ms"]["last_1%"]["stolen"], 800);
  EXPECT_NE(format_time_table(figures).find("m7: a p99 of 4"), std::string::npos);
}

TEST(TimeTable, SaysWhyTheLastWasLast) {
  const auto why = [](const Trouble& trouble) {
    return figures_with({{3, {kSecond, trouble}}})["last"][0]["why"];
  };
  EXPECT_EQ(why({arrivals, 8}), "its host took 40% of its CPU");
  EXPECT_EQ(why({queue, 0, 5000}), "it received 5.0 times the usual messages");
  EXPECT_EQ(why({relay_input}), "it waited for other machines or the network");
  EXPECT_EQ(why({arrivals}), "its agent was late");
  EXPECT_EQ(why({reader}), "its workers were late");
}

TEST(TimeTable, LeavesOutOfItsStagesAMachineThatIsFailedOnPurpose) {
  const Plan plan = sample_plan(3, 3, {.warmup = 0, .seconds = 10, .failing = {1}});
  Report report = report_of(plan, 0, 0, {});
  report.merge(report_of(plan, 1, kSecond, {reader}));
  const Summary figures = time_figures(report);
  EXPECT_EQ(figures["machines_in_stages"], 2);
  EXPECT_EQ(figures["stages_ms"]["slowest_1%"]["reader"], 0);
}

TEST(TimeTable, ShowsWhatTheTraceMissed) {
  const Plan plan = sample_plan(2, 2, {.warmup = 0, .seconds = 10});
  Report report = report_of(plan, 0, 0, {});
  for (WaitSplit::Band& band : report.split.by_rest) band.rest_ns += band.rest_ns / 9;
  EXPECT_EQ(time_figures(report)["stages_ms"]["typical"]["accounted_%"], 90);
}

TEST(Lateness, IsCarriedToWithinSixPercent) {
  for (Time late = kMicrosecond; late < 100 * kSecond; late += late / 7)
    EXPECT_NEAR(Lateness::of(Lateness::code_of(Duration(late))), late, 0.0625 * late);
}

}  // namespace
}  // namespace hearsay::bench::time_table_test
