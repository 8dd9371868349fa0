// A reliable `freshest` names the best holder and reader, whoever asks and whoever is lost.
#include "sim/asking_fixture.hpp"

namespace hearsay::sim::reliable_holders_test {
namespace {

// To machine 1. It has yet to be started.
WorkerId add_worker(Rig& rig, const Computer* untold = nullptr) {
  Fleet fleet = rig.computers[0].fleet;
  const auto added = static_cast<WorkerId>(fleet.workers.size() + 1);
  fleet.workers.emplace_back(fleet.workers[1]).id = added;
  fleet.workers.back().name = "added";
  for (Computer& computer : rig.computers) {
    computer.lacks_room_for_names = &computer == untold;
    if (&computer != untold) computer.install(fleet);
  }
  rig.workers.resize(added + 1);
  return added;
}

class ReliableHolders : public Asking {
 protected:
  using Asking::Asking;

  // Every reliable answer meanwhile has at least that stamp, and the last is reliable.
  void expect_reliable_winner(Stamp least, Time duration, const FreshestOptions& options = {}) {
    const auto is_stale = [&] {
      const Freshest answer = observe(4, options);
      return answer.coverage.reliable && answer.holders[0].stamp < least;
    };
    EXPECT_FALSE(rig.run_until(is_stale, duration));
    EXPECT_TRUE(observe(4, options).coverage.reliable);
  }
};

TEST_F(ReliableHolders, TheReceiverOfAStreamIsGivenWhoeverItPassesItOnTo) {
  pass_on(kSubject, {3});
  stream(3 * kSecond);
  const Stamp known = rig.endpoint(2).knows(kSubject);
  stream(1500 * kMillisecond);
  for (const Freshest& answer : {ask_as(1), observe(4, {.exclude = Ids{1}})}) {
    EXPECT_TRUE(answer.coverage.reliable);
    EXPECT_EQ(answer.holders[0].worker, 2);
    EXPECT_GE(answer.holders[0].stamp, known);
  }
}

// A page holds one subject, and ten change in each round trip.
TEST_F(ReliableHolders, ARepairEndsThoughItsLogGrowsFasterThanItsPagesCome) {
  rig.computers[1].tuning.answers.repair_page_bytes = 1;
  rig.computers[1].kill_agent();
  ASSERT_TRUE(rig.computers[1].start_agent());
  rig.computers[4].kill_agent();
  for (const Computer& other : rig.computers)
    rig.network.path(other.station, rig.computers[4].station).delay = 50 * kMillisecond;
  const auto keep_busy = [&](Time duration) {
    for (const Time end = rig.timeline.now() + duration; rig.timeline.now() < end;) {
      for (const WorkerId subject : {0, 2, 3, 5, 7, 8, 10, 12, 13, 15})
        rig.require_delivery(subject, 1);
    }
  };
  keep_busy(kSecond);
  ASSERT_TRUE(rig.computers[4].start_agent());
  keep_busy(4 * kSecond);
  EXPECT_EQ(observe(4).machines_behind, 0);
}

// Every machine but the asker's has room for one more worker.
class NewHolder : public Asking {
 protected:
  void add(WorkerId id) {
    fleet.workers.push_back(make_worker(id, id % kMachines));
    rig.computers[4].lacks_room_for_names = true;
    for (std::size_t machine = 0; machine < 4; ++machine) rig.computers[machine].install(fleet);
    rig.workers.resize(id + 1);
    start(id);
  }
  void keep(WorkerId keeper) {
    Endpoint& endpoint = rig.endpoint(keeper);
    ASSERT_TRUE(endpoint.hold(kSubject, endpoint.knows(kSubject), rig.computer_of(keeper).now()));
  }
  void expect_doubt_until_the_file_comes(Ranking Freshest::*ranking) {
    const WorkerId id = fleet.workers.back().id;
    rig.run_for(3 * kSecond);
    EXPECT_FALSE(observe(4).coverage.reliable);
    EXPECT_EQ(observe(4).lost_reader.incarnation, 0U);
    rig.computers[4].run_folder_room = SIZE_MAX;
    rig.computers[4].lacks_room_for_names = false;
    rig.computers[4].install(fleet);
    ASSERT_TRUE(rig.run_until([&] { return observe(4).coverage.reliable; }, 3 * kSecond));
    EXPECT_EQ((observe(4).*ranking)[0].worker, id);
  }

  Fleet fleet = with_resolution(0);
};

TEST_F(NewHolder, ThatIsTheBestLeavesNoAnswerReliableWithoutIt) {
  pass_on(kSubject, {1});
  add(21);
  pass_on(kSubject, {21});
  crash(kSubject);
  expect_doubt_until_the_file_comes(&Freshest::holders);
}

TEST_F(NewHolder, ThatIsTheBestKeeperLeavesNoAnswerReliableWithoutIt) {
  pass_on(kSubject, {1});
  keep(1);
  add(21);
  pass_on(kSubject, {2});
  pass_on(2, {21});
  keep(21);
  expect_doubt_until_the_file_comes(&Freshest::keepers);
}

TEST_F(NewHolder, ThatIsNoBetterIsLeftOutOfAReliableAnswer) {
  add(21);
  pass_on(kSubject, {2});
  pass_on(2, {21});
  rig.run_for(3 * kSecond);
  EXPECT_TRUE(observe(4).coverage.reliable);
  EXPECT_EQ(ids_of(observe(4).holders), Ids{2});
}

TEST_F(NewHolder, ThatHasNoRoomIsNamedOnceThereIsSome) {
  pass_on(kSubject, {1});
  keep(1);
  rig.computers[4].run_folder_room = 0;
  add(1001);
  pass_on(kSubject, {1001});
  keep(1001);
  crash(kSubject);
  expect_doubt_until_the_file_comes(&Freshest::keepers);
  EXPECT_EQ(observe(4).holders[0].worker, 1001);
}

TEST_F(ReliableHolders, TheAskerCountsAsExcluded) {
  pass_on(kSubject, {1, 2});
  rig.endpoint(kSubject).tick(rig.computers[0].now());
  pass_on(kSubject, {5});
  pass_on(5, {10, 15});
  std::array<WorkerId, 3> best{5, 10, 15};
  do {
    const Freshest answer = ask_as(best[0], {.exclude = std::span(best).subspan(1, 1)});
    EXPECT_TRUE(answer.coverage.reliable);
    EXPECT_EQ(answer.holders[0].worker, best[2]);
  } while (std::ranges::next_permutation(best).found);
}

TEST_F(ReliableHolders, ARecentEventIsNoProofOnceItsSubjectHasEnded) {
  for (const WorkerId receiver : {1, 2, 5}) {
    rig.require_delivery(kSubject, receiver);
    rig.run_for(50 * kMillisecond);
  }
  for (const WorkerId receiver : {10, 15}) rig.require_delivery(5, receiver);
  crash(kSubject);
  rig.run_for(600 * kMillisecond);
  const Freshest answer = observe(4, {.exclude = Ids{5, 15}});
  EXPECT_TRUE(answer.coverage.reliable);
  EXPECT_EQ(answer.holders[0].worker, 10);
}

TEST_F(ReliableHolders, AnAnswerThatRestsOnAnOldCanvassIsNotReliable) {
  pass_on(kSubject, {1, 2, 5, 10, 15});
  rig.run_for(2 * kSecond);
  const Ids excluded{10, 15};
  ASSERT_TRUE(observe(4, {excluded}).coverage.reliable);
  rig.computers[4].view()->stored_standings(kSubject).edit(
      [&](StoredStandings& live) { live.head.canvass.good_until = rig.computers[4].now(); });
  EXPECT_EQ(observe(4, {excluded}).coverage.doubt, Doubt::awaited);
  EXPECT_TRUE(observe(4).coverage.reliable);
}

TEST_F(ReliableHolders, AskingDoesNotPushOutTheHolderOnAThirdMachine) {
  pass_on(kSubject, {1});
  pass_on(1, {2});
  pass_on(kSubject, {1, 6, 11});
  for (int round = 0; round < 3; ++round, rig.run_for(kSecond)) {
    const Freshest answer = ask_as(3);
    EXPECT_TRUE(answer.coverage.reliable);
    EXPECT_EQ(ids_of(answer.holders), (Ids{11, 6, 1, 2})) << round;
  }
}

TEST_F(ReliableHolders, APlainQuestionFallsBackThroughEveryIncarnation) {
  pass_on(kSubject, {1});
  for (int count = 0; count < 2; ++count) {
    restart(kSubject);
    pass_on(kSubject, {3});
  }
  const Freshest answer = ask_as(3);
  EXPECT_TRUE(answer.coverage.reliable);
  EXPECT_EQ(ids_of(answer.holders), Ids{1});
}

TEST_F(ReliableHolders, APlainQuestionDoesNotReliablySkipAnIncarnationThatIsNoLongerKept) {
  pass_on(kSubject, {1});
  for (const WorkerId receiver : {2, 3, 3}) {
    restart(kSubject);
    pass_on(kSubject, {receiver});
  }
  EXPECT_FALSE(ask_as(3).coverage.reliable);
  EXPECT_FALSE(ask_as(3, {.exclude = Ids{1}}).coverage.reliable);
  EXPECT_EQ(ask_as(3).coverage.doubt, Doubt::forgotten);
  EXPECT_EQ(ask_as(3, {.exclude = Ids{2}}).coverage.doubt, Doubt::forgotten);
  EXPECT_EQ(ask_as(3, {.exclude = Ids{1, 2}}).coverage.doubt, Doubt::forgotten);
}

TEST_F(ReliableHolders, AnIncarnationThatIsNoLongerKeptIsNotReliablyEmpty) {
  std::vector<Incarnation> lost;
  for (int count = 0; count < 5; ++count) {
    pass_on(kSubject, {1});
    if (count == 0) rig.run_for(5 * kSecond);
    lost.push_back(restart(kSubject));
  }
  const Freshest answer = observe(4, {.incarnation = lost[1]});
  EXPECT_TRUE(answer.holders.empty());
  EXPECT_FALSE(answer.coverage.reliable);
}

TEST_F(ReliableHolders, AMachineThatSleptThroughTheLossOfTheBestLearnsOfTheSurvivor) {
  pass_on(kSubject, {1, 2, 7, 12, 3, 8, 13});
  const Incarnation lost = restart(kSubject);
  rig.computers[4].pause_agent(true);
  for (const std::size_t machine : {2, 3}) cut_power(machine);
  rig.run_for(2500 * kMillisecond);
  rig.computers[4].pause_agent(false);
  const auto is_wrong = [&] {
    const Freshest answer = observe(4, {.incarnation = lost});
    return answer.coverage.reliable &&
           (ids_of(answer.readers) != Ids{1} || ids_of(answer.holders) != Ids{1});
  };
  EXPECT_FALSE(rig.run_until(is_wrong, 5 * kSecond));
  EXPECT_TRUE(observe(4, {.incarnation = lost}).coverage.reliable);
}

// Only machine 4 hears the claim of the reader on machine 3, so no other's table is shaken.
TEST_F(ReliableHolders, AReaderThatWasPushedOutByOneSinceLostComesBack) {
  pass_on(kSubject, {2, 1, 6, 11});
  rig.require_delivery(kSubject, 3);
  for (const std::size_t machine : {0, 1, 2}) rig.cut(rig.computers[3], rig.computers[machine]);
  ASSERT_TRUE(rig.run_until([&] { return observe(4).readers[0].worker == 3; }, kSecond));
  cut_power(3);
  rig.run_for(4 * kSecond);
  const Freshest answer = observe(4, {.exclude = Ids{1, 6, 11}});
  EXPECT_TRUE(answer.coverage.reliable);
  EXPECT_EQ(ids_of(answer.readers), Ids{2});
}

TEST_F(ReliableHolders, ANewWorkerIsNamedByAnAgentThatStartedSince) {
  rig.computers[4].kill_agent();
  const WorkerId added = add_worker(rig);
  ASSERT_TRUE(rig.computers[4].start_agent());
  start(added);
  rig.run_for(kSecond);
  pass_on(kSubject, {2, 3});
  rig.endpoint(kSubject).tick(rig.computers[0].now());
  pass_on(kSubject, {5});
  pass_on(5, {10});
  pass_on(5, {added});
  rig.run_for(2 * kSecond);
  const Freshest answer = observe(4, {.exclude = Ids{5, 10}});
  EXPECT_TRUE(answer.coverage.reliable);
  EXPECT_EQ(answer.holders[0].worker, added);
}

TEST_F(ReliableHolders, ThreeReadersMayBeLeftOutTwelveSecondsAfterAWorkerIsAdded) {
  const Time added_at = rig.timeline.now();
  const WorkerId added = add_worker(rig);
  start(added);
  pass_on(kSubject, {2, 3, 4, added});
  rig.run_for(added_at + 12 * kSecond - rig.timeline.now());
  for (std::size_t machine = 0; machine < kMachines; ++machine)
    EXPECT_TRUE(observe(machine, {.exclude = Ids{3, 4, added}}).coverage.reliable) << machine;
}

// Machine 2 lacks the worker for a while, and machine 4 sleeps through that.
TEST_F(ReliableHolders, AWorkerThatOneMachineGetsLateLeavesNoLastingDoubt) {
  const Time added_at = rig.timeline.now();
  const WorkerId added = add_worker(rig, &rig.computers[2]);
  ASSERT_TRUE(rig.run_until([&] { return rig.computers[4].view()->is_member(added); }, kSecond));
  rig.computers[4].pause_agent(true);
  start(added);
  rig.run_for(250 * kMillisecond);
  rig.computers[2].lacks_room_for_names = false;
  rig.computers[2].install(rig.computers[0].fleet);
  rig.run_for(4 * kSecond);
  rig.computers[4].pause_agent(false);
  rig.run_for(2 * kSecond);
  pass_on(kSubject, {2, 3, 4, added});
  rig.run_for(added_at + 12 * kSecond - rig.timeline.now());
  for (std::size_t machine = 0; machine < kMachines; ++machine)
    EXPECT_TRUE(observe(machine, {.exclude = Ids{3, 4, added}}).coverage.reliable) << machine;
}

// Worker 18 only ties, and its agent is paused when the place comes free.
TEST_F(ReliableHolders, ALostOutsidersPlaceIsFilledAtOnce) {
  pass_on(kSubject, {2});
  pass_on(2, {1, 6, 11});
  pass_on(2, {18});
  ASSERT_EQ(std::ranges::count(ids_of(observe(4).holders), 18), 0);
  rig.computers[3].pause_agent(true);
  crash(2);
  rig.run_for(300 * kMillisecond);
  EXPECT_EQ(std::ranges::count(ids_of(observe(4).holders), 18), 1);
}

TEST_F(ReliableHolders, ALostReaderThatHasMovedIsNamedAfterItsSubjectsReboot) {
  ASSERT_TRUE(rig.send(kSubject, 4, {}));
  pass_on(kSubject, {1, 2});
  const Incarnation lost = crash(2);
  rig.run_for(kSecond);
  // A new reader clears its place in the tables, and any change then has them found in order.
  ASSERT_TRUE(rig.receive(4));
  rig.run_for(2 * kSecond);
  crash(9);
  rig.run_for(2 * kSecond);
  Fleet fleet = rig.computers[0].fleet;
  fleet.workers[2].machine = 3;
  ++fleet.workers[2].moves;
  for (Computer& computer : rig.computers) computer.install(fleet);
  auto moved = std::make_unique<WorkerProcess>(rig.computers[3], 2);
  ASSERT_TRUE(rig.run_until([&] { return moved->try_open(); }, 5 * kSecond));
  rig.run_for(2 * kSecond);
  cut_power(0);
  restore_power(0);
  rig.run_for(3 * kSecond);
  EXPECT_EQ(observe(0).lost_reader.incarnation, lost);
}

// Each is overdue for a moment, and one of them always is.
TEST_F(ReliableHolders, BystandersThatSeldomCallSpoilNoAnswer) {
  pass_on(kSubject, {1, 2, 3, 4});
  std::map<WorkerId, std::unique_ptr<WorkerProcess>> idle;
  for (const WorkerId worker : {11, 12, 13}) idle[worker] = std::move(rig.workers[worker]);
  for (int round = 0; round < 8; ++round) {
    for (auto& [worker, process] : idle) {
      rig.workers[worker].swap(process);
      rig.run_for(50 * kMillisecond);
      rig.workers[worker].swap(process);
      rig.run_for(200 * kMillisecond);
    }
    EXPECT_TRUE(round < 4 || observe(4, {.exclude = Ids{2, 3, 4}}).coverage.reliable) << round;
  }
}

// Or it would come when the subject rests, and make an answer unreliable long after the loss.
TEST_F(ReliableHolders, ALostReadingOfAnEarlierIncarnationIsToldWhileItsSuccessorIsBusy) {
  pass_on(kSubject, {2, 3, 4});
  ASSERT_TRUE(rig.endpoint(kSubject).try_send(7, as_bytes("x"), rig.computers[0].now()));
  rig.workers[kSubject]->ring_if_needed();
  rig.run_for(kSecond);
  const Incarnation earlier = restart(kSubject);
  const auto send_in_turn = [&](int rounds) {
    for (int round = 0; round < rounds; ++round) {
      for (const WorkerId receiver : {1, 3, 4}) {
        rig.require_delivery(kSubject, receiver);
        rig.run_for(30 * kMillisecond);
      }
    }
  };
  send_in_turn(20);
  ASSERT_TRUE(rig.receive(7).has_value());
  crash(7);
  send_in_turn(30);
  EXPECT_EQ(observe(4, {.incarnation = earlier}).lost_reader.worker, 7);
}

// Worker 7 has no place, and has moved on to the successor before its machine hears of the loss.
TEST_F(ReliableHolders, ALossJustBeforeTheSubjectRestartsIsNotForgotten) {
  pass_on(kSubject, {1});
  pass_on(1, {7});
  const Stamp known = rig.endpoint(7).knows(kSubject);
  pass_on(kSubject, {1, 3, 4, 8});
  rig.cut(rig.computers[2], rig.computers[4]);
  crash(4);
  rig.run_for(150 * kMillisecond);
  const Incarnation earlier = restart(kSubject);
  pass_on(kSubject, {7});
  rig.run_for(3 * kSecond);
  const Freshest answer = observe(3, {.exclude = Ids{1, 3, 8}, .incarnation = earlier});
  EXPECT_TRUE(!answer.coverage.reliable || answer.holders[0].stamp >= known);
  EXPECT_TRUE(observe(3, {.exclude = Ids{1}, .incarnation = earlier}).coverage.reliable);
}

// The last readers are lost with their machines' memories, and machine 4 has booted since.
TEST_F(ReliableHolders, AForgottenReaderOfARetiredSubjectIsNotReliablyLeftOut) {
  rig.computers[2].tuning.residents.always_take_back_contacts = true;
  rig.computers[2].kill_agent();
  ASSERT_TRUE(rig.computers[2].start_agent());
  pass_on(kSubject, {1});
  ASSERT_TRUE(rig.send(kSubject, 7, as_bytes("x")));
  pass_on(kSubject, {3, 8, 13, 18});
  ASSERT_TRUE(rig.receive(7).has_value());
  Fleet fleet = rig.computers[0].fleet;
  fleet.workers[kSubject].retired = true;
  for (Computer& computer : rig.computers) computer.install(fleet);
  EXPECT_FALSE(rig.run_until([&] { return rig.receive(7).has_value(); }, 3 * kSecond));
  for (const std::size_t machine : {0, 3}) cut_power(machine);
  rig.run_for(3 * kSecond);
  cut_power(4);
  restore_power(4);
  rig.run_for(4 * kSecond);
  const Freshest answer = observe(4);
  EXPECT_TRUE(!answer.coverage.reliable || answer.readers[0].worker == 7);
}

// The others have filled the retired reader's place long before machine 4 sees that it is free.
TEST_F(ReliableHolders, AMachineThatLearnsOfALossLateTakesTheClaimThatItTurnedAway) {
  pass_on(kSubject, {1, 2, 3, 6, 7});
  Fleet fleet = rig.computers[0].fleet;
  fleet.workers[7].retired = true;
  for (const std::size_t machine : {0, 1, 3}) rig.computers[machine].install(fleet);
  rig.run_for(12 * kSecond);
  rig.computers[4].install(fleet);
  rig.run_for(2 * kSecond);
  EXPECT_EQ(ids_of(observe(4, {.exclude = Ids{2, 3, 6}}).readers), Ids{1});
}

TEST_F(ReliableHolders, AReaderIsNamedAheadOfAMainReceiverWithABacklog) {
  std::deque<std::uint64_t> read;  // By worker 2, four times a second.
  for (int count = 0; count < 1000; ++count, rig.run_for(5 * kMillisecond)) {
    if (count % 50 == 0) {
      ASSERT_TRUE(rig.send(kSubject, 2, {}));
    }
    ASSERT_TRUE(rig.send(kSubject, 1, {}));
    if (count % 4 == 3) std::ignore = rig.receive(1);
    if (const Result<Message> message = rig.receive(2)) read.push_back(message->send_count);
  }
  const Freshest answer = observe(4);
  EXPECT_TRUE(answer.coverage.reliable);
  EXPECT_GE(answer.readers[0].send_count, read[read.size() - 7]);
}

TEST_F(ReliableHolders, TheLastReadersAreKeptWhereverTheyAre) {
  pass_on(kSubject, {1, 2, 5, 10, 15});
  restart(4);
  rig.run_for(kSecond);
  const Freshest answer = observe(3, {.exclude = Ids{10, 15}});
  EXPECT_TRUE(answer.coverage.reliable);
  EXPECT_EQ(answer.readers[0].worker, 5);
  EXPECT_EQ(ids_of(observe(3, {.exclude = Ids{2, 5, 10, 15}}).readers), Ids{1});
}

TEST_F(ReliableHolders, ALostReaderIsNamedThoughTheAskerReadLater) {
  pass_on(kSubject, {1, 2, 3});
  crash(2);
  for (int round = 0; round < 2; ++round) {
    rig.run_for(2 * kSecond);
    const Freshest answer = ask_as(3);
    EXPECT_TRUE(answer.coverage.reliable);
    EXPECT_EQ(answer.readers[0].worker, 1);
    EXPECT_EQ(answer.lost_reader.worker, 2);
    pass_on(kSubject, {3});
  }
}

TEST_F(ReliableHolders, ALostReaderIsNamedThoughItIsExcludedOrTheAskersPredecessor) {
  pass_on(kSubject, {6, 7, 8, 1, 2, 3});
  crash(2);
  restart(3);
  rig.run_for(2 * kSecond);
  for (const Freshest& answer : {ask_as(3), observe(4, {.exclude = Ids{3}})})
    EXPECT_GT(answer.lost_reader.send_count, answer.readers[0].send_count);
}

TEST_F(ReliableHolders, AQuietSubjectsNextReliableAnswerHasTheHeirs) {
  pass_on(kSubject, {1, 2, 6, 7, 3});
  crash(3);
  ASSERT_TRUE(rig.run_until([&] { return observe(4).holders[0].worker != 3; }, kSecond));
  EXPECT_TRUE(rig.run_until([&] { return observe(4).coverage.reliable; }, 5 * kSecond / 4));
  EXPECT_EQ(ids_of(observe(4).holders), (Ids{7, 6, 2, 1}));
}

// Machine 2 is heard, but hears neither a nomination nor a canvass.
TEST_F(ReliableHolders, AnEndedSubjectsAnswerWaitsForEveryMachineThatIsHeard) {
  pass_on(kSubject, {1});
  ASSERT_TRUE(rig.send(kSubject, 2, {}));
  ASSERT_TRUE(rig.send(kSubject, 7, {}));
  rig.run_for(kSecond);
  for (const std::size_t other : {0, 1, 3, 4})
    rig.network.path(rig.computers[other].station, rig.computers[2].station).held = true;
  ASSERT_TRUE(rig.receive(2));
  crash(kSubject);
  rig.run_for(700 * kMillisecond);
  const Freshest answer = observe(4);
  ASSERT_EQ(ids_of(answer.readers), Ids{1});
  EXPECT_FALSE(answer.coverage.reliable);
}

class ReliableCoarseHolders : public ReliableHolders {
 protected:
  ReliableCoarseHolders() : ReliableHolders(with_resolution(100 * kMillisecond)) {}
};

TEST_F(ReliableCoarseHolders, NoStaleHolderWinsWhenTheReceiverOfAStreamCrashes) {
  pass_on(kSubject, {3});
  stream(3 * kSecond);
  const Stamp known = rig.endpoint(2).knows(kSubject);
  crash(1);
  ASSERT_TRUE(rig.run_until([&] { return observe(4).holders[0].worker != 1; }, kSecond));
  expect_reliable_winner(known, 2 * kSecond);
}

class ReliableVeryCoarseHolders : public ReliableHolders {
 protected:
  ReliableVeryCoarseHolders() : ReliableHolders(with_resolution(20 * kSecond)) {}
};

TEST_F(ReliableVeryCoarseHolders, AnHeirDoesNotWaitForTheResolution) {
  pass_on(kSubject, {5});
  pass_on(5, {1});
  const Stamp known = rig.endpoint(1).knows(kSubject);
  cut_power(0);
  expect_reliable_winner(known, 3 * kSecond);
}

TEST_F(ReliableVeryCoarseHolders, NorDoesOneOfAnEarlierIncarnation) {
  pass_on(kSubject, {2, 3});
  rig.endpoint(kSubject).tick(rig.computers[0].now());
  pass_on(kSubject, {1});
  const Stamp known = rig.endpoint(1).knows(kSubject);
  restart(kSubject);
  pass_on(kSubject, {4});
  rig.run_for(kSecond);
  pass_on(1, {7});
  crash(1);
  rig.run_for(100 * kMillisecond);
  expect_reliable_winner(known, 2 * kSecond, {.incarnation = known.incarnation});
}

class ReliableOnDemand : public ReliableHolders {
 protected:
  static Fleet patient_fleet() {
    Fleet fleet = with_resolution(0);
    fleet.settings.silence_threshold = Duration(30 * kSecond);
    return fleet;
  }
  ReliableOnDemand() : ReliableHolders(patient_fleet()) {
    for (Computer& computer : rig.computers) computer.tuning.answers.most_columns_in_full = 0;
  }
};

TEST_F(ReliableOnDemand, TheWaitForAnHeirCountsFromTheLoss) {
  rig.computers[4].asked_rows.insert(kAskedAboutHolders);
  rig.run_for(kSecond);
  pass_on(kSubject, {1, 2});
  crash(2);
  rig.run_for(1300 * kMillisecond);
  EXPECT_TRUE(observe(4).coverage.reliable);
  EXPECT_EQ(ids_of(observe(4).holders), Ids{1});
}

TEST_F(ReliableHolders, NoneIsStaleJustAfterACutHeals) {
  for (const Computer& a : rig.computers) {
    for (const Computer& b : rig.computers)
      rig.network.path(a.station, b.station).delay = 20 * kMillisecond;
  }
  pass_on(kSubject, {1});
  change_links(0, &Rig::cut);
  rig.run_for(2 * kSecond);
  rig.endpoint(kSubject).tick(rig.computers[0].now());
  pass_on(kSubject, {5});
  rig.run_for(5 * kSecond);
  change_links(0, &Rig::mend);
  const Computer& here = rig.computers[2];
  const auto is_sure_and_back = [&] {
    return observe(2).coverage.reliable &&
           ViewReader(*here.view(), nullptr).presence(5, here.now()).cause == Cause::none;
  };
  ASSERT_TRUE(rig.run_until(is_sure_and_back, 5 * kSecond));
  EXPECT_EQ(observe(2).holders[0].worker, 5);
}

TEST_F(ReliableHolders, NoneIsReliableOnceARaisedThresholdBringsUnheardWorkersBack) {
  pass_on(kSubject, {1});
  change_links(0, &Rig::cut);
  rig.run_for(4 * kSecond);
  ASSERT_TRUE(observe(2).coverage.reliable);
  Fleet fleet = rig.computers[2].fleet;
  fleet.settings.silence_threshold = Duration(60 * kSecond);
  rig.computers[2].install(fleet);
  rig.run_for(100 * kMillisecond);
  EXPECT_FALSE(observe(2).coverage.reliable);
}

class PatientFleet : public Asking {
 protected:
  static Fleet with_long_threshold() {
    Fleet fleet = with_resolution(0);
    fleet.settings.silence_threshold = Duration(8 * kSecond);
    return fleet;
  }
  PatientFleet() : Asking(with_long_threshold()) {}
};

TEST_F(PatientFleet, AMachineThatTheAskersFileLacksIsWaitedForToo) {
  Fleet fleet = rig.computers[0].fleet;
  fleet.machines.push_back(make_machine(kMachines));
  fleet.machines.back().witness = false;
  fleet.workers[5].machine = kMachines;
  ++fleet.workers[5].moves;
  crash(5);
  for (const std::size_t machine : {0, 1, 3, 4}) rig.computers[machine].install(fleet);
  Computer& added = rig.add_computer(kMachines, fleet);
  ASSERT_TRUE(added.start_agent());
  auto moved = std::make_unique<WorkerProcess>(added, 5);
  ASSERT_TRUE(rig.run_until([&] { return moved->try_open(); }, 5 * kSecond));
  rig.run_for(kSecond);
  ASSERT_TRUE(observe(2).coverage.reliable);
  change_links(kMachines, &Rig::cut);
  rig.run_for(2500 * kMillisecond);
  EXPECT_FALSE(observe(2).coverage.reliable);
}

TEST_F(PatientFleet, NoAnswerIsReliableWhileAWorkerIsNeitherHeardNorSilent) {
  pass_on(kSubject, {1});
  change_links(0, &Rig::cut);
  rig.endpoint(kSubject).tick(rig.computers[0].now());
  rig.require_delivery(kSubject, 5);
  rig.run_for(2 * kSecond);
  EXPECT_EQ(observe(2).machines_behind, 1U);
  const auto is_reliable = [&] { return observe(2).coverage.reliable; };
  EXPECT_FALSE(rig.run_until(is_reliable, 5 * kSecond));
  EXPECT_TRUE(rig.run_until(is_reliable, 3 * kSecond));
  EXPECT_EQ(observe(2).holders[0].worker, 1);
  change_links(0, &Rig::mend);
  EXPECT_TRUE(rig.run_until([&] { return is_reliable() && observe(2).holders[0].worker == 5; },
                            5 * kSecond));
}

}  // namespace
}  // namespace hearsay::sim::reliable_holders_test
