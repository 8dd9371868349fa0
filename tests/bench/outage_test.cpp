// The figures of a machine's failure, from made-up records.
#include <gtest/gtest.h>

#include "bench/load/roster.hpp"
#include "bench/results/report_file.hpp"
#include "bench/results/summary.hpp"
#include "sample.hpp"

namespace hearsay::bench {
namespace {

using namespace std::chrono_literals;
using enum Note::Kind;

class Outages : public testing::Test {
 protected:
  Outages() {
    report_.outages = {{Outage::Kind::outside, 4s, 7s}};
    report_.tenths.resize(report_.plan.tenths());
    for (Tally& tenth : report_.tenths) arrive(tenth, 2ms);
    for (Second& second : report_.timeline) arrive(second.healthy, 2ms);
  }

  static void arrive(Tally& tally, Duration wait) {
    ++tally.sent;
    ++tally.received;
    tally.waits.record(wait);
  }
  void note(Note::Kind kind, WorkerId who, RunTime time, Stamp stamp) {
    report_.notes.push_back({kind, who, roster_.stranded[0], time, stamp});
  }
  [[nodiscard]] Summary outage() const {
    return summarise(parse_report(format_report(report_)))["outages"][0];
  }

  Report report_ = empty_report(sample_plan(64, 4, {.failing = {1}, .queries = true}), 0);
  Roster roster_{report_.plan};
  WorkerId p_ = roster_.watched[0];
  WorkerId q_ = roster_.watched[1];
};

TEST_F(Outages, KeepTheFailingMachinesMessagesAndTheAftermathApart) {
  arrive(report_.timeline[4].faulted, 200ms);
  arrive(report_.timeline[9].faulted, 900ms);
  arrive(report_.timeline[8].healthy, 500ms);
  EXPECT_NEAR(outage()["own"]["p99_ms"], 200, 13);
  EXPECT_NEAR(outage()["healthy"]["p99_ms"], 2, 0.2);
  EXPECT_NEAR(outage()["healthy"]["worst_second_p99_ms"], 2, 0.2);
  EXPECT_NEAR(outage()["healthy"]["worst_second_after_p99_ms"], 500, 32);
}

TEST_F(Outages, AreOverWhenAllWaitsAreNormalAgain) {
  EXPECT_EQ(outage()["back_to_normal_s"], 0);
  arrive(report_.tenths[73], 500ms);
  EXPECT_EQ(outage()["back_to_normal_s"], 0.4);
  ++report_.tenths[80].sent;
  EXPECT_EQ(outage()["back_to_normal_s"], 1.1);
  arrive(report_.timeline[9].healthy, 50ms);
  EXPECT_EQ(outage()["back_to_normal_s"], 3);
  arrive(report_.timeline.back().healthy, 50ms);
  EXPECT_EQ(outage()["back_to_normal_s"], kInfiniteMs);
}

TEST_F(Outages, NeedTheLastReaderNamedAlsoAfterTheRestart) {
  note(read, p_, 3900ms, {1, 41});
  note(read, q_, 4010ms, {1, 42});
  note(reader_answer, p_, 3950ms, {1, 41});
  EXPECT_EQ(outage()["last_reader_share"], 0);
  note(reader_answer, q_, 4300ms, {1, 42});
  note(read, p_, 7500ms, {2, 1});
  note(reader_answer, p_, 7600ms, {2, 1});
  EXPECT_EQ(outage()["last_reader_share"], 1);
  EXPECT_EQ(outage()["last_reader_delay_max_ms"], 300);
  note(reader_answer, 0, 7600ms, {1, 0});
  EXPECT_EQ(outage()["last_reader_delay_max_ms"], kInfiniteMs);
}

TEST_F(Outages, NeedEveryStrandedWorkerFlagged) {
  EXPECT_EQ(outage()["flag_delay_max_ms"], kInfiniteMs);
  for (const WorkerId worker : roster_.stranded) {
    report_.notes.push_back({.kind = flagged, .subject = worker, .time = 5s});
  }
  EXPECT_EQ(outage()["flag_delay_max_ms"], 1000);
}

}  // namespace
}  // namespace hearsay::bench
