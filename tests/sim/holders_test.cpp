// Cases of `freshest` that random runs reach too seldom.
#include <gtest/gtest.h>

#include <map>
#include <set>

#include "sim/world/agent_process.hpp"
#include "sim/world/rig.hpp"

namespace hearsay::sim::holders_test {
namespace {

// Worker w is on machine w % 5.
constexpr std::size_t kMachines = 5;
constexpr WorkerId kSubject = 0;

Fleet with_coarse_events() {
  Fleet fleet = make_fleet(kMachines, 4 * kMachines);
  fleet.settings.event_resolution = Duration(100 * kMillisecond);
  return fleet;
}

class FiveMachines : public testing::Test {
 protected:
  explicit FiveMachines(Fleet file = make_fleet(kMachines, 4 * kMachines))
      : fleet(std::move(file)) {}

  void SetUp() override {
    ASSERT_TRUE(rig.boot());
    rig.run_for(2 * kSecond);
  }

  void pass_on(WorkerId from, std::initializer_list<WorkerId> receivers) {
    for (const WorkerId to : receivers) rig.require_delivery(from, to);
    rig.run_for(kSecond);
  }

  ViewReader observer(std::size_t machine) { return {*rig.computers[machine].view(), nullptr}; }
  Path& path(std::size_t from, std::size_t to) {
    return rig.network.path(rig.computers[from].station, rig.computers[to].station);
  }

  Fleet fleet;
  Rig rig{fleet};
};

class RunnersUp : public FiveMachines {
 protected:
  RunnersUp() = default;
  explicit RunnersUp(Fleet file) : FiveMachines(std::move(file)) {}

  // Those that an observer on this machine is given.
  std::set<std::size_t> holders(std::size_t machine) {
    const Freshest answer = observer(machine).freshest(kSubject, {}, rig.computers[machine].now());
    std::set<std::size_t> workers;
    for (const Holder& holder : answer.holders) workers.insert(holder.worker);
    return workers;
  }
  std::set<std::size_t> holding_machines(std::size_t machine) {
    std::set<std::size_t> machines;
    for (const std::size_t worker : holders(machine)) machines.insert(worker % kMachines);
    return machines;
  }

  // Machine 1 fills the table, and machine 3 holds the event too, but is not named.
  void spread_through(WorkerId first) {
    pass_on(kSubject, {first});
    pass_on(first, {1, 6, 11, 16});
    pass_on(first, {18});
  }

  void cut(std::size_t from, std::size_t to) { ++path(from, to).cuts; }
};

// Its own machine has not been told, and goes on reporting it as alive.
TEST_F(RunnersUp, ARetiredHolderMakesRoomForAnother) {
  constexpr WorkerId kRetired = 2;
  spread_through(kRetired);
  ASSERT_EQ(holding_machines(4), (std::set<std::size_t>{1, 2}));

  fleet.workers[kRetired].retired = true;
  for (const std::size_t machine : {0, 1, 3, 4}) {
    rig.computers[machine].fleet = fleet;
    rig.computers[machine].agent()->note_new_fleet();
  }
  rig.run_for(kSecond);
  EXPECT_EQ(holding_machines(4), (std::set<std::size_t>{1, 3}));
}

// All other machines still count it, and so see no need for another.
TEST_F(RunnersUp, AHolderRetiredOnlyByTheAskersFileMakesRoomForAnother) {
  constexpr WorkerId kRetired = 2;
  spread_through(kRetired);
  ASSERT_EQ(holding_machines(4), (std::set<std::size_t>{1, 2}));

  rig.computers[4].fleet.workers[kRetired].retired = true;
  rig.computers[4].agent()->note_new_fleet();
  rig.run_for(kSecond);
  EXPECT_EQ(holding_machines(4), (std::set<std::size_t>{1, 3}));
}

TEST_F(RunnersUp, HoldersThatAreCutOffAreReplacedBeforeTheyCountAsSilent) {
  pass_on(kSubject, {3, 4, 1, 2, 6, 7});
  ASSERT_EQ(holders(0), (std::set<std::size_t>{1, 2, 6, 7}));

  for (const std::size_t far : {1, 2}) {
    for (const std::size_t near : {0, 3, 4}) rig.cut(rig.computers[far], rig.computers[near]);
  }
  const auto has_gap = [&] {
    const Freshest answer = observer(0).freshest(kSubject, {}, rig.computers[0].now());
    return answer.readers.empty() || holding_machines(0).size() < 2;
  };
  EXPECT_FALSE(rig.run_until(has_gap, 2 * kSecond));
  EXPECT_EQ(holders(0), (std::set<std::size_t>{3, 4}));
}

TEST_F(RunnersUp, ThoseThatAreOverdueKeepTheirPlaces) {
  pass_on(kSubject, {3, 4, 1, 2, 6, 7});
  const std::set<std::size_t> best{1, 2, 6, 7};
  ASSERT_EQ(holders(0), best);

  std::map<std::size_t, std::unique_ptr<WorkerProcess>> paused;
  for (const std::size_t worker : best) paused[worker] = std::move(rig.workers[worker]);
  rig.run_for(850 * kMillisecond);
  ASSERT_EQ(holders(0), best);

  for (auto& [worker, process] : paused) rig.workers[worker] = std::move(process);
  rig.run_for(kSecond);
  EXPECT_EQ(holders(0), best);
}

TEST_F(RunnersUp, TheHeirsOfTwoOverdueWinnersDoNotPushOutTheOnlyOtherMachine) {
  pass_on(kSubject, {2, 11, 5, 6, 1});
  const std::array paused{std::move(rig.workers[1]), std::move(rig.workers[6])};
  EXPECT_FALSE(rig.run_until([&] { return !holders(4).contains(2); }, 900 * kMillisecond));
}

// Machine 4 still hears the best holders, so it has no reason to offer its own. Machine 3 can hear
// them only through machine 4, and has no route to them.
TEST_F(RunnersUp, MachinesBehindAOneWayCutAgreeOnThem) {
  pass_on(kSubject, {3, 8, 4});
  rig.endpoint(kSubject).tick(rig.computers[0].now());
  pass_on(kSubject, {1, 2, 6, 7});
  ASSERT_EQ(holding_machines(4), (std::set<std::size_t>{1, 2}));

  for (const std::size_t far : {0, 1, 2}) {
    cut(4, far);
    cut(3, far);
    cut(far, 3);
  }
  rig.run_for(2 * kSecond);
  ASSERT_EQ(holding_machines(4), (std::set<std::size_t>{1, 2}));
  EXPECT_EQ(holding_machines(3), holding_machines(4));
}

TEST_F(RunnersUp, ABusySubjectWithOneReceiverHasOneOnAThirdMachine) {
  for (int round = 0; round < 100; ++round) {
    rig.require_delivery(kSubject, 1);
    if (round >= 20) rig.require_delivery(1, 2);
    rig.run_for(10 * kMillisecond);
  }
  EXPECT_EQ(holding_machines(4), (std::set<std::size_t>{1, 2}));
}

TEST_F(RunnersUp, NewWinnersOnOneMachineDoNotPushOutTheOnlyOther) {
  pass_on(kSubject, {2});
  for (int round = 0; round < 100; ++round) {
    rig.require_delivery(kSubject, 1 + round / 10 % 4 * kMachines);
    ASSERT_TRUE(holding_machines(4).contains(2));
  }
  EXPECT_EQ(holding_machines(4), (std::set<std::size_t>{1, 2}));
}

TEST_F(RunnersUp, ExcludingAWholeTableGivesTheBestOfTheOtherRows) {
  pass_on(kSubject, {13, 3, 14, 4, 8, 9, 1, 2, 6, 7});
  const std::array<WorkerId, 4> table{1, 2, 6, 7};
  ASSERT_EQ(holders(0), std::set<std::size_t>(table.begin(), table.end()));

  const Freshest answer = observer(0).freshest(kSubject, {table}, rig.computers[0].now());
  std::vector<WorkerId> named;
  for (const Holder& holder : answer.holders) {
    named.push_back(holder.worker);
    EXPECT_EQ(holder.stamp, rig.endpoint(holder.worker).knows(kSubject));
  }
  EXPECT_EQ(named, (std::vector<WorkerId>{9, 8, 4, 14}));
}

TEST_F(RunnersUp, ALostHoldersPlaceGoesToTheBestThoughItsAgentIsPaused) {
  pass_on(kSubject, {4, 3, 1, 2, 6, 7});
  rig.run_for(kSecond);
  ASSERT_EQ(holders(0), (std::set<std::size_t>{1, 2, 6, 7}));

  rig.computers[3].pause_agent(true);
  rig.workers[1].reset();
  ASSERT_TRUE(rig.run_until([&] { return holders(0).contains(3); }, 500 * kMillisecond));
  rig.computers[3].pause_agent(false);
  rig.run_for(kSecond);
  EXPECT_EQ(holders(0), (std::set<std::size_t>{2, 3, 6, 7}));
}

class RunnersUpWithAnOldFile : public RunnersUp {
 protected:
  static constexpr std::size_t kBehind = 3;
  static constexpr WorkerId kAdded = 4 * kMachines - 1;

  RunnersUpWithAnOldFile() {
    rig.computers[kBehind].fleet.workers.pop_back();
    rig.computers[kBehind].lacks_room_for_names = true;
  }
};

TEST_F(RunnersUpWithAnOldFile, AHolderThatItLacksDoesNotKeepOutAnotherHoweverLongThatLasts) {
  pass_on(kSubject, {kAdded});
  pass_on(kAdded, {1, 6, 11, 16});
  pass_on(kAdded, {2});
  EXPECT_EQ(holding_machines(kBehind), (std::set<std::size_t>{1, 2}));

  rig.run_for(30 * kSecond);
  rig.endpoint(kSubject).tick(rig.computers[0].now());
  pass_on(kSubject, {kAdded, 1, 6, 11});
  EXPECT_EQ(holding_machines(kBehind), (std::set<std::size_t>{1, 2}));
}

class CoarseRunnersUp : public RunnersUp {
 protected:
  CoarseRunnersUp() : RunnersUp(with_coarse_events()) {}
};

// The first message of each event goes to worker 1, so worker 2 has always read a later one.
TEST_F(CoarseRunnersUp, ABusySubjectsSecondReceiverIsOneThoughItIsNeverNominated) {
  for (int round = 0; round < 50; ++round) {
    for (const WorkerId receiver : {1, 2}) rig.require_delivery(kSubject, receiver);
    rig.run_for(10 * kMillisecond);
  }
  EXPECT_EQ(holders(4), (std::set<std::size_t>{1, 2}));
}

class MissedRunnersUp : public CoarseRunnersUp, public testing::WithParamInterface<Time> {};

// A busy subject's holder is repeated only once it has stood for a while, so each claim needs its
// own repeats. Those that come round for every subject could help at only one of the two starts.
TEST_P(MissedRunnersUp, ABusySubjectsAreRepeatedAfterTheirLastClaim) {
  rig.run_for(GetParam());
  rig.computers[4].kill_agent();
  for (int event = 0; event < 2; ++event) {
    rig.require_delivery(kSubject, 1);
    rig.run_for(100 * kMillisecond);
  }
  ASSERT_TRUE(rig.computers[4].start_agent());
  for (int round = 0; round < 14; ++round) {
    rig.require_delivery(kSubject, 2);
    rig.run_for(45 * kMillisecond);
  }
  EXPECT_EQ(holders(4), (std::set<std::size_t>{1, 2}));
}

INSTANTIATE_TEST_SUITE_P(Starts, MissedRunnersUp,
                         testing::Values(100 * kMillisecond, 500 * kMillisecond));

// Worker 4 learns of the event before its machine has heard any claim to it.
TEST_F(FiveMachines, AnOldEventThatIsNewToAMachineKeepsItsAge) {
  const Computer& late = rig.computers[4];
  const auto unheard_for = [&] { return observer(4).presence(kSubject, late.now()).unheard_for; };
  rig.computers[4].kill_agent();
  pass_on(kSubject, {1});
  rig.run_for(2 * kSecond);
  ASSERT_TRUE(rig.computers[4].start_agent());
  rig.require_delivery(1, 4);
  EXPECT_FALSE(rig.run_until([&] { return unheard_for().count() < 3 * kSecond; }, 2 * kSecond));
  EXPECT_NEAR(seconds(unheard_for().count()), 5, 0.3);
  EXPECT_NEAR(seconds(observer(4).freshest(kSubject, {}, late.now()).holders[0].age.count()), 5,
              0.3);
}

class LastReader : public FiveMachines {
 protected:
  static constexpr std::size_t kAsking = 4;

  LastReader() : FiveMachines(with_coarse_events()) {}

  Time now() { return rig.computers[kAsking].now(); }
  Incarnation in_the_roster() { return rig.computers[kAsking].view()->life(kSubject).incarnation; }

  // As a coordinator asks: by the subject's presence, and then for that incarnation or the one
  // before. Nothing unless the answer is about the lost one.
  std::optional<WorkerId> last_reader(const ViewReader& queries, Incarnation lost) {
    const bool restarted = queries.presence(kSubject, now()).incarnation != lost;
    const Ranking readers =
        queries.freshest(kSubject, {.previous_incarnation = restarted}, now()).readers;
    if (readers.empty() || readers[0].stamp.incarnation != lost) return std::nullopt;
    return readers[0].worker;
  }

  Incarnation crash() {
    const Incarnation lost = rig.endpoint(kSubject).incarnation();
    rig.workers[kSubject].reset();
    return lost;
  }
  Incarnation restart() {
    auto process = std::make_unique<WorkerProcess>(rig.computers[0], kSubject);
    EXPECT_TRUE(rig.run_until([&] { return process->try_open(); }, kSecond));
    rig.workers[kSubject] = std::move(process);
    return rig.endpoint(kSubject).incarnation();
  }
  // The asking machine hears no more of the subject's for a while, but still hears the others.
  void hold_bulletins() { path(0, kAsking).held = true; }
};

TEST_F(LastReader, ACrashLoopDoesNotHideTheIncarnationBeforeIt) {
  rig.require_delivery(kSubject, 1);
  rig.run_for(2 * kSecond);
  std::vector<Incarnation> lost;
  for (int count = 0; count < 6; ++count) {
    lost.push_back(crash());
    restart();
    rig.require_delivery(kSubject, 2);
    rig.run_for(300 * kMillisecond);
  }
  const ViewReader queries(*rig.computers[kAsking].view(), nullptr);
  const Freshest first = queries.freshest(kSubject, {.incarnation = lost.front()}, now());
  ASSERT_FALSE(first.readers.empty());
  EXPECT_EQ(first.readers[0].worker, 1);
  EXPECT_EQ(first.readers[0].stamp.incarnation, lost.front());
  EXPECT_EQ(queries.freshest(kSubject, {}, now()).earlier, lost.back());
  EXPECT_EQ(queries.freshest(kSubject, {.incarnation = lost.back()}, now()).earlier, lost.front());
  EXPECT_TRUE(queries.freshest(kSubject, {.incarnation = lost[2]}, now()).holders.empty());
}

TEST_F(LastReader, StaysNamedWhenAClaimAboutTheSuccessorOvertakesItsBulletin) {
  pass_on(kSubject, {1, 2});
  const Incarnation lost = crash();
  rig.run_for(3 * kSecond);
  const ViewReader queries = observer(kAsking);
  ASSERT_EQ(last_reader(queries, lost), 2);

  hold_bulletins();
  const Incarnation successor = restart();
  rig.require_delivery(kSubject, 3);
  ASSERT_TRUE(rig.run_until([&] { return queries.knows(kSubject).incarnation != lost; }, kSecond));
  ASSERT_EQ(in_the_roster(), lost);

  const Presence presence = queries.presence(kSubject, now());
  EXPECT_EQ(presence.incarnation, successor);
  EXPECT_EQ(presence.restarts, 1U);
  EXPECT_EQ(presence.cause, Cause::none);
  EXPECT_FALSE(rig.run_until([&] { return last_reader(queries, lost) != 2; }, 2 * kSecond));
  EXPECT_EQ(in_the_roster(), successor);
}

TEST_F(LastReader, StaysNamedWhenTheBulletinComesFirst) {
  pass_on(kSubject, {1, 2});
  const Incarnation lost = crash();
  const Incarnation successor = restart();
  const auto is_wrong = [&] { return last_reader(observer(kAsking), lost) != 2; };
  EXPECT_FALSE(rig.run_until(is_wrong, kSecond));
  ASSERT_EQ(in_the_roster(), successor);
  ASSERT_TRUE(rig.send(kSubject, 3, {}));
  EXPECT_FALSE(rig.run_until(is_wrong, kSecond));
  EXPECT_EQ(observer(kAsking).knows(kSubject).incarnation, successor);
}

TEST_F(LastReader, IsNamedToAWorkerThatKnowsOfTheSuccessorBeforeItsMachineDoes) {
  pass_on(kSubject, {1, 2});
  const Incarnation lost = crash();
  rig.run_for(3 * kSecond);
  hold_bulletins();
  const Incarnation successor = restart();
  // As a message, or a cell of another's row, would teach it.
  rig.endpoint(kAsking).learn(kSubject, {successor, 1});
  const ViewReader queries = rig.workers[kAsking]->queries();
  ASSERT_EQ(in_the_roster(), lost);

  const Presence presence = queries.presence(kSubject, now());
  EXPECT_EQ(presence.incarnation, successor);
  EXPECT_EQ(presence.cause, Cause::none);
  EXPECT_EQ(last_reader(queries, lost), 2);
}

TEST_F(LastReader, OfASuccessorThatDiedWithItsMachineBeforeAnyBulletinCame) {
  pass_on(kSubject, {2});
  const Incarnation first = crash();
  rig.run_for(kSecond);
  for (const std::size_t machine : {1, 2, 4}) path(0, machine).held = true;
  const Incarnation second = restart();
  rig.require_delivery(kSubject, 3);
  for (WorkerId worker = 0; worker < 4 * kMachines; worker += kMachines)
    rig.workers[worker].reset();
  rig.computers[0].power_off();
  for (const std::size_t machine : {1, 2, 4}) {
    for (const LinkId link : rig.computers[machine].station.links) {
      if (rig.network.peer_station(link) == &rig.computers[0].station) rig.network.swallow(link);
    }
    path(0, machine).held = false;
  }
  // Machine 3 has had the roll, and would pass it on if it were asked.
  rig.lose_records(Record::roll_asks);
  rig.run_for(kSecond);
  ASSERT_EQ(in_the_roster(), first);
  const ViewReader queries = observer(kAsking);
  EXPECT_EQ(last_reader(queries, first), 2);
  EXPECT_EQ(last_reader(queries, second), 3);
  EXPECT_EQ(queries.presence(kSubject, now()).cause, Cause::machine_unheard);
}

TEST_F(LastReader, IsNamedThoughItReadsLongAfterABusySuccessorStarted) {
  pass_on(kSubject, {1, 2});
  ASSERT_TRUE(rig.send(kSubject, 3, {}));
  rig.run_for(kSecond);
  const Incarnation lost = crash();
  restart();
  const auto keep_busy = [&](Time duration) {
    for (const Time end = now() + duration; now() < end; rig.run_for(10 * kMillisecond)) {
      for (const WorkerId receiver : {1, 2}) rig.require_delivery(kSubject, receiver);
    }
  };
  keep_busy(10 * kSecond);
  ASSERT_EQ(last_reader(observer(kAsking), lost), 2);

  ASSERT_TRUE(rig.receive(3));
  keep_busy(300 * kMillisecond);
  EXPECT_EQ(last_reader(observer(kAsking), lost), 3);
}

// All the messages share one event, and nobody is left to nominate their readers.
TEST_F(LastReader, IsFoundThoughItsSubjectsAgentIsGone) {
  const std::array<WorkerId, 4> readers{1, 2, 3, 6};
  for (const WorkerId reader : readers) ASSERT_TRUE(rig.send(kSubject, reader, {}));
  rig.run_for(kSecond);
  const Incarnation lost = crash();
  rig.computers[0].kill_agent();

  rig.computers[kAsking].asked_rows.insert(kAskedAboutSubject + kSubject);
  Time limit = 600 * kMillisecond;  // The first must wait for a deputy.
  for (const WorkerId reader : readers) {
    ASSERT_TRUE(rig.receive(reader));
    EXPECT_TRUE(rig.run_until([&] { return last_reader(observer(kAsking), lost) == reader; },
                              std::exchange(limit, 300 * kMillisecond)));
  }
}

TEST_F(LastReader, DoesNotWaitAgainForEachEarlierReader) {
  const std::array<WorkerId, 4> readers{1, 2, 3, 6};
  for (const WorkerId reader : readers) ASSERT_TRUE(rig.send(kSubject, reader, {}));
  rig.run_for(kSecond);
  const Incarnation lost = crash();
  rig.computers[0].kill_agent();

  const Time began = now();
  for (const WorkerId reader : readers) {
    ASSERT_TRUE(rig.receive(reader));
    ASSERT_TRUE(
        rig.run_until([&] { return last_reader(observer(kAsking), lost) == reader; }, kSecond));
  }
  EXPECT_LT(now() - began, 300 * kMillisecond);
}

class LapsedSubject : public testing::Test {
 protected:
  void SetUp() override {
    for (Computer& computer : rig.computers) computer.tuning.answers.most_columns_in_full = 0;
    ASSERT_TRUE(rig.boot());
    rig.run_for(2 * kSecond);
    for (int claims = 0; claims < 3; ++claims) {
      const Stamp before = answer().holders[0].stamp;
      for (const Time end = rig.timeline.now() + kSecond; answer().holders[0].stamp == before;) {
        ASSERT_LT(rig.timeline.now(), end);
        rig.require_delivery(kSubject, 1);
        rig.require_delivery(kSubject, 4);
      }
    }
  }
  [[nodiscard]] Freshest answer(const FreshestOptions& options = {}) const {
    const Computer& asker = rig.computers.back();
    return ViewReader(*asker.view(), nullptr)
        .freshest(kSubject, options, asker.now(), [&](AskId ask) { asker.asked_rows.insert(ask); });
  }

  Rig rig{make_fleet(6, 6)};
};

// The subject's agent takes this much off the time of a claim, and no more.
TEST_F(LapsedSubject, ASecondHandHolderDatesItsStampWithin400Ms) {
  rig.computers[0].kill_agent();
  const Stamp later = rig.endpoint(kSubject).tick(rig.computers[0].now());
  rig.endpoint(2).learn(kSubject, later);
  rig.require_delivery(2, 3);
  rig.workers[2].reset();
  const Time learnt_at = rig.timeline.now();
  ASSERT_TRUE(rig.run_until([&] { return answer().holders[0].stamp == later; }, kSecond));
  EXPECT_GT(answer().holders[0].age.count(), rig.timeline.now() - learnt_at - 400 * kMillisecond);
}

TEST_F(LapsedSubject, ItsLastReaderDoesNotWaitForMoreOnceItHasASuccessor) {
  rig.require_delivery(kSubject, 2);
  rig.computers[0].kill_agent();
  rig.workers[kSubject].reset();
  rig.workers[kSubject] = std::make_unique<WorkerProcess>(rig.computers[0], kSubject);
  const auto is_named = [&] {
    return answer({.previous_incarnation = true}).readers[0].worker == 2;
  };
  ASSERT_TRUE(rig.boot());
  EXPECT_TRUE(rig.run_until(is_named, 400 * kMillisecond));
}

TEST(Nominations, DoNotOvertakeTheirLargeMessages) {
  Fleet fleet = make_fleet(3, 3);
  fleet.settings.max_message_bytes = 1 << 20;
  fleet.settings.worker_memory = 64 << 20;
  fleet.settings.event_resolution = Duration(2 * kSecond);
  Rig rig(fleet);
  for (Computer& a : rig.computers) {
    for (Computer& b : rig.computers)
      rig.network.path(a.station, b.station).delay = 60 * kMillisecond;
  }
  ASSERT_TRUE(rig.boot());
  rig.run_for(2 * kSecond);
  rig.require_delivery(kSubject, 1);
  rig.run_for(300 * kMillisecond);
  const Stamp later = rig.endpoint(kSubject).tick(rig.computers[0].now());
  // The channel stays busy after the first has arrived.
  while (rig.send(kSubject, 2, std::vector<std::byte>(200'000))) {
  }
  ASSERT_TRUE(rig.run_until([&] { return rig.receive(2).has_value(); }, kSecond));
  const auto is_claimed = [&] {
    const Freshest answer =
        rig.workers[kSubject]->queries().freshest(kSubject, {}, rig.computers[0].now());
    return answer.holders[0].stamp >= later;
  };
  EXPECT_TRUE(rig.run_until(is_claimed, 400 * kMillisecond));
}

}  // namespace
}  // namespace hearsay::sim::holders_test
