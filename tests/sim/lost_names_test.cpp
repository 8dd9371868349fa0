// A recovery from a record that lacks a worker, whose saved state is on the machines that are off.
#include "sim/joined_fixture.hpp"

namespace hearsay::sim::lost_names_test {
namespace {

class LostName : public SavedAmong<7, 5, 7> {
 protected:
  static constexpr WorkerId kId = 7;

  static Fleet adding(const std::string& name, MachineId machine) {
    Fleet file = first_file();
    file.workers.push_back({.id = kId, .name = name, .machine = machine});
    return file;
  }
  void SetUp() override {
    Saved::SetUp();
    rig.workers.resize(kId + 1);
    power_off(rest);
    give(adding("missed", 1), knowers);
    ASSERT_TRUE(opens_on(kId, 1));
    publish_and_wait(kId, "of missed");
    rig.run_for(kSecond);
    power_off(knowers);
    for (const std::size_t machine : rest) boot(machine);
    rig.run_for(3 * kSecond);
    recover_on(3);
    rig.run_for(10 * kSecond);
  }
  void bring_back_the_knowers() {
    for (const std::size_t machine : knowers) boot(machine);
    rig.run_for(10 * kSecond);
    for (const std::size_t machine : knowers)
      ASSERT_GT(metrics(machine).record_entry, kLineageSpan);
  }
  void expect_state(const std::string& name, std::string_view expected) {
    for (const std::size_t asker : {0, 3}) {
      const WorkerEntry* worker = rig.computers[asker].in_force().worker(name);
      ASSERT_NE(worker, nullptr) << name;
      const State state = fetch(asker, worker->id);
      EXPECT_EQ(as_text(state.bytes), expected);
      EXPECT_FALSE(state.out_of_reach || state.newer.known()) << name;
    }
  }

  const Machines knowers{0, 1, 2};
  const Machines rest{3, 4, 5, 6};
};

TEST_F(LostName, ComesBackWithItsState) {
  bring_back_the_knowers();
  expect_state("missed", "of missed");
}

TEST_F(LostName, IsNotCalledEmptyWhenAFileAddsItAgain) {
  give(adding("missed", 1), rest);
  rig.run_for(2 * kSecond);
  EXPECT_TRUE(fetch(3, kId).out_of_reach);
  bring_back_the_knowers();
  expect_state("missed", "of missed");
}

TEST_F(LostName, KeepsItsStateFromTheNextOwnerOfItsId) {
  give(adding("later", 3), rest);
  rig.run_for(2 * kSecond);
  bring_back_the_knowers();
  expect_state("later", "");
  expect_state("missed", "of missed");

  ASSERT_TRUE(opens_on(kId, 3));
  publish_and_wait(kId, "of later");
  power_off(knowers);
  power_off(rest);
  for (const std::size_t machine : rest) boot(machine);
  bring_back_the_knowers();
  expect_state("later", "of later");
  expect_state("missed", "of missed");
}

// A job joins and retires unknown to m3 and m4, from which the fleet is then recovered.
class LostRetirement : public JoinedAmong<5> {
 protected:
  void SetUp() override {
    Saved::SetUp();
    power_off({3, 4});
    ASSERT_TRUE(joins(1, "job"));
    retire(1, kJoiner);
    lost_line = record_of(1).workers.find(kJoiner)->as_listed();
    power_off({0, 1, 2});
    for (const std::size_t machine : {3, 4}) boot(machine);
    rig.run_for(3 * kSecond);
    recover_on(3);
    rig.run_for(5 * kSecond);
  }
  void give_its_id_to(const std::string& name) {
    ASSERT_TRUE(joins(3, name));
    ASSERT_EQ(rig.endpoint(kJoiner).public_id(), lost_line.public_id());
    close(kJoiner);
    for (const std::size_t machine : {0, 1, 2}) boot(machine);
    rig.run_for(10 * kSecond);
    ASSERT_TRUE(joins(1, name));
  }

  WorkerEntry lost_line;
};

TEST_F(LostRetirement, DoesNotEndTheWorkerThatNowHasTheId) {
  give_its_id_to("heir");
  const Stamp saved = publish_and_wait(kJoiner, "precious");
  for (const Computer& computer : rig.computers)
    EXPECT_TRUE(computer.view()->is_of(kJoiner, saved.incarnation)) << computer.index();
}

TEST_F(LostRetirement, InAFileSparesANamesakeThatItsOwnLineRetires) {
  give_its_id_to("job");
  const auto is_retired_by = [&](WorkerEntry line) {
    line.retired = true;
    Fleet file = first_file();
    file.workers.push_back(line);
    give(file, {1});
    rig.run_for(2 * kSecond);
    return record_of(3).workers.find(kJoiner)->retired;
  };
  EXPECT_FALSE(is_retired_by(lost_line));
  EXPECT_TRUE(is_retired_by(record_of(3).workers.find(kJoiner)->as_listed()));
}

// A recovered record that lacks a worker arrives while its first version waits for the disks.
class LostJoin : public JoinedAmong<5> {
 protected:
  void SetUp() override {
    Saved::SetUp();
    isolate(0);
    rig.run_for(3 * kSecond);
    recover_on(0);
    ASSERT_TRUE(joins(1, "job"));
    for (Computer& computer : rig.computers)
      computer.disk.hung_until = rig.timeline.now() + 800 * kMillisecond;
    // So that the worker is still lacking when its members have their copies.
    rig.computers[0].disk.failing = 1;
    version = rig.endpoint(kJoiner).publish(as_bytes("first"), rig.computers[1].now()).value();
    for (std::size_t other = 1; other < 5; ++other)
      rig.mend(rig.computers[0], rig.computers[other]);
    ASSERT_TRUE(rig.run_until([&] { return record_of(1).workers.find(kJoiner) == nullptr; },
                              700 * kMillisecond));
  }
  void expect_version_back() {
    rig.computers[0].disk.failing = 0;
    rig.run_for(10 * kSecond);
    expect_sure(0, kJoiner, version);
    EXPECT_EQ(fetch(0, kJoiner).copies, kSetSize);
    EXPECT_EQ(metrics(1).copies_unclaimed, 0);
  }

  Stamp version;
};

TEST_F(LostJoin, LeavesItsVersionUnclaimedUntilItIsMadeAgain) {
  rig.run_for(2 * kSecond);
  EXPECT_EQ(metrics(1).copies_unclaimed, 1);
  EXPECT_EQ(metrics(1).copies_kept, 0);
  expect_version_back();
}

TEST_F(LostJoin, LosesNoVersionIfItIsMadeAgainBeforeThatIsSynced) {
  rig.computers[1].disk.hung_until = rig.timeline.now() + 4 * kSecond;
  rig.computers[0].disk.failing = 0;
  ASSERT_TRUE(
      rig.run_until([&] { return record_of(1).workers.find(kJoiner) != nullptr; }, 3 * kSecond));
  expect_version_back();
}

}  // namespace
}  // namespace hearsay::sim::lost_names_test
