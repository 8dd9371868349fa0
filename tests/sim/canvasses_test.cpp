// Exact answers, the reasons for doubts, and how far one machine's trouble reaches.
#include "sim/asking_fixture.hpp"

namespace hearsay::sim::canvasses_test {
namespace {

class Canvassing : public Asking {
 protected:
  using Machines = std::vector<MachineId>;

  ExactFreshest ask_exactly(Time patience, const FreshestOptions& options = {}) {
    const Computer& computer = rig.computers[4];
    const Time asked_at = computer.now() + 1;
    computer.asked_rows.insert(kAskedToCanvass + kSubject);
    const auto poll = [&](bool is_due) {
      return ViewReader(*computer.view(), nullptr)
          .freshest_exact(kSubject, options, asked_at, is_due, computer.now());
    };
    rig.run_until([&] { return poll(false).has_value(); }, patience);
    return poll(true).value();
  }
  // It is still heard.
  void deafen(std::size_t machine) {
    for (const Computer& other : rig.computers)
      rig.network.path(other.station, rig.computers[machine].station).held = true;
  }
};

// Machine 4 follows the subject, whose readers are all skipped once eight others have read more.
class OutrankedReaders : public Asking {
 protected:
  OutrankedReaders() {
    for (Computer& computer : rig.computers) computer.tuning.answers.most_workers_read_whole = 0;
  }
  void outrank_the_first() {
    pass_on(kSubject, {kFirst, 2, 3, 4, 6, 7, 8, 9, 11, 12, 13, 14, 16, 17});
    rig.run_for(3 * kSecond);
  }
  bool comes_to_name(WorkerId reader, const FreshestOptions& options = {}) {
    const auto names_it = [&] {
      const Freshest answer = observe(4, options);
      return answer.coverage.reliable && !answer.readers.empty() &&
             answer.readers[0].worker == reader;
    };
    return rig.run_until(names_it, 3 * kSecond, 10 * kMillisecond);
  }

  static constexpr WorkerId kFirst = 1;
};

TEST_F(OutrankedReaders, AreFoundOnceTheyReadAgain) {
  outrank_the_first();
  // Only the first and the last are nominated.
  for (const WorkerId reader : {2U, kFirst, 3U}) {
    ASSERT_TRUE(rig.send(kSubject, reader, {}));
    rig.run_for(2 * kMillisecond);
  }
  rig.run_for(2 * kSecond);
  for (const WorkerId reader : {2U, kFirst, 3U}) ASSERT_TRUE(rig.receive(reader));
  const Ids last{3};
  EXPECT_TRUE(comes_to_name(kFirst, {.exclude = last}));
}

TEST_F(OutrankedReaders, AreFoundOnceTheLaterOnesAreLost) {
  outrank_the_first();
  for (const WorkerId reader : {3, 4, 6, 7, 8, 9, 11, 12, 13, 14, 16, 17}) crash(reader);
  EXPECT_TRUE(comes_to_name(2));
  EXPECT_EQ(ids_of(observe(4).readers), (Ids{2, kFirst}));
}

TEST_F(Canvassing, AnExactAnswerHasWhatNobodyWasNominatedFor) {
  pass_on(kSubject, {1});
  ASSERT_TRUE(rig.send(kSubject, 2, {}));
  ASSERT_TRUE(rig.send(kSubject, 7, {}));
  rig.run_for(kSecond);
  ASSERT_TRUE(rig.receive(2));
  const ExactFreshest exact = ask_exactly(100 * kMillisecond);
  EXPECT_EQ(exact.unanswered, Machines{});
  EXPECT_EQ(ids_of(exact.answer.readers), (Ids{2, 1}));
  EXPECT_EQ(exact.answer.coverage.doubt, Doubt::none);
}

// Worker 6 reads below the bar, which the six that are left out have set.
TEST_F(Canvassing, AnExactAnswerRestsOnNoEarlierCanvass) {
  pass_on(kSubject, {1});
  // The second is then their machine's nominee.
  for (const WorkerId idle : {6, 11}) ASSERT_TRUE(rig.send(kSubject, idle, {}));
  rig.run_for(kSecond);
  deafen(2);
  const Ids later{3, 4, 8, 9, 13, 14};
  for (const WorkerId reader : later) rig.require_delivery(kSubject, reader);
  ask_exactly(100 * kMillisecond);
  ASSERT_TRUE(rig.receive(6));
  const ExactFreshest exact = ask_exactly(100 * kMillisecond, {.exclude = later});
  EXPECT_EQ(exact.unanswered, Machines{2});
  EXPECT_TRUE(!exact.answer.coverage.reliable || exact.answer.readers[0].worker == 6);
}

// The edit stands for a ceiling from just before the subject's last send.
TEST_F(Canvassing, NorOnAnEarlierCeiling) {
  pass_on(kSubject, {1});
  const Computer& asker = rig.computers[4];
  const Time before = asker.now();
  ASSERT_TRUE(ask_exactly(kSecond).answer.coverage.reliable);
  asker.view()->stored_standings(kSubject).edit([&](StoredStandings& stored) {
    stored.newest.sends = {.ceilings = {Ceiling{1, before}}, .floor = kNoFloor};
  });
  const ViewReader reader(*asker.view(), nullptr);
  EXPECT_TRUE(reader.freshest(kSubject, {}, asker.now()).coverage.reliable);
  const auto exact = reader.freshest_exact(kSubject, {}, before + 1, true, asker.now());
  EXPECT_EQ(exact.value().answer.coverage.doubt, Doubt::forgotten);
}

TEST_F(Canvassing, ExactAnswersThatOverlapAreEachReliable) {
  pass_on(kSubject, {1});
  ASSERT_TRUE(rig.send(kSubject, 6, {}));
  deafen(2);
  ask_exactly(100 * kMillisecond);
  rig.timeline.after(60 * kMillisecond, [&] {
    for (const Computer& other : rig.computers)
      rig.network.release(other.station, rig.computers[2].station);
  });
  const ExactFreshest exact = ask_exactly(kSecond);
  EXPECT_EQ(exact.unanswered, Machines{});
  EXPECT_EQ(exact.answer.coverage.doubt, Doubt::none);
}

TEST_F(Canvassing, AnExactAnswerNamesTheMachinesThatAreOffOrLate) {
  cut_power(3);
  rig.run_for(3 * kSecond);
  deafen(2);
  rig.require_delivery(kSubject, 1);
  const ExactFreshest exact = ask_exactly(200 * kMillisecond);
  EXPECT_EQ(exact.unanswered, (Machines{2, 3}));
  EXPECT_EQ(ids_of(exact.answer.readers), Ids{1});
}

TEST_F(Canvassing, OneExactQuestionDoesNotWaitForAnotherThatIsHeldUp) {
  deafen(2);
  EXPECT_EQ(ask_exactly(100 * kMillisecond).unanswered, Machines{2});
  rig.require_delivery(kSubject, 1);
  const ExactFreshest exact = ask_exactly(400 * kMillisecond);
  EXPECT_EQ(exact.unanswered, Machines{2});
  EXPECT_EQ(ids_of(exact.answer.readers), Ids{1});
}

TEST_F(Canvassing, AnExactAnswerHasTheSurvivorsOfHoldersThatAreLostMeanwhile) {
  pass_on(kSubject, {4, 1, 2, 3, 6, 7, 8, 11, 12, 13, 16, 17, 18});
  for (const std::size_t machine : {1, 2, 3}) cut_power(machine);
  const ExactFreshest exact = ask_exactly(5 * kSecond);
  EXPECT_EQ(exact.unanswered, (Machines{1, 2, 3}));
  EXPECT_EQ(ids_of(exact.answer.readers), Ids{4});
}

TEST_F(Canvassing, HoldersThatDoNotStartAfterTheirMachinesBootLeaveNoDoubt) {
  pass_on(kSubject, {3, 1, 2, 4, 6, 7, 9, 11, 12, 14, 16, 17, 19});
  for (const std::size_t machine : {0, 1, 2, 4}) cut_power(machine);
  for (const std::size_t machine : {0, 1, 2, 4}) restore_power(machine);
  rig.run_for(6 * kSecond);
  for (const Freshest& answer : {observe(3), observe(4), ask_exactly(kSecond).answer}) {
    EXPECT_EQ(name(answer.coverage.doubt), "none");
    EXPECT_EQ(ids_of(answer.readers), Ids{3});
  }
}

TEST_F(Canvassing, AMachineThatCannotBeAskedLeavesItsSubjectsInDoubt) {
  Fleet patient = with_resolution(0);
  patient.settings.silence_threshold = Duration(20 * kSecond);
  for (Computer& computer : rig.computers) computer.install(patient);
  pass_on(kSubject, {1});
  change_links(0, &Rig::cut);
  rig.require_delivery(kSubject, 5);
  rig.run_for(6 * kSecond);
  EXPECT_EQ(observe(4).coverage.doubt, Doubt::awaited) << "it lacks the best holder";
}

TEST_F(Canvassing, ADeputyTakesOverFromAClerkThatOnlyBeats) {
  rig.require_delivery(kSubject, 1);
  rig.run_for(kSecond);
  const Stamp later = rig.endpoint(kSubject).tick(rig.computers[0].now());
  rig.lose_records(Record::segment, &rig.computer_of(kSubject));
  rig.endpoint(2).learn(kSubject, later);
  EXPECT_TRUE(rig.run_until([&] { return observe(4).holders[0].stamp == later; }, 3 * kSecond));
}

TEST_F(Canvassing, NoReliableAnswerLacksAHolderThatIsBackFromSilence) {
  const Ids others{2, 3, 4, 6, 7, 8, 9, 11, 12, 13, 14, 16, 17};
  for (const WorkerId other : others) ASSERT_TRUE(rig.send(kSubject, other, {}));
  rig.run_for(kSecond);
  rig.endpoint(kSubject).tick(rig.computers[0].now());
  pass_on(kSubject, {1});
  rig.idle_worker = 1;
  rig.run_for(2 * kSecond);
  for (const WorkerId other : others) ASSERT_TRUE(rig.receive(other));
  rig.run_for(kSecond);
  ask_exactly(kSecond);
  rig.run_for(300 * kMillisecond);
  ASSERT_TRUE(observe(4).coverage.reliable);
  rig.idle_worker.reset();
  const auto lacks_it = [&] {
    const Computer& asker = rig.computers[4];
    const Freshest answer = observe(4);
    return ViewReader(*asker.view(), nullptr).presence(1, asker.now()).cause == Cause::none &&
           answer.coverage.reliable && answer.holders[0].worker != 1;
  };
  EXPECT_FALSE(rig.run_until(lacks_it, kSecond));
  EXPECT_TRUE(observe(4).coverage.reliable);
  EXPECT_EQ(observe(4).holders[0].worker, 1);
}

// The edit stands for an eviction, which takes tables that differ.
TEST_F(Canvassing, ASubscriberGetsBackAHolderThatOnlyItHadDropped) {
  pass_on(kSubject, {2, 3});
  rig.endpoint(kSubject).tick(rig.computers[0].now());
  pass_on(kSubject, {1});
  rig.endpoint(kSubject).tick(rig.computers[0].now());
  rig.idle_worker = 1;
  rig.run_for(4 * kSecond);
  rig.computers[4].view()->stored_standings(kSubject).edit([](StoredStandings& stored) {
    auto& holdings = stored.newest.holdings;
    stored.newest.events.away_floor = holdings[0].event;
    stored.head.canvass.has_dropped_away = true;
    std::shift_left(holdings.begin(), holdings.end(), 1);
  });
  rig.idle_worker.reset();
  rig.run_for(3 * kSecond);
  EXPECT_TRUE(observe(4).coverage.reliable);
  EXPECT_EQ(observe(4).holders[0].worker, 1);
}

TEST_F(Canvassing, ASubscriberLearnsOfAFloorThatAHolderWithNoPlaceRaised) {
  pass_on(kSubject, {1, 2, 3, 4});
  const Stamp later = rig.endpoint(kSubject).tick(rig.computers[0].now());
  rig.endpoint(kSubject).tick(rig.computers[0].now());
  const Ids listed{6, 7, 8, 9, 11, 12};
  for (const WorkerId worker : listed) rig.endpoint(worker).learn(kSubject, later);
  rig.run_for(3 * kSecond);
  rig.endpoint(18).learn(kSubject, later);
  rig.run_for(3 * kSecond);
  EXPECT_EQ(name(observe(4, {.exclude = listed}).coverage.doubt), "excluded");
}

TEST_F(Canvassing, AMachineThatIsMissingSpoilsNoAnswerAboutAnothersWorker) {
  Fleet patient = with_resolution(0);
  patient.settings.silence_threshold = Duration(20 * kSecond);
  for (Computer& computer : rig.computers) computer.install(patient);
  pass_on(kSubject, {1});
  cut_power(3);
  EXPECT_FALSE(rig.run_until([&] { return !observe(4).coverage.reliable; }, 6 * kSecond));
  EXPECT_EQ(ids_of(observe(4).readers), Ids{1});
}

TEST_F(Canvassing, NorDoesOneWhoseAgentKeepsCrashing) {
  pass_on(kSubject, {1});
  const auto is_spoilt = [&] { return !observe(4).coverage.reliable; };
  for (int round = 0; round < 16; ++round) {
    if (round == 8) crash(kSubject);
    rig.computers[3].kill_agent();
    EXPECT_FALSE(rig.run_until(is_spoilt, 400 * kMillisecond)) << round;
    ASSERT_TRUE(rig.computers[3].start_agent());
    EXPECT_FALSE(rig.run_until(is_spoilt, 120 * kMillisecond)) << round;
  }
}

TEST_F(Canvassing, AnUnreliableAnswerSaysWhy) {
  const Ids readers{1, 2, 3, 4, 6, 7, 8, 9, 11, 12, 13, 14};
  for (const WorkerId reader : readers) rig.require_delivery(kSubject, reader);
  rig.run_for(2 * kSecond);
  EXPECT_EQ(observe(4, {std::span(readers).subspan(1)}).coverage.doubt, Doubt::excluded);
  for (const std::size_t machine : {1, 2, 3}) cut_power(machine);
  rig.run_for(4 * kSecond);
  EXPECT_EQ(observe(4).coverage.doubt, Doubt::minority);
  EXPECT_TRUE(observe(4).coverage.reliable_in_view);
  rig.computers[4].kill_agent();
  rig.run_for(kSecond);
  EXPECT_EQ(observe(4).coverage.doubt, Doubt::own_agent);
}

}  // namespace
}  // namespace hearsay::sim::canvasses_test
