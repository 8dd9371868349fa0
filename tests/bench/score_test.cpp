// Each judgement of the queries' answers can go either way.
#include "bench/results/score.hpp"

#include <gtest/gtest.h>

#include <hearsay/answers.hpp>

#include "bench/load/roster.hpp"
#include "sample.hpp"

namespace hearsay::bench {
namespace {

using namespace std::chrono_literals;
using enum Note::Kind;

class Scoring : public testing::Test {
 protected:
  void note(Note::Kind kind, WorkerId who, WorkerId subject, RunTime time,
            std::uint64_t event = 0) {
    report_.notes.push_back({kind, who, subject, time, {1, event}});
  }
  [[nodiscard]] Score score() const { return score_answers(report_); }
  [[nodiscard]] WorkerId victim(Fault::Kind kind, bool outlasts_silence) const {
    return std::ranges::find_if(roster_.faults,
                                [&](const Fault& fault) {
                                  return fault.kind == kind &&
                                         (fault.lasts > 1s) == outlasts_silence;
                                })
        ->victim;
  }

  Report report_ = empty_report(sample_plan(64, 1, {.queries = true}), 0);
  Roster roster_{report_.plan};
  WorkerId p_ = roster_.watched[0];
  WorkerId q_ = roster_.watched[1];
  WorkerId killed_ = victim(Fault::Kind::kill, true);
};

TEST_F(Scoring, FreshestLagsFromTheFirstHigherStamp) {
  note(stamp_sent, q_, 0, 1000ms, 5);
  note(stamp_sent, q_, 0, 1100ms, 6);
  note(stamp_sent, q_, 0, 1200ms, 7);
  note(freshest_answer, p_, q_, 1150ms, 6);
  EXPECT_LT(score().busy.freshest_lags.quantile_ms(1), 0.001);
  note(freshest_answer, p_, q_, 1250ms, 5);
  EXPECT_NEAR(score().busy.freshest_lags.quantile_ms(1), 150, 5);
}

TEST_F(Scoring, ARowIsStaleSinceItsOwnerLastKnewNoMore) {
  for (int second = 1; second <= 5; ++second) note(cell_known, p_, q_, second * 1s, second * 10);
  note(cell_answer, p_, q_, 4500ms, 25);
  EXPECT_EQ(score().busy.stalest_row_ms, 2500);
  EXPECT_EQ(score().overstated, 0U);
}

TEST_F(Scoring, AnAnswerAboveTheNextRecordOverstates) {
  note(cell_known, p_, q_, 2s, 10);
  note(cell_answer, p_, q_, 1s, 11);
  note(stamp_sent, q_, 0, 0s, 5);
  note(cell_known, q_, q_, 2s, 10);
  note(freshest_answer, p_, q_, 1s, 11);
  EXPECT_EQ(score().overstated, 2U);
}

TEST_F(Scoring, TheLastReaderMustBeNamedWithinASecond) {
  note(read, p_, killed_, 2990ms, 41);
  note(read, q_, killed_, 2980ms, 42);
  note(fault_began, 0, killed_, 3s);
  note(reader_answer, p_, killed_, 3100ms, 41);
  EXPECT_EQ(score().kills.named, 0U);
  EXPECT_TRUE(std::isinf(score().kills.delay_max_ms));
  note(reader_answer, q_, killed_, 4200ms, 42);
  EXPECT_EQ(score().kills.named, 0U);
  note(reader_answer, q_, killed_, 3300ms, 42);
  EXPECT_EQ(score().kills.named, 1U);
  EXPECT_EQ(score().kills.delay_max_ms, 300);
}

TEST_F(Scoring, ADeadWorkerMustBeFlagged) {
  note(fault_began, 0, killed_, 3s);
  EXPECT_EQ(score().missed_flags, 1U);
  note(flagged, 0, killed_, 4050ms);
  EXPECT_EQ(score().missed_flags, 0U);
  EXPECT_EQ(score().false_flags, 0U);
  EXPECT_EQ(score().flag_delay_max_ms, 1050);
}

TEST_F(Scoring, OtherFlagsAreFalse) {
  const WorkerId briefly_paused = victim(Fault::Kind::pause, false);
  note(fault_began, 0, briefly_paused, 3s);
  note(blamed, 0, briefly_paused, 3200ms);
  note(blamed, 0, p_, 3s);
  note(blamed, 0, killed_, 2s);
  note(fault_began, 0, killed_, 3s);
  EXPECT_EQ(score().false_flags, 3U);
}

TEST_F(Scoring, AStallIsJudgedAsOfTheQuestion) {
  const auto blame = [&](RunTime noted, Duration since_asked) {
    report_.notes.push_back({.kind = blamed,
                             .subject = p_,
                             .time = noted,
                             .stamp = {0, static_cast<std::uint64_t>(since_asked.count())},
                             .value = static_cast<std::uint64_t>(Cause::stalled)});
  };
  report_.notes.push_back({held_up, 0, p_, 4s, {}, 1'500'000'000});
  blame(5500ms, 700ms);
  EXPECT_EQ(score().false_flags, 0U);
  blame(5500ms, 400ms);
  EXPECT_EQ(score().false_flags, 1U);
}

TEST_F(Scoring, AnUnheardMachineBlamesNoWorkerButIsCounted) {
  note(flagged, 0, p_, 3s);
  note(unheard, 0, p_, 3s);
  EXPECT_EQ(score().false_flags, 0U);
  EXPECT_EQ(score().unheard_flags, 1U);
}

TEST_F(Scoring, OnlyAStallIsTrueOfAWorkerThatItsHostDidNotRun) {
  const auto blame = [&](Cause cause, RunTime time) {
    report_.notes.push_back({blamed, 0, p_, time, {}, static_cast<std::uint64_t>(cause)});
  };
  report_.notes.push_back({held_up, 0, p_, 4s, {}, 1'500'000'000});
  blame(Cause::stalled, 3600ms);
  EXPECT_EQ(score().false_flags, 0U);
  blame(Cause::crashed, 3600ms);
  blame(Cause::stalled, 2s);
  blame(Cause::stalled, 6s);
  EXPECT_EQ(score().false_flags, 3U);
}

}  // namespace
}  // namespace hearsay::bench
