// No answer about a worker has anything of another that had its column, and watches tell its end.
#include "sim/joining_fixture.hpp"

namespace hearsay::sim::next_owners_test {
namespace {

using namespace std::chrono_literals;

// "old" runs on machine 1.
class NextOwner : public AskingAboutJoiners {
 protected:
  using Shares = std::vector<std::pair<WorkerId, std::uint64_t>>;

  void SetUp() override {
    Asking::SetUp();
    column = join(owner, home);
    rig.run_for(kSecond);
  }
  // Returns the public id of the next, which has yet to be opened.
  WorkerId hand_on(const std::string& name, std::size_t machine) {
    retire(std::exchange(owner, name), column, std::exchange(home, machine));
    rig.run_for(20 * kSecond);
    EXPECT_EQ(enrol(name, machine), column);
    return rig.computers[machine].view()->id_at(column);
  }
  WorkerId replace_by(const std::string& name, std::size_t machine) {
    const WorkerId id = hand_on(name, machine);
    open(column, machine);
    rig.run_for(2 * kSecond);
    return id;
  }
  void send_many(WorkerId from, int count) {
    for (; count != 0; --count) ASSERT_TRUE(rig.send(from, 0, {}));
    rig.run_for(3 * kSecond);
  }
  // It sends 51 messages, and restarts before the last.
  WorkerId feed_as_next_owner() {
    const WorkerId id = replace_by("new", 2);
    send_many(column, 50);
    crash(column);
    open(column, 2);
    send_many(column, 1);
    return id;
  }
  void restart_readers_agent() {
    rig.computers[0].kill_agent();
    ASSERT_TRUE(rig.computers[0].start_agent());
    rig.run_for(4 * kSecond);
  }
  // So that some messages stay with their sender.
  void fill_queue() {
    const std::vector<std::byte> payload(rig.computers[0].fleet.settings.max_message_bytes);
    while (rig.send(column, 0, payload)) rig.run_for(20 * kMillisecond);
  }
  Shares feeders() {
    Shares shares;
    for (const Backlog& backlog : health_on(4).backlogs) {
      for (const Feeder& one : backlog.feeders) shares.emplace_back(one.sender, one.unread);
    }
    return shares;
  }
  Status status_on(std::size_t machine) {
    Status status = reader(machine).status(now_on(machine));
    make_public(reader(machine).view(), status);
    return status;
  }
  // Since the last call, about the column.
  std::vector<Change::Kind> changes_on(std::size_t machine) {
    std::vector<Change::Kind> kinds;
    while (const auto change = reader(machine).next_change(cursors[machine], now_on(machine))) {
      if (column_of(change->worker) == column) kinds.push_back(change->kind);
    }
    return kinds;
  }

  std::string owner = "old";
  std::size_t home = 1;
  WorkerId column = 0;
  std::array<std::uint64_t, kMachines> cursors{};
};

TEST_F(NextOwner, HasNeverBeenHeardUntilItSends) {
  pass_on(column, {0});
  hand_on("new", 2);
  rig.run_for(kSecond);
  for (std::size_t machine = 0; machine < kMachines; ++machine)
    EXPECT_EQ(listed_unheard(machine, column, 60 * kSecond), Cause::never_started) << machine;
  open(column, 2);
  rig.run_for(kSecond);
  for (std::size_t machine = 0; machine < kMachines; ++machine) {
    EXPECT_EQ(listed_unheard(machine, column, 60 * kSecond), Cause::none) << machine;
    EXPECT_EQ(reader(machine).presence(column, now_on(machine)).unheard_for, kUnknownAge);
  }
  send_many(column, 1);
  for (std::size_t machine = 0; machine < kMachines; ++machine)
    EXPECT_LT(reader(machine).presence(column, now_on(machine)).unheard_for, 4s);
}

TEST_F(NextOwner, HasNotRestartedAtItsFirstStart) {
  const WorkerId id = replace_by("new", 2);
  const auto restarts = [&] {
    std::uint32_t times = 0;
    for (const Incident& one : health_on(4).history)
      times += one.kind == Incident::Kind::restarted && one.subject == id ? one.times : 0;
    return times;
  };
  EXPECT_EQ(restarts(), 0U);
  crash(column);
  open(column, 2);
  rig.run_for(2 * kSecond);
  EXPECT_EQ(restarts(), 1U);
}

TEST_F(NextOwner, HasOnlyItsOwnShareOfABacklog) {
  send_many(column, 50);
  const WorkerId id = replace_by("new", 2);
  EXPECT_EQ(feeders(), (Shares{{column, 50}}));
  send_many(column, 7);
  EXPECT_EQ(feeders(), (Shares{{column, 50}, {id, 7}}));
  restart_readers_agent();
  EXPECT_EQ(feeders().back(), std::pair(id, std::uint64_t{7}));
}

TEST_F(NextOwner, KeepsItsShareOfABacklogThroughARestart) {
  send_many(2, 3);
  const WorkerId id = feed_as_next_owner();
  EXPECT_EQ(feeders(), (Shares{{id, 51}, {2, 3}}));
}

TEST_F(NextOwner, HasAllOfABacklogThatBeganAfterItCameForANewAgentToo) {
  const WorkerId id = feed_as_next_owner();
  restart_readers_agent();
  EXPECT_EQ(feeders(), (Shares{{id, 51}}));
}

TEST_F(NextOwner, KeepsAllOfItsShareOfAnOlderBacklogForANewAgent) {
  send_many(column, 20);
  const WorkerId id = feed_as_next_owner();
  restart_readers_agent();
  EXPECT_EQ(feeders().front(), std::pair(id, std::uint64_t{51}));
}

TEST_F(NextOwner, IsNotTheSenderOfTheLastOnesSlowMessages) {
  for (int count = 0; count < 80; ++count, rig.run_for(100 * kMillisecond))
    ASSERT_TRUE(rig.send(column, 0, {}));
  replace_by("new", 2);
  for (int count = 0; count < 80; ++count, rig.run_for(50 * kMillisecond))
    ASSERT_TRUE(rig.receive(0));
  ASSERT_EQ(health_on(4).slow.size(), 1U);
  EXPECT_EQ(health_on(4).slow[0].sender, column);
}

TEST_F(NextOwner, FeedsNoBacklogWithWhatTheLastOneSent) {
  fill_queue();
  replace_by("new", 2);
  const Status status = status_on(1);
  ASSERT_EQ(status.fed_backlogs.size(), 1U);
  EXPECT_EQ(status.fed_backlogs[0].sender, column);
}

TEST_F(NextOwner, IsNotStuckWithWhatTheLastOneSent) {
  fill_queue();
  replace_by("new", 2);
  const Status status = status_on(1);
  ASSERT_EQ(status.stuck.size(), 1U);
  EXPECT_EQ(status.stuck[0].sender, column);
  for (const QueueStatus& queue : status.queues) EXPECT_EQ(queue.stuck_channels, 0U);
}

TEST_F(NextOwner, IsNotInDoubtForKeepersOfTheLastThatHadNoPlace) {
  for (WorkerId keeper = 0; keeper < 14; ++keeper) {
    rig.require_delivery(column, keeper);
    Endpoint& endpoint = rig.endpoint(keeper);
    ASSERT_TRUE(endpoint.hold(column, endpoint.knows(column), rig.computer_of(keeper).now()));
  }
  rig.run_for(kSecond);
  EXPECT_EQ(keep_asking(4, replace_by("new", 2), kSecond).coverage.doubt, Doubt::none);
}

TEST_F(NextOwner, AndTheOneAfterLeaveALostReaderItsId) {
  pass_on(kSubject, {2});
  pass_on(kSubject, {column});
  replace_by("new", 2);
  replace_by("newer", 3);
  EXPECT_EQ(keep_asking(4, kSubject, kSecond).lost_reader.worker, column);
}

TEST_F(NextOwner, EndsAllAnswersAboutTheOldId) {
  pass_on(column, {0});
  ASSERT_TRUE(rig.endpoint(0).hold(column, rig.endpoint(0).knows(column), now_on(0)));
  ASSERT_EQ(keep_asking(4, column, kSecond).keepers.size(), 1U);
  for (const WorkerId id : {replace_by("new", 2), column}) {
    const Freshest answer = keep_asking(4, id, kSecond);
    EXPECT_TRUE(answer.coverage.reliable);
    EXPECT_TRUE(answer.holders.empty() && answer.readers.empty() && answer.keepers.empty());
  }
}

TEST_F(NextOwner, NeedNotComeForAnUncheckedKeeperToBeNamed) {
  retire(owner, column, home);
  const Stamp unheard = rig.endpoint(kSubject).tick(now_on(0));
  restart(kSubject);
  pass_on(kSubject, {1});
  cut_power(0);
  ASSERT_TRUE(rig.endpoint(1).hold(kSubject, unheard, now_on(1)));
  const Freshest answer = keep_asking(4, kSubject, 4 * kSecond);
  EXPECT_EQ(answer.coverage.doubt, Doubt::keeper);
  EXPECT_EQ(ids_of(answer.keepers), Ids{1});
}

TEST_F(NextOwner, NeedNotComeForAWatchToTellOfACloseThatTheRetirementOvertook) {
  changes_on(4);
  rig.lose_records(Record::bulletin, &rig.computers[home]);
  retire(owner, column, home);
  ASSERT_TRUE(rig.run_until([&] { return reader(4).view().is_retired(column); }, kSecond));
  rig.network.tamper = {};
  rig.run_for(3 * kSecond);
  EXPECT_EQ(changes_on(4), std::vector{Change::Kind::went_silent});
}

TEST_F(NextOwner, ThatCameAndWentDuringACutIsMissed) {
  retire(owner, column, home);
  rig.run_for(20 * kSecond);
  changes_on(4);
  change_links(4, &Rig::cut);
  rig.run_for(2 * kSecond);
  ASSERT_EQ(join("brief", 2), column);
  retire("brief", column, 2);
  rig.run_for(12 * kSecond);
  change_links(4, &Rig::mend);
  rig.run_for(5 * kSecond);
  EXPECT_EQ(changes_on(4), std::vector{Change::Kind::missed});
}

using KeptBacklog = NextOwner;

TEST_F(KeptBacklog, IsListedWhileItWaitsForASuccessorAndNotAfterItsGrace) {
  crash(0);
  rig.run_for(200 * kMillisecond);
  send_many(column, 20);
  EXPECT_EQ(feeders(), (Shares{{column, 20}}));
  rig.run_for(6 * kSecond);
  EXPECT_TRUE(health_on(4).backlogs.empty());
}

}  // namespace
}  // namespace hearsay::sim::next_owners_test
