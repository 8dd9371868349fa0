// From counts to figures, across hosts and through files.
#include <gtest/gtest.h>

#include "bench/load/failure.hpp"
#include "bench/results/report_file.hpp"
#include "bench/results/summary.hpp"
#include "sample.hpp"

namespace hearsay::bench {
namespace {

using namespace std::chrono_literals;

TEST(Histogram, IsWithinABucketAtEveryScale) {
  for (Duration wait = 3us; wait < 100s; wait = wait * 11 / 10) {
    FineHistogram histogram;
    histogram.record(wait);
    const double ms = static_cast<double>(wait.count()) / 1e6;
    EXPECT_GE(histogram.quantile_ms(0.99), ms);
    EXPECT_LE(histogram.quantile_ms(0.99), ms * 1.032);
  }
}

TEST(Histogram, TakesNegativeAndHugeWaits) {
  FineHistogram histogram;
  histogram.record(-5ms);
  histogram.record(24h);
  EXPECT_LT(histogram.quantile_ms(0.5), 0.001);
  EXPECT_GT(histogram.quantile_ms(1), 100'000);
}

class Results : public testing::Test {
 protected:
  // Messages that the only worker of a machine received in a window.
  void arrive(MachineId machine, std::uint32_t window, int count, Duration wait) {
    Tally& tally = hosts_[machine].timeline[plan_.warmup + window].healthy;
    for (int done = 0; done < count; ++done) {
      ++tally.sent;
      ++tally.received;
      tally.waits.record(wait);
      hosts_[machine].receivers[0].windows[window].record(wait);
    }
  }

  [[nodiscard]] Summary merged() const {
    Report all;
    for (const Report& host : hosts_) all.merge(parse_report(format_report(host)));
    return summarise(all);
  }

  Plan plan_ = sample_plan(2, 2, {.warmup = 1, .seconds = 1, .windows = 2});
  std::vector<Report> hosts_{empty_report(plan_, 0), empty_report(plan_, 1)};
};

TEST_F(Results, MergeWaitsAndNameTheWorstReceiver) {
  arrive(0, 0, 10'000, 1ms);
  arrive(1, 1, 50, 30ms);
  const Summary summary = merged();
  EXPECT_TRUE(clean(summary));
  EXPECT_EQ(summary["received"], 10'050);
  EXPECT_NEAR(summary["p99_ms"], 1, 0.04);
  EXPECT_NEAR(summary["p999_ms"], 30, 1);
  EXPECT_NEAR(summary["worst_receiver_p99_ms"], 30, 1);
  EXPECT_EQ(summary["machine_p99_ms"]["worst_machine"], 1);
  EXPECT_NEAR(summary["windows"][1]["p99_ms"], 30, 1);
  EXPECT_NEAR(summary["timeline"]["p99_ms"][2], 30, 2);
}

TEST_F(Results, CountARefusalAsInfinitelyLate) {
  arrive(0, 0, 1000, 1ms);
  arrive(1, 0, 100, 1ms);
  hosts_[0].timeline[1].healthy.refused = 5;
  hosts_[0].losses.push_back({.receiver = 1, .window = 0, .count = 5});
  const Summary summary = merged();
  EXPECT_FALSE(clean(summary));
  EXPECT_LT(summary["p99_ms"], 2);
  EXPECT_EQ(summary["p999_ms"], kInfiniteMs);
  EXPECT_EQ(summary["worst_receiver_p99_ms"], kInfiniteMs);
}

TEST_F(Results, CountAMessageThatNeverArrivedAsInfinitelyLate) {
  arrive(0, 0, 100, 1ms);
  hosts_[1].timeline[1].healthy.sent = 2;
  EXPECT_EQ(merged()["p99_ms"], kInfiniteMs);
}

class SteadyResults : public Results {
 protected:
  // The second host loses a fifth of its CPU.
  SteadyResults() {
    for (Report& host : hosts_) host.hosts[0].cores = 1;
    hosts_[0].hosts[0].windows[0] = {.seconds = 1};
    hosts_[1].hosts[0].windows[0] = {.seconds = 1, .stolen = 0.2};
  }
  void lose(MachineId from, WorkerId to, std::uint64_t Tally::*how) {
    Tally& tally = hosts_[from].timeline[1].healthy;
    ++(tally.*how);
    tally.sent += how == &Tally::failed ? 1 : 0;
    hosts_[from].losses.push_back({.receiver = to, .count = 1, .from = from});
  }
};

TEST_F(SteadyResults, CountOnlyLossesBetweenSteadyHostsAsInfinitelyLate) {
  lose(0, 1, &Tally::refused);
  lose(1, 0, &Tally::failed);
  EXPECT_EQ(merged()["steady_machines"], 1);
  EXPECT_EQ(merged()["steady_max_ms"], 50);
  const std::vector<Report> before = hosts_;
  for (const auto how : {&Tally::refused, &Tally::failed}) {
    hosts_ = before;
    lose(0, 0, how);
    EXPECT_EQ(merged()["steady_max_ms"], kInfiniteMs);
  }
}

TEST_F(SteadyResults, CountAMessageThatVanishedAsInfinitelyLate) {
  lose(1, 0, &Tally::failed);
  ++hosts_[1].timeline[1].healthy.sent;
  EXPECT_EQ(merged()["steady_max_ms"], kInfiniteMs);
}

TEST_F(Results, KeepTheWarmUpsFailuresButNotItsMessages) {
  hosts_[0].timeline[0].healthy = {.sent = 9, .failed = 3, .received = 6};
  const Summary summary = merged();
  EXPECT_EQ(summary["sent"], 0);
  EXPECT_EQ(summary["failed"], 3);
  EXPECT_FALSE(clean(summary));
}

TEST_F(Results, PutALossInTheSecondOfItsSendAlone) {
  arrive(0, 1, 10, 1ms);
  hosts_[0].timeline[1].healthy.sent = 4;
  hosts_[0].timeline[2].healthy.failed = 4;
  const Summary timeline = merged()["timeline"];
  EXPECT_EQ(timeline["lost"], Summary({0, 4, 0}));
  EXPECT_EQ(timeline["failed"], Summary({0, 0, 4}));
  EXPECT_LT(timeline["p99_ms"][2], 2);
}

TEST_F(Results, DivideCpuAndBytesOverAllHosts) {
  arrive(0, 0, 1000, 1ms);
  for (Report& host : hosts_) {
    host.hosts[0].windows[0] = {.seconds = 1, .agents = 0.002, .workers = 0.003};
  }
  hosts_[0].hosts[0].windows[0].figures.counters = {{"knowledge_bytes", 900}, {"frames_sent", 50}};
  hosts_[1].hosts[0].windows[0].figures.counters = {{"message_hops", 3},
                                                    {"zone_exit_bytes", 700},
                                                    {"zone_exit_messages", 2},
                                                    {"zone_exit_payload_bytes", 400}};
  const Summary summary = merged();
  EXPECT_EQ(summary["cpu_us_per_message"], 10);
  EXPECT_EQ(summary["agent_cpu_us_per_message"], 4);
  EXPECT_EQ(summary["knowledge_bytes_per_hop"], 300);
  EXPECT_EQ(summary["frames_per_machine_s"], 25);
  EXPECT_EQ(summary["zone_exit_overhead_bytes"], 150);
}

TEST_F(Results, CallBooksThatDisagreeAViolation) {
  hosts_[0].books.delivered = 17;
  EXPECT_EQ(merged()["violations"], 1);
  hosts_[1].books.received = 17;
  EXPECT_EQ(merged()["violations"], 0);
}

TEST_F(Results, SayWhichMachinesAreMissing) {
  hosts_.pop_back();
  EXPECT_EQ(merged()["machines_missing"], Summary({1}));
  EXPECT_FALSE(clean(merged()));
  hosts_[0].plan.failing = {1};
  EXPECT_TRUE(clean(merged()));
}

TEST_F(Results, RefuseToMergeOtherRunsOrAMachineTwice) {
  EXPECT_THROW(hosts_[0].merge(hosts_[0]), Failure);
  hosts_[1].run = 1;
  EXPECT_THROW(hosts_[0].merge(hosts_[1]), Failure);
  hosts_[1].run = 0;
  hosts_[1].plan.rate = 5;
  EXPECT_THROW(hosts_[0].merge(hosts_[1]), Failure);
}

TEST_F(Results, RefuseFilesThatAreNotReports) {
  const std::string text = format_report(hosts_[0]);
  EXPECT_NO_THROW(parse_report("\xEF\xBB\xBF" + text + "\r\n"));
  EXPECT_THROW(parse_report(text.substr(0, text.size() / 2)), Failure);
  EXPECT_THROW(parse_report("{}"), Failure);
  hosts_[0].receivers[0].worker = 2;
  EXPECT_THROW(parse_report(format_report(hosts_[0])), Failure);
}

}  // namespace
}  // namespace hearsay::bench
