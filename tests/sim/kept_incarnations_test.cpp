// What `freshest` still knows of a subject's earlier incarnations, and of readers that have ended.
#include "sim/asking_fixture.hpp"

namespace hearsay::sim::kept_incarnations_test {
namespace {

class KeptIncarnations : public Asking {
 protected:
  // Each successor sends to worker 3, and lives that long.
  void crash_loop(int count, Time life) {
    for (; count != 0; --count) {
      restart(kSubject);
      rig.require_delivery(kSubject, 3);
      rig.run_for(life);
    }
  }
  // Five incarnations send to worker 2, which reads only after the last.
  void catch_up_with_a_crash_loop() {
    for (int count = 0; count < 5; ++count) {
      if (count != 0) restart(kSubject);
      ASSERT_TRUE(rig.send(kSubject, 2, {}));
      rig.run_for(400 * kMillisecond);
    }
    while (rig.receive(2)) {
    }
    rig.run_for(kSecond);
  }
  void expect_everywhere(Incarnation incarnation, const Ids& readers) {
    for (std::size_t machine = 0; machine < kMachines; ++machine) {
      const Freshest answer = observe(machine, {.incarnation = incarnation});
      EXPECT_TRUE(answer.coverage.reliable) << machine;
      EXPECT_EQ(ids_of(answer.readers), readers) << machine;
    }
  }
  [[nodiscard]] Incarnation current() { return rig.endpoint(kSubject).incarnation(); }
};

TEST_F(KeptIncarnations, AWaitBetweenRestartsIsNoPartOfALife) {
  const Incarnation first = current();
  pass_on(kSubject, {1});
  crash_loop(1, 400 * kMillisecond);
  crash(kSubject);
  rig.run_for(8 * kSecond);
  start(kSubject);
  rig.require_delivery(kSubject, 3);
  crash_loop(2, 400 * kMillisecond);
  expect_everywhere(first, {1});
}

TEST_F(KeptIncarnations, AMachineThatBootsJustBeforeACrashLoopKeepsTheLongOne) {
  const Incarnation first = current();
  rig.run_for(8 * kSecond);
  cut_power(4);
  restore_power(4);
  rig.require_delivery(kSubject, 1);
  crash_loop(4, 2 * kSecond);
  expect_everywhere(first, {1});
}

TEST_F(KeptIncarnations, AMachineThatWasAwayTakesTheLongOneThatItMissed) {
  crash_loop(3, 200 * kMillisecond);
  rig.computers[4].kill_agent();
  restart(kSubject);
  const Incarnation long_one = current();
  pass_on(kSubject, {1, 2});
  rig.run_for(5 * kSecond);
  crash_loop(3, 200 * kMillisecond);
  ASSERT_TRUE(rig.computers[4].start_agent());
  rig.run_for(3 * kSecond);
  expect_everywhere(long_one, {2, 1});
}

TEST_F(KeptIncarnations, TheLongOneOutlastsACrashLoopAfterItsMachinesReboot) {
  crash_loop(2, 3 * kSecond);
  restart(kSubject);
  const Incarnation long_one = current();
  pass_on(kSubject, {1});
  rig.run_for(5 * kSecond);
  cut_power(0);
  restore_power(0);
  start(kSubject);
  crash_loop(4, 2 * kSecond);
  expect_everywhere(long_one, {1});
}

TEST_F(KeptIncarnations, ALongerSuccessorTakesThePlaceThoughItsAgentRestarted) {
  pass_on(kSubject, {1});
  restart(kSubject);
  const Incarnation second = current();
  pass_on(kSubject, {2});
  rig.computers[0].kill_agent();
  rig.run_for(2 * kSecond);
  ASSERT_TRUE(rig.computers[0].start_agent());
  rig.run_for(kSecond);
  crash_loop(3, kSecond);
  expect_everywhere(second, {2});
}

TEST_F(KeptIncarnations, AReaderThatCatchesUpWithACrashLoopIsTheLongOnesLast) {
  const Incarnation first = current();
  pass_on(kSubject, {1});
  ASSERT_NO_FATAL_FAILURE(catch_up_with_a_crash_loop());
  expect_everywhere(first, {2, 1});
}

// Nobody learns of the only lasting one, so the first of the loop keeps the last place.
TEST_F(KeptIncarnations, AReaderThatCatchesUpIsTheLastOfWhicheverIsKept) {
  restart(kSubject);
  const Incarnation kept = current();
  ASSERT_NO_FATAL_FAILURE(catch_up_with_a_crash_loop());
  EXPECT_EQ(ids_of(observe(4, {.incarnation = kept}).readers), Ids{2});
  EXPECT_EQ(observe(4, {.incarnation = kept}).readers[0].stamp.incarnation, kept);
  EXPECT_TRUE(observe(4, {.incarnation = kept}).coverage.reliable);
}

// The successor is the first of its machine's boot, so it has no restarts.
// Nobody else knows how long it has lived until its reader has made room for two successors.
TEST_F(KeptIncarnations, OneThatOutlivedItsMoveBehindACutDoesNotComeBackWithoutItsReader) {
  pass_on(kSubject, {3});
  restart(kSubject);
  const Incarnation left_behind = current();
  pass_on(kSubject, {3});
  change_links(0, &Rig::cut);
  // The rig keeps a worker alive in any place.
  std::swap(rig.workers[kSubject], rig.workers[5]);
  Fleet fleet = rig.computers[1].fleet;
  fleet.workers[kSubject].machine = 1;
  ++fleet.workers[kSubject].moves;
  fleet.workers[kSubject].takes_over = true;
  for (std::size_t machine = 1; machine < kMachines; ++machine)
    rig.computers[machine].install(fleet);
  for (int successor = 0; successor < 2; ++successor) {
    rig.workers[kSubject].reset();
    auto process = std::make_unique<WorkerProcess>(rig.computers[1], kSubject);
    ASSERT_TRUE(rig.run_until([&] { return process->try_open(); }, 10 * kSecond));
    rig.workers[kSubject] = std::move(process);
    pass_on(kSubject, {3});
  }
  crash(kSubject);
  rig.run_for(8 * kSecond);
  rig.workers[5].reset();
  rig.computers[0].install(fleet);
  change_links(0, &Rig::mend);
  rig.run_for(6 * kSecond);
  for (std::size_t machine = 0; machine < kMachines; ++machine) {
    const Freshest answer = observe(machine, {.incarnation = left_behind});
    EXPECT_TRUE(!answer.coverage.reliable || ids_of(answer.readers) == Ids{3}) << machine;
    EXPECT_TRUE(observe(machine).coverage.reliable) << machine;
  }
}

TEST_F(KeptIncarnations, AMachineThatBootsDoesNotTakeADroppedOneForOneThatNobodyRead) {
  rig.run_for(4 * kSecond);
  pass_on(kSubject, {3});
  restart(kSubject);
  const Incarnation dropped = current();
  pass_on(kSubject, {1});
  for (int successor = 0; successor < 2; ++successor) {
    restart(kSubject);
    rig.require_delivery(kSubject, 4);
    rig.run_for(200 * kMillisecond);
  }
  // No machine that stays up then has a claim to repeat.
  for (const std::size_t machine : {0, 3, 4}) cut_power(machine);
  rig.run_for(2 * kSecond);
  for (const std::size_t machine : {0, 3, 4}) restore_power(machine);
  start(kSubject);
  rig.run_for(3 * kSecond);
  pass_on(kSubject, {2});
  const Freshest answer = observe(4, {.incarnation = dropped});
  EXPECT_TRUE(!answer.coverage.reliable || ids_of(answer.readers) == Ids{1});
  EXPECT_TRUE(observe(4).coverage.reliable);
}

TEST_F(KeptIncarnations, ALateReaderIsNamedThoughABusySuccessorCameWithAReboot) {
  const Incarnation first = current();
  pass_on(kSubject, {1});
  ASSERT_TRUE(rig.send(kSubject, 3, {}));
  rig.run_for(kSecond);
  cut_power(0);
  restore_power(0);
  start(kSubject);
  rig.run_for(kSecond);
  stream(3 * kSecond);
  ASSERT_TRUE(rig.receive(3));
  stream(300 * kMillisecond);
  expect_everywhere(first, {3, 1});
}

TEST_F(KeptIncarnations, ASecondHandHolderIsNamedThoughItSoonLearntOfTheSuccessor) {
  pass_on(kSubject, {3});
  stream(2 * kSecond);
  const Stamp known = rig.endpoint(2).knows(kSubject);
  restart(kSubject);
  stream(2 * kSecond);
  crash(1);
  rig.run_for(2 * kSecond);
  const Freshest answer = observe(4, {.previous_incarnation = true});
  EXPECT_TRUE(answer.coverage.reliable);
  EXPECT_EQ(answer.holders[0].worker, 2);
  EXPECT_EQ(answer.holders[0].stamp, known);
}

// Worker 8 found no place, and now knows only of the successor.
TEST_F(KeptIncarnations, AnAnswerIsNotReliableOnceTheHoldersThatCanBeKnownAreLost) {
  pass_on(kSubject, {3});
  pass_on(kSubject, {1});
  pass_on(1, {2, 6, 7, 8});
  const Incarnation first = restart(kSubject);
  pass_on(kSubject, {8});
  for (const WorkerId holder : {1, 2, 6, 7}) crash(holder);
  rig.run_for(3 * kSecond);
  const Freshest answer = observe(4, {.incarnation = first});
  EXPECT_TRUE(!answer.coverage.reliable || answer.holders[0].worker == 8);

  cut_power(4);
  restore_power(4);
  rig.run_for(4 * kSecond);
  ASSERT_TRUE(observe(4).coverage.reliable);
  const Freshest later = observe(4, {.incarnation = first});
  EXPECT_TRUE(!later.coverage.reliable || later.holders[0].worker == 8);
}

TEST_F(KeptIncarnations, AReaderThatEndsAtOnceIsALostReader) {
  pass_on(kSubject, {1});
  for (const bool has_successor : {false, true}) {
    const WorkerId reader = has_successor ? 3 : 2;
    ASSERT_TRUE(rig.send(kSubject, reader, {}));
    ASSERT_TRUE(rig.run_until([&] { return rig.receive(reader).has_value(); }, kSecond, 1000));
    rig.endpoint(reader).begin_close();
    rig.endpoint(reader).finish_close();
    rig.workers[reader]->ring_if_needed();
    has_successor ? restart(reader) : crash(reader);
    rig.run_for(2 * kSecond);
    EXPECT_EQ(observe(4).lost_reader.worker, reader);
    EXPECT_EQ(ids_of(observe(4).readers), Ids{1});
  }
}

TEST_F(KeptIncarnations, ARetiredSubjectsLastReaderIsNamedThoughItsContactIsTakenBack) {
  Computer& home = rig.computers[2];
  home.tuning.residents.always_take_back_contacts = true;
  home.tuning.residents.contacts_look_gap = 0;
  home.kill_agent();
  ASSERT_TRUE(home.start_agent());
  pass_on(kSubject, {1});
  ASSERT_TRUE(rig.send(kSubject, 2, {}));
  rig.run_for(kSecond);
  Fleet fleet = home.fleet;
  fleet.workers[kSubject].retired = true;
  const Incarnation last = crash(kSubject);
  for (Computer& computer : rig.computers) computer.install(fleet);
  rig.run_for(2 * kSecond);
  while (rig.receive(2)) {
  }
  rig.run_for(kSecond);
  expect_everywhere(last, {2, 1});
  EXPECT_FALSE(observe(4, {.exclude = Ids{1, 2}}).coverage.reliable);
}

TEST_F(KeptIncarnations, AMachineThatBootsLearnsOfALostReader) {
  pass_on(kSubject, {1, 2});
  cut_power(2);
  rig.run_for(2 * kSecond);
  cut_power(4);
  restore_power(4);
  rig.run_for(3 * kSecond);
  EXPECT_EQ(observe(4).lost_reader.worker, 2);

  pass_on(kSubject, {3});
  crash(3);
  for (const std::size_t machine : {0, 4}) cut_power(machine);
  restore_power(4);
  rig.run_for(3 * kSecond);
  EXPECT_EQ(observe(4).lost_reader.worker, 3);
}

// Neither its new machine nor the subject's can tell of it.
TEST_F(KeptIncarnations, ALostReaderThatHasMovedIsStillListedWhereItRead) {
  pass_on(kSubject, {1, 2});
  crash(2);
  cut_power(0);
  Fleet fleet = rig.computers[1].fleet;
  fleet.workers[2].machine = 4;
  ++fleet.workers[2].moves;
  for (Computer& computer : rig.computers) computer.install(fleet);
  const auto open_on_new_home = [&] {
    rig.workers[2] = nullptr;
    auto process = std::make_unique<WorkerProcess>(rig.computers[4], 2);
    ASSERT_TRUE(rig.run_until([&] { return process->try_open(); }, 5 * kSecond));
    rig.workers[2] = std::move(process);
    rig.run_for(3 * kSecond);
  };
  open_on_new_home();
  crash(2);
  cut_power(4);
  restore_power(4);
  open_on_new_home();
  EXPECT_EQ(observe(4).lost_reader.worker, 2);
}

// A later repair would bring it as a new loss, and answers would turn unreliable for no reason.
TEST_F(KeptIncarnations, ASubjectsMachineThatLearnsLateOfALostReaderPassesItOn) {
  pass_on(kSubject, {1, 2});
  crash(2);
  rig.run_for(3 * kSecond);
  change_links(2, &Rig::cut);
  rig.run_for(3 * kSecond);
  for (const std::size_t machine : {0, 4}) cut_power(machine);
  for (const std::size_t machine : {0, 4}) restore_power(machine);
  rig.run_for(4 * kSecond);
  change_links(4, &Rig::cut);
  change_links(2, &Rig::mend);
  rig.run_for(4 * kSecond);
  ASSERT_EQ(observe(0).lost_reader.worker, 2);
  cut_power(2);
  change_links(4, &Rig::mend);
  rig.run_for(4 * kSecond);
  EXPECT_EQ(observe(4).lost_reader.worker, 2);
}

}  // namespace
}  // namespace hearsay::sim::kept_incarnations_test
