// `hold`, and the keepers that `freshest` names.
#include <gtest/gtest.h>

#include <map>

#include "sim/world/rig.hpp"

namespace hearsay::sim::keepers_test {
namespace {

// The limits for a live subject and for a dead one.
constexpr Time kLiveDue = 50 * kMillisecond;
constexpr Time kDeadDue = 200 * kMillisecond;

class Keepers : public testing::Test {
 protected:
  explicit Keepers(const Fleet& fleet = make_fleet(5, 20)) : rig(fleet) {}
  void SetUp() override {
    ASSERT_TRUE(rig.boot());
    rig.run_for(2 * kSecond);
  }

  Result<> hold(WorkerId keeper, WorkerId q, Stamp stamp) {
    Result<> held = rig.endpoint(keeper).hold(q, stamp, rig.computer_of(keeper).now());
    rig.workers[keeper]->ring_if_needed();
    return held;
  }
  // The subject sends a new state, and the keeper holds it.
  Stamp hand_over(WorkerId q, WorkerId keeper) {
    rig.endpoint(q).tick(rig.computer_of(q).now());
    rig.require_delivery(q, keeper);
    const Stamp stamp = rig.endpoint(q).knows(q);
    EXPECT_TRUE(hold(keeper, q, stamp));
    return stamp;
  }
  Freshest freshest(std::size_t machine, WorkerId q, const FreshestOptions& options = {}) {
    const Computer& computer = rig.computers[machine];
    return ViewReader(*computer.view(), nullptr).freshest(q, options, computer.now());
  }
  std::vector<WorkerId> keepers(std::size_t machine, WorkerId q,
                                const FreshestOptions& options = {}) {
    std::vector<WorkerId> ids;
    for (const Holder& keeper : freshest(machine, q, options).keepers) ids.push_back(keeper.worker);
    return ids;
  }
  void restart(WorkerId worker) {
    rig.workers[worker].reset();
    rig.workers[worker] = std::make_unique<WorkerProcess>(rig.computer_of(worker), worker);
    ASSERT_TRUE(rig.boot());
  }

  using Ids = std::vector<WorkerId>;
  Rig rig;
};

TEST_F(Keepers, AFeedDoesNotVouchForAWorkerOfWhichItsMachineSaysNothing) {
  hand_over(0, 1);
  rig.run_for(kSecond);
  ASSERT_FALSE(freshest(4, 0).keepers[0].behind);
  const Computer& asker = rig.computers[4];
  asker.view()->vitals(1).steady.store(0);
  asker.view()->vitals(1).machine_heard_at.store(asker.now() - kFeedBehind);
  const Holder keeper = freshest(4, 0).keepers[0];
  EXPECT_TRUE(keeper.behind);
  EXPECT_GE(keeper.feed_age.count(), kFeedBehind);
}

TEST_F(Keepers, OneThatIsFarBehindIsLeftOutOrIfItIsBestMakesTheAnswerUnreliable) {
  hand_over(0, 1);
  const Stamp newest = hand_over(0, 2);
  rig.require_delivery(0, 3);
  ASSERT_TRUE(hold(3, 0, newest));
  rig.run_for(kSecond);
  const Computer& asker = rig.computers[4];
  const auto set_back = [&](WorkerId keeper, Time by) {
    asker.view()->header->feeds[rig.computer_of(keeper).index()].keepers.store(asker.now() - by);
  };
  set_back(1, kFeedFarBehind - kMillisecond);
  EXPECT_EQ(keepers(4, 0).size(), 3U);
  set_back(1, kFeedFarBehind);
  EXPECT_EQ(keepers(4, 0).size(), 2U);
  for (const WorkerId late : {2, 3}) {
    const auto other = static_cast<WorkerId>(5 - late);
    set_back(late, kFeedFarBehind);
    set_back(other, 0);
    EXPECT_EQ(keepers(4, 0), Ids{other});
    EXPECT_TRUE(freshest(4, 0).coverage.reliable);
  }
  set_back(1, 0);
  set_back(2, kFeedFarBehind);
  const Freshest answer = freshest(4, 0);
  ASSERT_EQ(answer.keepers.size(), 3U);
  EXPECT_TRUE(answer.keepers[0].behind && answer.keepers[0].stamp == newest);
  EXPECT_FALSE(answer.coverage.reliable);
}

TEST_F(Keepers, AreRankedByTheStampHeldAndNotByWhatTheyKnow) {
  hand_over(0, 1);
  hand_over(0, 2);
  rig.require_delivery(0, 1);
  rig.require_delivery(0, 3);
  rig.run_for(kSecond);
  EXPECT_EQ(freshest(4, 0).readers[0].worker, 3);
  EXPECT_EQ(keepers(4, 0), (Ids{2, 1}));
  EXPECT_EQ(keepers(4, 0, {.exclude = Ids{2}}), Ids{1});
}

TEST_F(Keepers, CannotClaimWhatTheyDoNotKnow) {
  const Stamp stamp = hand_over(0, 1);
  EXPECT_EQ(hold(1, 0, {stamp.incarnation, stamp.event + 1}).error().code, Errc::invalid_argument);
  EXPECT_EQ(hold(2, 0, stamp).error().code, Errc::invalid_argument);
  EXPECT_EQ(hold(0, 0, stamp).error().code, Errc::invalid_argument);
  EXPECT_EQ(hold(1, 0, {stamp.incarnation, 0}).error().code, Errc::invalid_argument);
  EXPECT_EQ(hold(1, 20, stamp).error().code, Errc::unknown_worker);
  rig.run_for(kLiveDue);
  EXPECT_EQ(keepers(4, 0), Ids{1});
  EXPECT_EQ(freshest(4, 0).keepers[0].stamp, stamp);
}

TEST_F(Keepers, AnEventThatOnlyAKeeperVouchesForIsNeitherShownNorLearnt) {
  const Stamp real = hand_over(0, 3);
  restart(0);
  rig.require_delivery(0, 1);
  ASSERT_TRUE(hold(1, 0, {real.incarnation, real.event + 1000}));
  rig.run_for(kSecond);
  const Freshest answer = rig.workers[2]->queries().freshest(0, {.incarnation = real.incarnation},
                                                             rig.computer_of(2).now());
  ASSERT_EQ(answer.keepers.size(), 2);
  EXPECT_EQ(answer.keepers[0].stamp, real);
  EXPECT_EQ(answer.keepers[1].worker, 1);
  EXPECT_FALSE(answer.keepers[1].stamp.known() || answer.coverage.reliable);
  EXPECT_NE(rig.endpoint(2).knows(0), (Stamp{real.incarnation, real.event + 1000}));

  // The true stamp, had at second hand.
  ASSERT_TRUE(hold(1, 0, real));
  rig.run_for(kLiveDue);
  EXPECT_EQ(freshest(4, 0).keepers[1].stamp, real);
  EXPECT_TRUE(freshest(4, 0).coverage.reliable);
}

// Above a resolution of 0, where a version is no event.
class KeepersOfVersions : public Keepers {
 protected:
  static Fleet fleet() {
    Fleet fleet = make_fleet(8, 8);
    fleet.settings.event_resolution = std::chrono::milliseconds(100);
    return fleet;
  }
  KeepersOfVersions() : Keepers(fleet()) {}
  Stamp publish() {
    const Stamp version = rig.endpoint(0).publish({}, rig.computers[0].now()).value();
    rig.workers[0]->ring_if_needed();
    return version;
  }
  void cut_power(std::size_t machine) {
    rig.workers[machine].reset();
    rig.computers[machine].power_off();
  }
};

// Worker 1 holds one message and a rival the next, under one stamp.
class TiedKeepers : public KeepersOfVersions {
 protected:
  void tie_with(WorkerId rival) {
    rig.run_for(kSecond);
    for (const WorkerId to : {WorkerId{1}, rival, WorkerId{3}})
      ASSERT_TRUE(rig.endpoint(0).try_send(to, {}, rig.computers[0].now()));
    rig.workers[0]->ring_if_needed();
    rig.run_for(kSecond);
    for (const WorkerId to : {WorkerId{1}, rival, WorkerId{3}}) {
      const auto message = rig.workers[to]->receive();
      ASSERT_TRUE(message);
      ASSERT_TRUE(to == 3 || hold(to, 0, message->stamp));
    }
    rig.run_for(2 * kSecond);
    const Ranking both = freshest(1, 0).keepers;
    ASSERT_EQ(both[0].worker, rival);
    ASSERT_EQ(both[0].stamp, both[1].stamp);
  }
};

TEST_F(TiedKeepers, TheLaterMessageCountsThoughItsKeeperIsFarBehind) {
  tie_with(2);
  const Computer& asker = rig.computers[4];
  asker.view()->header->feeds[2].keepers.store(asker.now() - kFeedFarBehind);
  EXPECT_FALSE(freshest(4, 0).coverage.reliable);
}

TEST_F(TiedKeepers, TheLaterMessageCountsThoughTheFleetFileLacksItsKeeper) {
  Fleet grown = fleet();
  grown.workers.push_back(make_worker(8, 0));
  for (Computer& computer : rig.computers) computer.lacks_room_for_names = computer.index() > 1;
  rig.computers[0].install(grown);
  rig.workers.emplace_back();
  restart(8);
  tie_with(8);
  rig.require_delivery(0, 3);
  rig.run_for(3 * kSecond);
  EXPECT_FALSE(freshest(4, 0).coverage.reliable);
  ASSERT_TRUE(hold(8, 0, {}));
  rig.run_for(kSecond);
  EXPECT_TRUE(freshest(4, 0).coverage.reliable);
}

class ManyTiedKeepers : public Keepers {
 protected:
  static Fleet fleet() {
    Fleet fleet = make_fleet(3, 30);
    fleet.settings.event_resolution = std::chrono::milliseconds(100);
    return fleet;
  }
  ManyTiedKeepers() : Keepers(fleet()) {}
};

// The first keeps its place as the only one on a third machine.
TEST_F(ManyTiedKeepers, OneThatKeptItsPlaceAboveBetterOnesIsNoReliableWinner) {
  const Ids in_turn{2, 1, 4, 7, 10, 13, 16, 19, 22};
  for (const WorkerId to : in_turn)
    ASSERT_TRUE(rig.endpoint(0).try_send(to, {}, rig.computers[0].now()));
  rig.workers[0]->ring_if_needed();
  rig.run_for(kSecond);
  for (const WorkerId to : in_turn) {
    const auto message = rig.workers[to]->receive();
    ASSERT_TRUE(message && hold(to, 0, message->stamp));
  }
  rig.require_delivery(0, 3);
  rig.run_for(3 * kSecond);
  Ids excluded;
  for (const WorkerId best : {22, 19, 16, 13, 10}) {
    const Freshest answer = freshest(2, 0, {.exclude = excluded});
    EXPECT_TRUE(answer.coverage.reliable) << best;
    EXPECT_EQ(answer.keepers[0].worker, best);
    excluded.push_back(best);
  }
  const Freshest answer = freshest(2, 0, {.exclude = excluded});
  EXPECT_EQ(answer.keepers[0].worker, 2);
  EXPECT_FALSE(answer.coverage.reliable);
}

TEST_F(KeepersOfVersions, AnInventedOneIsNeverNamed) {
  const Stamp real = hand_over(0, 1);
  hand_over(0, 2);
  const Stamp invented{real.incarnation, real.event + 100};
  ASSERT_TRUE(hold(2, 0, invented));
  for (int count = 0; count < 1000; ++count, rig.run_for(kMillisecond)) {
    for (const std::size_t machine : {2, 4}) {
      for (const Holder& keeper : freshest(machine, 0).keepers) ASSERT_LT(keeper.stamp, invented);
    }
  }
  // Nor does it become true when the subject gets that far.
  while (publish() < invented) rig.run_for(kMillisecond);
  rig.run_for(kSecond);
  EXPECT_EQ(keepers(4, 0), Ids{1});
  EXPECT_TRUE(freshest(4, 0).coverage.reliable);
}

TEST_F(KeepersOfVersions, ThoseWhoHoldEachInTurnAreAlwaysNamedWithARecentOne) {
  for (WorkerId keeper = 1; keeper < 8; ++keeper) rig.require_delivery(0, keeper);
  std::vector<Stamp> versions;
  for (int count = 0; count < 2000; ++count, rig.run_for(kMillisecond)) {
    versions.push_back(publish());
    if (count % 100 == 0) {
      for (WorkerId keeper = 1; keeper < 5; ++keeper) rig.require_delivery(0, keeper);
    }
    for (WorkerId keeper = 1; keeper < 5; ++keeper) ASSERT_TRUE(hold(keeper, 0, versions.back()));
    if (count < kLiveDue / kMillisecond) continue;
    const Freshest answer = freshest(7, 0);
    ASSERT_TRUE(answer.coverage.reliable && answer.keepers.size() == 4) << count;
    ASSERT_GE(answer.keepers[3].stamp, versions[count - kLiveDue / kMillisecond]) << count;
  }
}

TEST_F(KeepersOfVersions, OneIsVouchedForByItsCopiesOnceItsMachineIsGone) {
  for (WorkerId keeper = 1; keeper < 5; ++keeper) hand_over(0, keeper);
  const Stamp version = publish();
  rig.run_for(10 * kMillisecond);
  cut_power(0);
  for (WorkerId keeper = 1; keeper < 5; ++keeper) ASSERT_TRUE(hold(keeper, 0, version));
  rig.run_for(2 * kSecond);
  const Freshest answer = freshest(7, 0);
  ASSERT_EQ(answer.keepers.size(), 4U);
  EXPECT_EQ(answer.keepers[3].stamp, version);
  EXPECT_TRUE(answer.coverage.reliable);
}

TEST_F(KeepersOfVersions, OneThatNobodyCanVouchForLeavesItsKeeperLastAndTheAnswerUnreliable) {
  hand_over(0, 2);
  const Stamp real = hand_over(0, 1);
  for (std::size_t other = 1; other < 8; ++other) rig.cut(rig.computers[0], rig.computers[other]);
  const Stamp version = publish();
  ASSERT_TRUE(hold(2, 0, version));
  rig.run_for(3 * kSecond);
  const Freshest answer = freshest(7, 0);
  ASSERT_EQ(keepers(7, 0), (Ids{1, 2}));
  EXPECT_EQ(answer.keepers[0].stamp, real);
  EXPECT_FALSE(answer.keepers[1].stamp.known() || answer.keepers[1].behind);
  EXPECT_FALSE(answer.coverage.reliable);

  for (std::size_t other = 1; other < 8; ++other) rig.mend(rig.computers[0], rig.computers[other]);
  EXPECT_TRUE(
      rig.run_until([&] { return freshest(7, 0).keepers[0].stamp == version; }, 10 * kSecond));
}

TEST_F(Keepers, AClaimEndsWithItsIncarnationOrWhenItLetsGo) {
  for (const WorkerId keeper : {1, 2, 3}) hand_over(0, keeper);
  ASSERT_TRUE(hold(3, 0, {}));
  restart(2);
  rig.run_for(kDeadDue);
  EXPECT_EQ(keepers(4, 0), Ids{1});
}

TEST_F(Keepers, TheStateOfAnEarlierIncarnationIsFoundAfterQuickRestarts) {
  const Stamp precious = hand_over(0, 1);
  for (int count = 0; count < 5; ++count) restart(0);
  rig.run_for(kDeadDue);
  EXPECT_EQ(keepers(4, 0), Ids{1});
  for (WorkerId keeper = 2; keeper < 12; ++keeper) hand_over(0, keeper);
  rig.run_for(kDeadDue);
  EXPECT_EQ(keepers(4, 0).front(), 11);
  EXPECT_EQ(keepers(4, 0, {.incarnation = precious.incarnation}), Ids{1});
  EXPECT_EQ(keepers(4, 0, {.previous_incarnation = true}), Ids{1});
}

TEST_F(Keepers, OneThatATableLeftOutReturnsWhenTheBetterOnesDie) {
  for (WorkerId keeper = 1; keeper < 12; ++keeper) hand_over(0, keeper);
  // The best holder outlives them, so only the keepers can make the answer unreliable.
  rig.endpoint(0).tick(rig.computer_of(0).now());
  rig.require_delivery(0, 12);
  rig.run_for(3 * kSecond);
  for (WorkerId keeper = 3; keeper < 12; ++keeper) rig.workers[keeper].reset();
  const auto is_refilled = [&] {
    const Freshest answer = freshest(4, 0);
    EXPECT_TRUE(!answer.coverage.reliable ||
                (!answer.keepers.empty() && answer.keepers[0].worker >= 2));
    return keepers(4, 0) == Ids{2, 1};
  };
  EXPECT_TRUE(rig.run_until(is_refilled, 500 * kMillisecond));
  rig.run_for(2 * kSecond);
  EXPECT_TRUE(freshest(4, 0).coverage.reliable);
}

// Only machine 4 hears of the seventh keeper before it hears that another has let go.
TEST_F(Keepers, OneReturnsThoughItsOwnMachineNeverLeftItOut) {
  for (const WorkerId keeper : {1, 2, 3, 6, 7, 8}) hand_over(0, keeper);
  rig.require_delivery(0, 9);
  rig.run_for(kDeadDue);
  for (std::size_t other = 0; other < 4; ++other) rig.cut(rig.computers[4], rig.computers[other]);
  ASSERT_TRUE(hold(8, 0, {}));
  ASSERT_TRUE(hold(9, 0, rig.endpoint(9).knows(0)));
  rig.run_for(kLiveDue);
  for (std::size_t other = 0; other < 4; ++other) rig.mend(rig.computers[4], rig.computers[other]);
  rig.run_for(2 * kSecond);
  for (const WorkerId keeper : {2, 3, 6, 7, 9}) ASSERT_TRUE(hold(keeper, 0, {}));
  rig.run_for(kDeadDue);
  EXPECT_EQ(keepers(4, 0), Ids{1});
}

TEST_F(Keepers, ARunnerUpIsOffTheMachinesOfTheSubjectAndTheWinner) {
  for (const WorkerId keeper : {2, 5, 10, 15, 1, 6, 11, 16}) hand_over(0, keeper);
  rig.run_for(kDeadDue);
  EXPECT_EQ(keepers(4, 0), (Ids{16, 11, 6, 2}));
}

TEST_F(Keepers, AMachineCatchesUpAfterACutAndAfterItsAgentRestarts) {
  hand_over(0, 1);
  hand_over(0, 2);
  for (std::size_t other = 0; other < 4; ++other) rig.cut(rig.computers[4], rig.computers[other]);
  ASSERT_TRUE(hold(2, 0, {}));
  hand_over(0, 3);
  rig.run_for(10 * kSecond);
  for (std::size_t other = 0; other < 4; ++other) rig.mend(rig.computers[4], rig.computers[other]);
  EXPECT_TRUE(rig.run_until([&] { return keepers(4, 0) == Ids{3, 1}; }, 5 * kSecond));

  rig.computers[3].kill_agent();
  rig.computers[4].kill_agent();
  ASSERT_TRUE(hold(3, 0, {}));
  ASSERT_TRUE(rig.boot());
  rig.run_for(2 * kSecond);
  EXPECT_EQ(keepers(4, 0), Ids{1});
}

// A repair would take a round trip more, on routes that may not have settled.
TEST_F(Keepers, AChangeThatAShortCutTookComesWithTheFirstBulletinAfterIt) {
  hand_over(0, 1);
  hand_over(0, 2);
  const Computer& asker = rig.computers[4];
  rig.run_for(2 * kSecond);
  for (const LinkId link : rig.computers[2].station.links) rig.network.swallow(link);
  for (const Computer& other : rig.computers) rig.cut(rig.computers[2], other);
  ASSERT_TRUE(hold(2, 0, {}));
  rig.run_for(300 * kMillisecond);
  const Time mended_at = asker.now();
  for (const Computer& other : rig.computers) rig.mend(rig.computers[2], other);
  const auto is_heard = [&] { return asker.view()->vitals(2).machine_heard_at.load() > mended_at; };
  ASSERT_TRUE(rig.run_until(is_heard, kSecond, 50 * kMicrosecond));
  EXPECT_EQ(keepers(4, 0), Ids{1});
}

// Sources send batches to aggregators. An aggregator sends its state to one of its two replicas and
// then acknowledges the batch, so its last reader and its best holder are mostly sources.
class Pipeline : public Keepers {
 protected:
  static constexpr std::size_t kMachines = 18;
  static constexpr WorkerId kAggregators = 48;
  static constexpr WorkerId kReplicas = 24;
  static constexpr WorkerId kSources = 24;
  static constexpr WorkerId kWorkers = kAggregators + kReplicas + kSources;

  struct Kept {
    std::uint64_t state = 0;
    Time since = 0;
  };

  static Fleet fleet() {
    Fleet fleet = make_fleet(kMachines, kWorkers);
    // Several states then share a stamp.
    fleet.settings.event_resolution = Duration(100 * kMillisecond);
    return fleet;
  }
  Pipeline() : Keepers(fleet()) {}

  void serve(WorkerId worker) {
    for (Result<Message> message; (message = rig.receive(worker));) {
      if (worker < kAggregators) {
        const std::uint64_t state = ++batches[worker];
        const auto replica = static_cast<WorkerId>(kAggregators + (worker + state % 2) % kReplicas);
        std::ignore = rig.send(worker, replica, as_bytes(std::to_string(state)));
        std::ignore = rig.send(worker, message->sender, as_bytes("ack"));
      } else if (worker < kAggregators + kReplicas) {
        const std::uint64_t state = std::stoull(std::string(as_text(message->payload)));
        kept[message->sender][worker].push_back({state, rig.timeline.now()});
        ASSERT_TRUE(hold(worker, message->sender, message->stamp));
      }
    }
  }
  void run(Time duration) {
    Random& random = rig.timeline.random;
    const auto step = [&] {
      const auto source = static_cast<WorkerId>(kAggregators + kReplicas + random.below(kSources));
      std::ignore = rig.send(source, random.below(kAggregators), as_bytes("batch"));
      for (WorkerId worker = 0; worker < kWorkers; ++worker) {
        if (!rig.workers[worker]) continue;
        serve(worker);
        std::ignore = rig.endpoint(worker).ledger().outcomes();
      }
      return false;
    };
    rig.run_until(step, duration);
  }
  // The newest state that a living replica had by then.
  std::uint64_t newest(WorkerId aggregator, Time by) {
    std::uint64_t best = 0;
    for (const auto& [replica, history] : kept[aggregator]) {
      for (const Kept& one : history) {
        if (rig.workers[replica] && one.since <= by) best = std::max(best, one.state);
      }
    }
    return best;
  }
  bool has_state(const Ranking& ranking, WorkerId aggregator, Time by) {
    const auto& replicas = kept[aggregator];
    return !ranking.empty() && replicas.contains(ranking[0].worker) &&
           replicas.at(ranking[0].worker).back().state >= newest(aggregator, by);
  }

  std::map<WorkerId, std::uint64_t> batches;
  std::map<WorkerId, std::map<WorkerId, std::vector<Kept>>> kept;
};

TEST_F(Pipeline, TheFirstKeeperOfALiveAggregatorHasItsNewestState) {
  run(kSecond);
  std::size_t asked = 0;
  std::size_t last_reader_had_it = 0;
  for (std::size_t round = 0; round < 2 * kMachines; ++round) {
    run(37 * kMillisecond);
    for (WorkerId aggregator = 0; aggregator < kAggregators; ++aggregator, ++asked) {
      const Freshest answer = freshest(round % kMachines, aggregator);
      const Time by = rig.timeline.now() - kLiveDue;
      EXPECT_TRUE(has_state(answer.keepers, aggregator, by)) << aggregator;
      last_reader_had_it += has_state(answer.readers, aggregator, by) ? 1 : 0;
    }
  }
  EXPECT_LT(last_reader_had_it, asked * 3 / 4) << "the load no longer tells keepers from readers";
}

TEST_F(Pipeline, TheFirstKeeperOfADeadAggregatorHasItsNewestSurvivingState) {
  run(kSecond);
  for (WorkerId aggregator = 0; aggregator < kReplicas; aggregator += 2) {
    run(53 * kMillisecond);
    rig.workers[aggregator].reset();
    // Every other one takes its best replica with it.
    if (aggregator % 4 == 0) rig.workers[keepers(0, aggregator).front()].reset();
    run(kDeadDue);
    for (std::size_t machine = 0; machine < kMachines; ++machine) {
      EXPECT_TRUE(has_state(freshest(machine, aggregator).keepers, aggregator, kEndOfTime))
          << aggregator << " on " << machine;
    }
  }
}

}  // namespace
}  // namespace hearsay::sim::keepers_test
