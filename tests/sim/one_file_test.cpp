// Edits that reach one machine, around the record's first entry, its seats and a recovery.
#include "protocol/record/record_service.hpp"
#include "sim/changing_fixture.hpp"
#include "sim/world/agent_process.hpp"

namespace hearsay::sim::one_file_test {
namespace {

using OneFile = SavedAmong<7, 5, 7>;

TEST(BeforeTheRecord, AMovedWorkerStaysHeldThroughTheFirstEntry) {
  const Fleet fleet = make_fleet(6, 6);
  Rig rig(fleet);
  for (const std::size_t machine : {0, 1, 2, 3, 5})
    ASSERT_TRUE(rig.computers[machine].start_agent());
  ASSERT_TRUE(rig.run_until([&] { return rig.workers[5]->try_open(); }, 10 * kSecond));
  rig.run_for(2 * kSecond);
  for (std::size_t other = 0; other < 5; ++other) {
    rig.cut(rig.computers[5], rig.computers[other]);
    rig.computers[other].install(with_move(fleet, 5, 1));
  }
  WorkerProcess moved(rig.computers[1], 5);
  const auto opens = [&] { return rig.run_until([&] { return moved.try_open(); }, 10 * kSecond); };
  EXPECT_FALSE(opens());
  ASSERT_TRUE(rig.computers[4].start_agent());
  EXPECT_FALSE(opens());
  ASSERT_NE(rig.computers[1].agent()->record().current().entry, 0U);
  for (std::size_t other = 0; other < 5; ++other) rig.mend(rig.computers[5], rig.computers[other]);
  EXPECT_TRUE(opens());
}

// A lone machine takes a second only by its own file, so the record lacks both newcomers for long.
TEST(BeforeItsEntry, AWorkerThatAFileMovesToANewMachineWaitsForTheRecord) {
  Rig rig(make_fleet(1, 1));
  ASSERT_TRUE(rig.boot());
  rig.run_for(2 * kSecond);
  Fleet grown = with_machines(rig.computers[0].fleet, 2);
  grown.workers = make_fleet(1, 2).workers;
  Computer& newcomer = rig.add_computer(1, grown);
  ASSERT_TRUE(newcomer.start_agent());
  rig.run_for(2 * kSecond);
  ASSERT_NE(newcomer.agent()->record().current().entry, 0U);
  rig.cut(rig.computers[0], newcomer);
  newcomer.install(with_move(grown, 1, 1));
  rig.computers[0].install(grown);
  rig.run_for(kSecond);
  WorkerProcess first(rig.computers[0], 1);
  ASSERT_TRUE(rig.run_until([&] { return first.try_open(); }, 5 * kSecond));
  WorkerProcess moved(newcomer, 1);
  const auto opens = [&] { return rig.run_until([&] { return moved.try_open(); }, 10 * kSecond); };
  ASSERT_FALSE(opens());
  newcomer.kill_agent();
  ASSERT_TRUE(newcomer.start_agent());
  ASSERT_FALSE(opens());
  rig.mend(rig.computers[0], newcomer);
  EXPECT_TRUE(opens());
}

TEST_F(OneFile, ANewMachineCannotHaveTheAddressOfOneInService) {
  rig.run_for(kSecond);
  Fleet file = with_machines(first_file(), 8);
  file.machines[7].take_addresses_of(file.machines[6]);
  EXPECT_FALSE(rig.computers[0].agent()->offer(file));
}

TEST_F(OneFile, RetiredWitnessesGiveUpTheirSeatsOneAtATime) {
  rig.run_for(3 * kSecond);
  give(with_retirements(first_file(), {1, 2}, 0), {0});
  const auto seated = [&] {
    const Fleet& fleet = rig.computers[0].in_force();
    return int{fleet.machine(1)->witness} + int{fleet.machine(2)->witness};
  };
  EXPECT_TRUE(rig.run_until([&] { return seated() == 1; }, 10 * kSecond));
  EXPECT_TRUE(rig.run_until([&] { return seated() == 0; }, 10 * kSecond));
}

}  // namespace
}  // namespace hearsay::sim::one_file_test
