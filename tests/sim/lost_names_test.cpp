// A recovery from a record that lacks a worker, whose saved state is on the machines that are off.
#include "sim/changing_fixture.hpp"

namespace hearsay::sim {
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

}  // namespace
}  // namespace hearsay::sim
