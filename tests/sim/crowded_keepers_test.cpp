// Subjects with more keepers than a table holds, and the ages of keepers.
#include <thread>

#include "sim/asking_fixture.hpp"

namespace hearsay::sim::crowded_keepers_test {
namespace {

class CrowdedKeepers : public Asking {
 protected:
  void hold(WorkerId keeper, Stamp stamp) {
    ASSERT_TRUE(rig.endpoint(keeper).hold(kSubject, stamp, rig.computer_of(keeper).now()));
    rig.workers[keeper]->ring_if_needed();
  }
  // Each gets a newer state than the one before.
  void hand_over(std::initializer_list<WorkerId> keepers) {
    for (const WorkerId keeper : keepers) {
      rig.require_delivery(kSubject, keeper);
      hold(keeper, rig.endpoint(keeper).knows(kSubject));
    }
    rig.run_for(2 * kSecond);
  }
  // Whether those machines give reliable answers with that keeper first, for some seconds on end.
  bool stays_first(std::optional<WorkerId> best, std::initializer_list<std::size_t> machines,
                   const FreshestOptions& options = {}) {
    const auto is_not = [&](std::size_t machine) {
      const Freshest answer = observe(machine, options);
      return !answer.coverage.reliable ||
             (answer.keepers.empty() ? best.has_value() : answer.keepers[0].worker != best);
    };
    return !rig.run_until([&] { return std::ranges::any_of(machines, is_not); }, 3 * kSecond,
                          10 * kMillisecond);
  }

  void restart_agent(std::size_t machine) {
    rig.computers[machine].kill_agent();
    ASSERT_TRUE(rig.computers[machine].start_agent());
  }
  bool is_recounting() {
    return rig.computers[4].view()->keepers(kSubject).peek().left_out_before.known();
  }
  // Machine 1 has many claims to state again, one in each round trip.
  void prepare_long_recount() {
    rig.computers[1].tuning.answers.repair_page_bytes = 1;
    restart_agent(1);
    for (WorkerId subject = 2; subject < 4 * kMachines; ++subject) {
      for (const WorkerId keeper : {1, 6, 11, 16}) {
        if (keeper == subject) continue;
        rig.require_delivery(subject, keeper);
        const Stamp stamp = rig.endpoint(keeper).knows(subject);
        ASSERT_TRUE(rig.endpoint(keeper).hold(subject, stamp, rig.computers[1].now()));
      }
    }
    hand_over({1, 6, 11, 16, 2, 3, 7, 8});
    for (const Computer& a : rig.computers) {
      for (const Computer& b : rig.computers)
        rig.network.path(a.station, b.station).delay = 25 * kMillisecond;
    }
  }
  void begin_long_recount() {
    prepare_long_recount();
    begin_recount();
  }
  void begin_recount() {
    for (const WorkerId keeper : {2, 3, 7, 8}) hold(keeper, {});
    ASSERT_TRUE(rig.run_until([&] { return is_recounting(); }, 2 * kSecond));
  }
  void expect_none_behind_in_recount() {
    EXPECT_FALSE(rig.run_until([&] { return observe(4).keepers[0].behind; }, 3 * kSecond / 2));
    EXPECT_TRUE(is_recounting());
  }
};

TEST_F(CrowdedKeepers, TheBestIsNamedAgainWhenItsMachineComesBack) {
  hand_over({2, 3, 6, 7, 8, 11, 4});
  rig.computers[4].pause_agent(true);
  rig.run_for(4 * kSecond);
  ASSERT_EQ(observe(1).keepers[0].worker, 11);
  rig.computers[4].pause_agent(false);
  rig.run_for(500 * kMillisecond);
  EXPECT_TRUE(stays_first(4, {0, 1, 2, 3}));
}

TEST_F(CrowdedKeepers, AnswersAreReliableAgainAfterTheBestIsLost) {
  hand_over({1, 2, 3, 6, 7, 8, 11, 4});
  cut_power(4);
  rig.run_for(3 * kSecond);
  EXPECT_TRUE(stays_first(11, {0, 1, 2, 3}));
}

TEST_F(CrowdedKeepers, AnEarlierIncarnationThatNobodyKeepsIsReliablyUnkept) {
  hand_over({1, 2, 3, 4, 6, 7, 8});
  restart(kSubject);
  hand_over({1, 2, 3, 4, 6, 7, 8});
  EXPECT_TRUE(stays_first(std::nullopt, {0, 1, 2, 3, 4}, {.previous_incarnation = true}));
}

TEST_F(CrowdedKeepers, AnEarlierIncarnationsNextKeeperIsNotReliablyMissing) {
  hand_over({1, 2, 3});
  const Incarnation first = restart(kSubject);
  hand_over({4, 6, 7, 8, 9, 11, 12});
  ASSERT_TRUE(stays_first(3, {0, 1, 2, 3, 4}, {.incarnation = first}));
  const Freshest without = observe(4, {.exclude = Ids{3}, .incarnation = first});
  EXPECT_TRUE(!without.coverage.reliable || without.keepers[0].worker == 2);
  hold(3, {});
  const auto is_wrong = [&] {
    const Freshest answer = observe(4, {.incarnation = first});
    return answer.coverage.reliable && answer.keepers[0].worker < 2;
  };
  EXPECT_FALSE(rig.run_until(is_wrong, 2 * kSecond));
  EXPECT_TRUE(stays_first(2, {0, 1, 2, 3, 4}, {.incarnation = first}));
}

// Only machine 4 hears of the six that come before it hears that the six before them have let go.
// So no other table is crowded, and no other machine sees a reason to repeat a claim.
TEST_F(CrowdedKeepers, NoneStaysMissingAfterMoreThanSixCameAndWent) {
  const Ids coming{1, 6, 11, 16};
  const Ids going{2, 3, 7, 8, 12, 13};
  for (const WorkerId keeper : coming) rig.require_delivery(kSubject, keeper);
  hand_over({2, 3, 7, 8, 12, 13});
  for (const std::size_t machine : {2, 3})
    rig.network.path(rig.computers[machine].station, rig.computers[4].station).held = true;
  for (const WorkerId keeper : going) hold(keeper, {});
  rig.run_for(40 * kMillisecond);
  for (const WorkerId keeper : coming) hold(keeper, rig.endpoint(keeper).knows(kSubject));
  rig.run_for(40 * kMillisecond);
  for (const std::size_t machine : {2, 3})
    rig.network.release(rig.computers[machine].station, rig.computers[4].station);
  rig.run_for(2 * kSecond);
  EXPECT_EQ(ids_of(observe(4).keepers), (Ids{16, 11, 6, 1}));
  EXPECT_TRUE(observe(4).coverage.reliable);
}

TEST_F(CrowdedKeepers, ALongRecountLeavesNoKeeperBehind) {
  begin_long_recount();
  expect_none_behind_in_recount();
}

TEST_F(CrowdedKeepers, ARecountLeavesNoKeeperBehindThoughItsFeedIsBusy) {
  rig.computers[4].tuning.answers.most_open_asks = 1;
  rig.computers[4].tuning.answers.ask_timeout = 4 * kSecond;
  restart_agent(4);
  hand_over({5, 12});
  begin_long_recount();
  const Computer& asker = rig.computers[4];
  // Its one ask is kept waiting, and so is the retake.
  rig.lose_records(Record::segment, &asker);
  for (int round = 0; round < 30; ++round) {
    for (WorkerId subject = 7; subject < 4 * kMachines; ++subject)
      ASSERT_TRUE(rig.endpoint(1).hold(subject,
                                       round % 2 == 0 ? Stamp{} : rig.endpoint(1).knows(subject),
                                       rig.computers[1].now()));
    rig.run_for(100 * kMillisecond);
    ASSERT_LT(asker.now() - asker.view()->header->feeds[1].keepers.load(), kFeedBehind / 2)
        << round;
  }
}

TEST_F(CrowdedKeepers, ARecountThatWaitsForALostMachineLeavesNoKeeperBehind) {
  rig.computers[4].tuning.answers.most_open_asks = 1;
  rig.computers[4].tuning.answers.ask_timeout = 2 * kSecond;
  restart_agent(4);
  hand_over({5, 12});
  begin_long_recount();
  for (const std::size_t machine : {0, 2}) rig.computers[machine].pause_agent(true);
  expect_none_behind_in_recount();
}

TEST_F(CrowdedKeepers, ARecountGivesWayToTheRepairOfAMissedChange) {
  rig.computers[1].tuning.answers.recap_bytes = 0;
  begin_long_recount();
  rig.run_for(100 * kMillisecond);
  for (const LinkId link : rig.computers[1].station.links) rig.network.swallow(link);
  change_links(1, &Rig::cut);
  hold(1, {});
  rig.run_for(300 * kMillisecond);
  change_links(1, &Rig::mend);
  rig.run_for(kSecond);
  expect_none_behind_in_recount();
}

TEST_F(CrowdedKeepers, ARecountWaitsForTheRepairOfAChangeThatWasMissedBeforeIt) {
  rig.computers[1].tuning.answers.recap_bytes = 0;
  prepare_long_recount();
  for (const LinkId link : rig.computers[1].station.links) rig.network.swallow(link);
  change_links(1, &Rig::cut);
  for (WorkerId subject = 7; subject < 4 * kMachines; ++subject) {
    for (const WorkerId keeper : {1, 6})
      ASSERT_TRUE(rig.endpoint(keeper).hold(subject, {}, rig.computers[1].now()));
  }
  rig.run_for(300 * kMillisecond);
  change_links(1, &Rig::mend);
  begin_recount();
  rig.run_for(kSecond);
  expect_none_behind_in_recount();
}

// A thread stands in for the agent, which places a claim and then renews the feed's age.
TEST_F(CrowdedKeepers, AClaimIsNotDatedByNewsThatCameAfterItWasRead) {
  hand_over({1});
  const View view = *rig.computers[4].view();
  const Time now = rig.computers[4].now();
  const Time first = view.header->feeds[1].keepers.load() - kSecond;
  view.vitals(1).machine_heard_at.store(now);
  const auto renew = [&](Time time) {
    view.keepers(kSubject).edit(
        [&](KeeperTable& all) { all.ranked[0].stamp.event = time - first + 1; });
    view.header->feeds[1].keepers.store(time);
  };
  renew(first);
  const std::jthread agent([&](const std::stop_token& stop) {
    for (Time time = first; !stop.stop_requested() && time < now; std::this_thread::yield())
      renew(++time);
  });
  for (int count = 0; count < 1'000'000; ++count) {
    for (const Holder& keeper : observe(4).keepers)
      ASSERT_GT(first + static_cast<Time>(keeper.stamp.event), now - keeper.feed_age.count());
  }
}

TEST_F(CrowdedKeepers, AnAgeCanBeLongerThanTheAskersUptime) {
  hand_over({1});
  rig.run_for(10 * kSecond);
  cut_power(4);
  restore_power(4);
  rig.run_for(2 * kSecond);
  EXPECT_NEAR(seconds(observe(4).keepers[0].age.count()), 14, 0.1);
}

}  // namespace
}  // namespace hearsay::sim::crowded_keepers_test
