// After a boot, a restart or an arrival, what a machine does not know is not taken for "never".
#include "sim/joining_fixture.hpp"

namespace hearsay::sim::recalls_test {
namespace {

using namespace std::chrono_literals;

class Recalling : public AskingAboutJoiners {
 protected:
  using AskingAboutJoiners::AskingAboutJoiners;

  // At no moment does a machine list it on the word of its own agent.
  void expect_never_blamed(WorkerId column, std::size_t machine, Time span) {
    EXPECT_FALSE(rig.run_until(
        [&] {
          return rig.computers[machine].view() &&
                 listed_unheard(machine, column, 60 * kSecond).value_or(Cause::machine_unheard) !=
                     Cause::machine_unheard;
        },
        span));
  }
  void restart_agent(std::size_t machine) {
    rig.computers[machine].kill_agent();
    ASSERT_TRUE(rig.computers[machine].start_agent());
    rig.run_for(2 * kSecond);
  }
};

TEST_F(Recalling, ABootedMachineDoesNotCallItsWorkerUnheardBeforeItHasAsked) {
  pass_on(kSubject, {1});
  cut_power(0);
  restore_power(0);
  expect_never_blamed(kSubject, 0, 3 * kSecond);
  EXPECT_EQ(listed_unheard(0, kSubject, 60 * kSecond), std::nullopt);
  EXPECT_EQ(listed_unheard(0, 5, 60 * kSecond), Cause::never_started);
}

TEST_F(Recalling, AMachineThatAsksAgainWhenMostAreBackDoesNotCallItselfUnheard) {
  for (const std::size_t machine : {0, 2, 3, 4}) cut_power(machine);
  restore_power(0);
  rig.run_for(6 * kSecond);
  for (const std::size_t machine : {2, 3, 4}) restore_power(machine);
  EXPECT_FALSE(rig.run_until(
      [&] { return listed_unheard(0, kSubject, kSecond) == Cause::machine_unheard; }, 3 * kSecond));
}

TEST_F(Recalling, ANewHomeAsksWhenItsWorkerWasLastHeard) {
  const WorkerId moved = join("q", 3);
  pass_on(moved, {1});
  crash(moved);
  for (const WorkerId lost : {3, 8, 13, 18, 4, 9, 14, 19}) crash(lost);
  for (const std::size_t machine : {3, 4}) rig.computers[machine].power_off();
  rig.run_for(3 * kSecond);
  restore_power(4);
  rig.run_for(8 * kSecond);
  join("q", 4, Form::Wish::take_over);
  expect_never_blamed(moved, 4, 2 * kSecond);
  EXPECT_EQ(listed_unheard(4, moved, 60 * kSecond), std::nullopt);
  EXPECT_EQ(listed_unheard(4, moved, 5 * kSecond), Cause::none);
}

TEST_F(Recalling, AnEventDoesNotGrowYoungerWhenAMessageThatWaitedLeavesWithIt) {
  const WorkerId late = enrol("late", 3);
  ASSERT_TRUE(rig.send(kSubject, late, {}));
  rig.run_for(100 * kMillisecond);
  const Stamp stamp = rig.endpoint(kSubject).knows(kSubject);
  rig.endpoint(1).learn(kSubject, stamp);
  rig.run_for(3 * kSecond);
  open(late, 3);
  const Freshest answer = keep_asking(2, kSubject, kSecond);
  ASSERT_EQ(answer.holders.size(), 2U);
  for (const Holder& holder : answer.holders) {
    EXPECT_GE(holder.age, 4s);
    EXPECT_LT(holder.age, 4500ms);
  }
}

class RecallingAmongMany : public Recalling {
 protected:
  RecallingAmongMany() : Recalling(true, make_fleet(kMachines, 40)) {}
};

TEST_F(RecallingAmongMany, AMachineThatBootsAfterTheLastReadersDeathGetsReliableAnswers) {
  Ids others;
  for (WorkerId id = 1; id < 40; ++id) {
    if (id % kMachines < 3) others.push_back(id);
  }
  for (const WorkerId to : std::span(others).first(13)) rig.require_delivery(kSubject, to);
  pass_on(kSubject, {3});
  cut_power(3);
  rig.run_for(3 * kSecond);
  for (const WorkerId to : std::span(others).subspan(13)) rig.require_delivery(others[12], to);
  rig.run_for(2 * kSecond);
  cut_power(4);
  restore_power(4);
  rig.run_for(3 * kSecond);
  const Freshest answer = keep_asking(4, kSubject, 2 * kSecond);
  EXPECT_TRUE(answer.coverage.reliable) << name(answer.coverage.doubt);
  EXPECT_EQ(answer.readers[0].worker, others[12]);
  EXPECT_EQ(answer.lost_reader.worker, 3U);
}

TEST_F(RecallingAmongMany, AHolderThatAnExactQuestionFoundPausedIsNamedOnceItIsBack) {
  const auto spread = [&](WorkerId first) {
    rig.require_delivery(kSubject, first);
    for (WorkerId to = first + 1; to < first + 12; ++to) rig.require_delivery(first, to);
    keep_asking(3, kSubject, kSecond);
  };
  spread(2);
  spread(14);
  rig.endpoint(kSubject).tick(now_on(0));
  pass_on(kSubject, {1});
  rig.idle_worker = 1;
  keep_asking(0, kSubject, 2 * kSecond);
  rig.computers[3].asked_rows.insert(kAskedToCanvass + kSubject);
  keep_asking(3, kSubject, kSecond);
  rig.idle_worker.reset();
  const Freshest answer = keep_asking(3, kSubject, 3 * kSecond);
  EXPECT_TRUE(answer.coverage.reliable);
  EXPECT_EQ(answer.holders[0].worker, 1U);
}

TEST_F(RecallingAmongMany, AnAskerDoesNotPushOutTheOnlyOtherOutsideHolder) {
  for (const WorkerId to : {2, 5, 10, 15, 20, 25, 30, 35, 1, 6, 11, 16, 21, 26, 31, 36}) {
    rig.require_delivery(kSubject, to);
    keep_asking(0, kSubject, 200 * kMillisecond);
  }
  keep_asking(3, kSubject, kSecond);
  ask_as(3);
  keep_asking(3, kSubject, 3 * kSecond);
  EXPECT_EQ(ids_of(ask_as(3).holders), (Ids{36, 31, 26, 2}));
}

TEST_F(Recalling, OverlappingExactQuestionsWaitForEveryMachineInReach) {
  for (const Computer& other : rig.computers)
    rig.network.path(other.station, rig.computers[4].station).delay = 240 * kMillisecond;
  pass_on(kSubject, {1});
  rig.run_for(5 * kSecond);
  const Time asked_at = now_on(4);
  std::optional<ExactFreshest> exact;
  ASSERT_TRUE(rig.run_until(
      [&] {
        rig.computers[4].asked_rows.insert(kAskedToCanvass + kSubject);
        exact = reader(4).freshest_exact(kSubject, {}, asked_at, false, now_on(4));
        return exact.has_value();
      },
      kSecond));
  EXPECT_TRUE(exact->unanswered.empty());
}

TEST_F(Recalling, ABootedMachineLearnsOfAnIncarnationThatNobodyHeardFrom) {
  pass_on(kSubject, {2});
  restart(kSubject);
  crash(kSubject);
  rig.run_for(2 * kSecond);
  cut_power(0);
  restore_power(0);
  rig.run_for(3 * kSecond);
  const Freshest answer = keep_asking(0, kSubject, 2 * kSecond, {.previous_incarnation = true});
  EXPECT_TRUE(answer.coverage.reliable);
  EXPECT_EQ(ids_of(answer.holders), Ids{2});
}

TEST_F(Recalling, SubscribersLearnThatAHoldersIncarnationHasNoPlace) {
  pass_on(kSubject, {1});
  close(1);
  for (int life = 0; life < 3; ++life) {
    restart(kSubject);
    pass_on(kSubject, {2});
    rig.run_for(3 * kSecond + life * kSecond);
  }
  close(2);
  rig.run_for(3 * kSecond);
  start(1);
  EXPECT_EQ(keep_asking(4, kSubject, 4 * kSecond).coverage.doubt, Doubt::forgotten);
}

TEST_F(Recalling, AnExactAnswerIsNotReliableWithoutAHolderWhoseStartIsUntold) {
  const WorkerId fresh = enrol("fresh", 3);
  pass_on(kSubject, {1});
  ASSERT_TRUE(rig.send(kSubject, fresh, {}));
  rig.run_for(3 * kSecond);
  rig.lose_records(Record::bulletin, &rig.computers[3]);
  open(fresh, 3);
  rig.endpoint(fresh).learn(kSubject, rig.endpoint(kSubject).knows(kSubject));
  rig.run_for(50 * kMillisecond);
  const Time asked_at = now_on(4);
  rig.computers[4].asked_rows.insert(kAskedToCanvass + kSubject);
  rig.run_for(200 * kMillisecond);
  ASSERT_EQ(reader(4).view().life(fresh).incarnation, 0U);
  const auto exact = reader(4).freshest_exact(kSubject, {}, asked_at, false, now_on(4));
  EXPECT_FALSE(exact.value().answer.coverage.reliable);
  rig.network.tamper = {};
  const Freshest answer = keep_asking(4, kSubject, 2 * kSecond);
  EXPECT_TRUE(answer.coverage.reliable);
  EXPECT_EQ(answer.holders[0].worker, fresh);
}

TEST_F(Recalling, AReaderThatIsBackDoesNotHideAnotherThatIsLost) {
  pass_on(kSubject, {1, 2});
  const auto stalled = std::move(rig.workers[1]);
  rig.idle_worker = 2;
  rig.run_for(3 * kSecond);
  for (WorkerId id = 3; id < 15; ++id) {
    rig.endpoint(id).learn(kSubject, rig.endpoint(kSubject).tick(now_on(0)));
    rig.run_for(300 * kMillisecond);
  }
  rig.idle_worker.reset();
  const Freshest answer = keep_asking(4, kSubject, 4 * kSecond, {.exclude = Ids{2}});
  EXPECT_TRUE(answer.coverage.reliable);
  EXPECT_EQ(answer.lost_reader.worker, 1U);
}

TEST_F(Recalling, AMachineThatBootedBehindACutIsNotTakenForOneThatKnowsNothing) {
  pass_on(kSubject, {1});
  const Stamp last = rig.endpoint(kSubject).tick(now_on(0));
  crash(kSubject);
  const auto part = [&](void (Rig::*change)(const Computer&, const Computer&)) {
    for (const std::size_t one : {0, 1}) {
      for (const std::size_t other : {2, 3, 4})
        (rig.*change)(rig.computers[one], rig.computers[other]);
    }
  };
  part(&Rig::cut);
  cut_power(4);
  restore_power(4);
  rig.run_for(5 * kSecond);
  start(4);
  rig.endpoint(4).learn(kSubject, last);
  rig.run_for(kSecond);
  // The next agent owes no claim, so only a canvass finds that holder.
  restart_agent(4);
  for (const WorkerId other : {2, 7, 12, 17, 3, 8, 13, 18}) crash(other);
  rig.run_for(3 * kSecond);
  part(&Rig::mend);
  const auto lacks_it = [&] {
    const Freshest answer = ask_on(1, kSubject);
    return answer.coverage.reliable && !reader(1).presence(4, now_on(1)).is_silent() &&
           answer.holders[0].stamp != last;
  };
  EXPECT_FALSE(rig.run_until(lacks_it, 5 * kSecond));
  EXPECT_TRUE(ask_on(1, kSubject).coverage.reliable);
}

TEST_F(Recalling, AWaitForAWorkerThatMovesIsPutDownToItsReader) {
  const WorkerId moved = join("q", 3);
  close(moved);
  rig.run_for(kSecond);
  for (const WorkerId lost : {3, 8, 13, 18}) crash(lost);
  rig.computers[3].power_off();
  rig.run_for(5 * kSecond);
  ASSERT_TRUE(rig.send(kSubject, moved, {}));
  rig.run_for(kSecond);
  join("q", 4, Form::Wish::take_over);
  ASSERT_TRUE(rig.run_until([&] { return rig.receive(moved).has_value(); }, kSecond));
  rig.run_for(kSecond);
  const Status status = reader(4).status(now_on(4));
  EXPECT_EQ(status.metric("slow_for_reader"), 1U);
  EXPECT_EQ(status.metric("slow_for_route"), 0U);
}

TEST_F(Recalling, ThatAnAgentsRestartCutsShortLeavesAnUnheardWorkerListed) {
  const WorkerId moved = join("q", 4);
  pass_on(moved, {0});
  close(moved);
  rig.run_for(11 * kSecond);
  rig.computers[1].pause_agent(true);
  join("q", 3);
  rig.computers[3].kill_agent();
  rig.computers[1].pause_agent(false);
  ASSERT_TRUE(rig.computers[3].start_agent());
  rig.run_for(4 * kSecond);
  EXPECT_EQ(listed_unheard(0, moved, 10 * kSecond), Cause::none);
}

TEST_F(Recalling, ExactQuestionsGoOnBeginningBesideAPausedMachine) {
  pass_on(kSubject, {1});
  rig.computers[3].pause_agent(true);
  for (const Time end = now_on(4) + 2 * kSecond; now_on(4) < end;) {
    const Time asked_at = now_on(4) + 1;
    const auto has_begun = [&] {
      rig.computers[4].asked_rows.insert(kAskedToCanvass + kSubject);
      return reader(4).freshest_exact(kSubject, {}, asked_at, true, now_on(4)).has_value();
    };
    ASSERT_TRUE(rig.run_until(has_begun, 250 * kMillisecond));
  }
}

// Every other machine still beats, so each is tried as a deputy in turn.
TEST_F(Recalling, AMachineThatNobodyHearsSoonNamesItsOwnHolder) {
  pass_on(kSubject, {1});
  rig.lose_records(Record::segment, &rig.computers[4]);
  ASSERT_TRUE(ask_as(4).holders[0].stamp.known());
  cut_power(0);
  const Freshest answer = keep_asking(4, kSubject, 2 * kSecond, {.exclude = Ids{1}});
  EXPECT_EQ(ids_of(answer.holders), Ids{4});
}

TEST_F(Recalling, SoItDoesWhileItStillHearsTheSubjectsMachine) {
  rig.lose_records(Record::segment, &rig.computers[4]);
  for (int round = 0; round < 8; ++round) {
    rig.endpoint(kSubject).tick(now_on(0));
    const Stamp stamp = rig.endpoint(kSubject).knows(kSubject);
    rig.endpoint(4).learn(kSubject, stamp);
    const Freshest answer = keep_asking(4, kSubject, 2 * kSecond);
    ASSERT_EQ(ids_of(answer.holders), Ids{4}) << round;
    EXPECT_EQ(answer.holders[0].stamp, stamp) << round;
  }
}

class RecallingUnasked : public Recalling {
 protected:
  RecallingUnasked() : Recalling(false) {}

  // Worker 2 has this event at second hand from worker 1, and then hears of a restart from 3.
  Stamp supersede_at_second_hand() {
    pass_on(kSubject, {3});
    pass_on(kSubject, {1});
    pass_on(1, {2});
    const Stamp last = rig.endpoint(2).knows(kSubject);
    restart(kSubject);
    pass_on(kSubject, {3});
    pass_on(3, {2});
    return last;
  }
};

TEST_F(RecallingUnasked, ARestartedAgentStillKnowsWhatItsWorkerKnewOfAPreviousIncarnation) {
  const Stamp last = supersede_at_second_hand();
  crash(1);
  restart_agent(2);
  const Freshest answer = keep_asking(4, kSubject, 2 * kSecond, {.previous_incarnation = true});
  EXPECT_TRUE(answer.coverage.reliable);
  EXPECT_EQ(answer.holders[0].worker, 2U);
  EXPECT_EQ(answer.holders[0].stamp, last);
}

TEST_F(RecallingUnasked, ThreeWhoKnewAPreviousIncarnationOnOneMachineMayBeLeftOut) {
  pass_on(kSubject, {3});
  pass_on(3, {8, 13, 18});
  restart(kSubject);
  pass_on(kSubject, {3, 8, 13, 18});
  const Freshest answer = keep_asking(4, kSubject, 2 * kSecond,
                                      {.exclude = Ids{3, 8, 13}, .previous_incarnation = true});
  EXPECT_EQ(answer.coverage.doubt, Doubt::none);
  EXPECT_EQ(ids_of(answer.holders), Ids{18});
}

TEST_F(RecallingUnasked, AHoldOfAnEarlierIncarnationIsCheckedThoughNobodyAsksOnItsMachine) {
  const Stamp last = supersede_at_second_hand();
  ASSERT_TRUE(rig.endpoint(2).hold(kSubject, last, now_on(2)));
  const Freshest answer = keep_asking(4, kSubject, 2 * kSecond);
  EXPECT_TRUE(answer.coverage.reliable);
  EXPECT_EQ(answer.keepers[0].stamp, last);
}

TEST_F(RecallingUnasked, AQueryAboutAMovedWorkersOldEventIsNoNewsOfIt) {
  const WorkerId moved = join("q", 0);
  pass_on(moved, {1});
  const Stamp old = rig.endpoint(1).knows(moved);
  close(moved);
  rig.run_for(kSecond);
  join("q", 3);
  rig.run_for(8 * kSecond);
  rig.endpoint(2).learn(moved, old);
  rig.run_for(kSecond);
  EXPECT_EQ(listed_unheard(1, moved, 5 * kSecond), Cause::none);
  EXPECT_GE(keep_asking(4, moved, kSecond).holders[0].age, 10s);
}

}  // namespace
}  // namespace hearsay::sim::recalls_test
