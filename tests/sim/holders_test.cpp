// Cases of `freshest` that random runs reach too seldom.
#include <gtest/gtest.h>

#include <set>

#include "sim/world/agent_process.hpp"
#include "sim/world/rig.hpp"

namespace hearsay::sim {
namespace {

// Worker w is on machine w % 5.
constexpr std::size_t kMachines = 5;
constexpr WorkerId kSubject = 0;

class RunnersUp : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(rig.boot());
    rig.run_for(2 * kSecond);
  }

  void pass_on(WorkerId from, std::initializer_list<WorkerId> receivers) {
    for (const WorkerId to : receivers) rig.require_delivery(from, to);
    rig.run_for(kSecond);
  }

  // The machines of the holders that an observer on this one is given.
  std::set<std::size_t> holding_machines(std::size_t machine) {
    Computer& computer = rig.computers[machine];
    const Freshest answer =
        ViewReader(*computer.view(), nullptr).freshest(kSubject, {}, computer.now());
    std::set<std::size_t> machines;
    for (const Holder& holder : answer.holders) machines.insert(holder.worker % kMachines);
    return machines;
  }

  void cut(std::size_t from, std::size_t to) {
    ++rig.network.path(rig.computers[from].station, rig.computers[to].station).cuts;
  }

  Fleet fleet = make_fleet(kMachines, 4 * kMachines);
  Rig rig{fleet};
};

// Its own machine has not been told, and goes on reporting it as alive.
TEST_F(RunnersUp, ARetiredHolderMakesRoomForAnother) {
  constexpr WorkerId kRetired = 2;
  pass_on(kSubject, {kRetired});
  pass_on(kRetired, {1, 6, 11, 16});
  pass_on(kRetired, {3});
  ASSERT_EQ(holding_machines(4), (std::set<std::size_t>{1, 2}));

  fleet.workers[kRetired].retired = true;
  for (const std::size_t machine : {0, 1, 3, 4}) {
    rig.computers[machine].fleet = fleet;
    rig.computers[machine].agent()->note_new_fleet();
  }
  rig.run_for(kSecond);
  EXPECT_EQ(holding_machines(4), (std::set<std::size_t>{1, 3}));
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

}  // namespace
}  // namespace hearsay::sim
