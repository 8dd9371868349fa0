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
  // The first such answer came at `time`, and the last was as of `as_of`.
  void blame(WorkerId worker, Cause cause, RunTime time, RunTime as_of, Incarnation named = 1) {
    report_.notes.push_back({blamed, 0, worker, time, {named}, static_cast<std::uint64_t>(cause)});
    report_.notes.back().set_as_of(as_of);
  }
  void note_span(Note::Kind kind, WorkerId subject, RunTime time, Duration span) {
    report_.notes.push_back({kind, 0, subject, time, {}, static_cast<std::uint64_t>(span.count())});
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

TEST_F(Scoring, TheFirstAnswerAboutARowIsSetApart) {
  for (int second = 1; second <= 5; ++second) note(cell_known, p_, q_, second * 1s, second * 10);
  note(cell_answer, p_, q_, 4s, 0);
  report_.notes.back().value = 1;
  note(cell_answer, p_, q_, 4500ms, 45);
  EXPECT_EQ(score().busy.stalest_first_row_ms, 3000);
  EXPECT_EQ(score().busy.stalest_row_ms, 500);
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
  EXPECT_EQ(score().unseen_faults, 1U);
  EXPECT_TRUE(std::isinf(score().flag_delay_max_ms));
  note(flagged, 0, killed_, 4050ms);
  EXPECT_EQ(score().unseen_faults, 0U);
  EXPECT_EQ(score().missed_flags, 0U);
  EXPECT_EQ(score().false_flags, 0U);
  EXPECT_EQ(score().flag_delay_max_ms, 1050);
}

TEST_F(Scoring, EveryReliableAnswerMustListAWorkerThatIsSurelySilent) {
  note_span(fault_began, killed_, 3s, 200ms);
  note_span(fault_ended, killed_, 5500ms, 300ms);
  note(flagged, 0, killed_, 4300ms);
  note_span(omitted, killed_, 4150ms, 0ms);
  note_span(omitted, killed_, 4250ms, 100ms);
  note_span(omitted, killed_, 5600ms, 200ms);
  EXPECT_EQ(score().missed_flags, 0U);
  note_span(omitted, killed_, 5s, 0ms);
  EXPECT_EQ(score().missed_flags, 1U);
}

TEST_F(Scoring, AWorkerMayBeListedAlreadyWhenItDies) {
  note(flagged, 0, killed_, 1s, Duration(2s).count());
  note(fault_began, 0, killed_, 3s);
  EXPECT_EQ(score().unseen_faults, 1U);
  note(flagged, 0, killed_, 2500ms, Duration(5s).count());
  EXPECT_EQ(score().unseen_faults, 0U);
}

TEST_F(Scoring, OtherFlagsAreFalse) {
  const WorkerId briefly_paused = victim(Fault::Kind::pause, false);
  note(fault_began, 0, briefly_paused, 3s);
  blame(briefly_paused, Cause::stalled, 3200ms, 3200ms);
  blame(p_, Cause::crashed, 3s, 3s);
  blame(killed_, Cause::crashed, 2s, 4s);
  note(fault_began, 0, killed_, 3s);
  EXPECT_EQ(score().false_flags, 3U);
}

TEST_F(Scoring, ACrashIsTrueOfTheVictimUntilItsSuccessorHasOpened) {
  note(fault_began, 0, killed_, 3s);
  note(fault_ended, 0, killed_, 3s);
  report_.notes.push_back({reopened, 0, killed_, 5s, {2}});
  blame(killed_, Cause::crashed, 4500ms, 4900ms);
  blame(killed_, Cause::crashed, 5400ms, 4900ms);
  EXPECT_EQ(score().false_flags, 0U);
  blame(killed_, Cause::crashed, 4s, 5100ms);
  blame(killed_, Cause::crashed, 4s, 4s, 2);
  blame(killed_, Cause::closed, 4s, 4s);
  EXPECT_EQ(score().false_flags, 3U);
}

TEST_F(Scoring, APausedWorkerIsOnlyStalledAndOnlyUntilItIsResumed) {
  const WorkerId paused = victim(Fault::Kind::pause, true);
  note(fault_began, 0, paused, 3s);
  note_span(fault_ended, paused, 5s, 100ms);
  blame(paused, Cause::stalled, 4s, 5100ms);
  EXPECT_EQ(score().false_flags, 0U);
  blame(paused, Cause::stalled, 4s, 5200ms);
  blame(paused, Cause::crashed, 4s, 4s);
  EXPECT_EQ(score().false_flags, 2U);
}

TEST_F(Scoring, AStallIsJudgedAsOfItsReport) {
  note_span(held_up, p_, 4s, 1500ms);
  blame(p_, Cause::stalled, 5500ms, 4s);
  EXPECT_EQ(score().false_flags, 0U);
  blame(p_, Cause::stalled, 4200ms, 4100ms);
  EXPECT_EQ(score().false_flags, 1U);
}

TEST_F(Scoring, AnUnheardMachineBlamesNoWorkerButIsCounted) {
  note(flagged, 0, p_, 3s);
  note(unheard, 0, p_, 3s);
  EXPECT_EQ(score().false_flags, 0U);
  EXPECT_EQ(score().unheard_flags, 1U);
}

TEST_F(Scoring, AnOutageExcusesBlameOnlyOnceItHasEndedWorkers) {
  report_.plan = sample_plan(64, 4, {.queries = true});
  report_.plan.failing = {3};
  report_.outages = {{Outage::Kind::freeze, 2s, 4s}, {Outage::Kind::kill, 6s, 8s}};
  const WorkerId stranded = Roster(report_.plan).stranded.at(0);
  blame(stranded, Cause::crashed, 8s, 8s);
  EXPECT_EQ(score().false_flags, 0U);
  blame(stranded, Cause::crashed, 1s, 1s);
  blame(stranded, Cause::stalled, 4s, 4s);
  EXPECT_EQ(score().false_flags, 2U);
}

TEST_F(Scoring, OnlyAStallIsTrueOfAWorkerThatItsHostDidNotRun) {
  note_span(held_up, p_, 4s, 1500ms);
  blame(p_, Cause::stalled, 3600ms, 3600ms);
  EXPECT_EQ(score().false_flags, 0U);
  blame(p_, Cause::crashed, 3600ms, 3600ms);
  blame(p_, Cause::stalled, 2s, 2s);
  blame(p_, Cause::stalled, 6s, 6s);
  EXPECT_EQ(score().false_flags, 3U);
}

}  // namespace
}  // namespace hearsay::bench
