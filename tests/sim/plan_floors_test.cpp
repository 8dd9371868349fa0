// The memory plan pays for its floors before any comfort, whatever the size of the fleet.
#include "client/log_writer.hpp"
#include "protocol/common/memory_costs.hpp"
#include "sim/joining_fixture.hpp"
#include "sim/world/log_process.hpp"

namespace hearsay::sim::plan_floors_test {
namespace {

using namespace memory_costs;

Fleet fleet_of(std::size_t machines, std::size_t each, const Settings& settings = {}) {
  Fleet fleet = make_fleet(machines, machines * each);
  fleet.settings = settings;
  return fleet;
}

// Every send buffer is full of messages that cannot leave, so none of it can be taken back.
void expect_room_for_a_log(const Fleet& fleet, const Geometry& geometry) {
  const Census census(fleet, 0);
  const MemoryPlan calm = plan_memory(census, &geometry).value();
  const Commitments stuck{.send_extents = std::vector(census.own_workers, calm.send_blocks),
                          .log_bytes = kLogFloorBytes};
  const MemoryPlan plan = plan_memory(census, &geometry, stuck).value();
  EXPECT_TRUE(plan.has_room && plan.has_room_for_logs);
  Geometry used = geometry;
  used.send_blocks = plan.send_blocks;
  used.matrix_bytes = plan.matrix_bytes;
  EXPECT_LE(View::worker_bytes(used, census.columns, plan.groups_limit) -
                untouched_in_view(census) +
                Mailbox::memory(used, census.columns, plan.contacts + plan.contacts_to_lend) -
                used.overflow_bytes + kWorkerLogBytes + kWorkerProcessBytes,
            fleet.settings.worker_memory);
}

// False if `hearsay fleet check` refuses it, or warns that it has no room for logs.
bool expect_floors(std::size_t machines, std::size_t each, const Settings& settings = {}) {
  SCOPED_TRACE(testing::Message() << machines << " x " << each << " in "
                                  << settings.agent_memory / kMiB << " and "
                                  << settings.worker_memory / kMiB << " MiB");
  const Fleet fleet = fleet_of(machines, each, settings);
  if (!check_logs(fleet, 0, each)) return false;
  const MemoryPlan plan = plan_memory(fleet, 0, nullptr).value();
  EXPECT_GE(plan.open_desks, kLeastDesks);
  EXPECT_GE(plan_memory(fleet, 0, &plan.geometry).value().open_desks, kLeastDesks);
  EXPECT_EQ(plan.geometry.has_side_tracks, check_side_tracks(fleet, 0, each).has_value());
  expect_room_for_a_log(fleet, plan.geometry);
  return true;
}

TEST(PlanFloors, ArePaidAtEverySizeThatTheDefaultBoundsHold) {
  // The most workers a machine that the manual promises, or that were found to fit.
  for (const auto& [machines, most] : std::initializer_list<std::pair<std::size_t, std::size_t>>{
           {1, 41}, {3, 41}, {16, 36}, {65, 30}, {125, 25}, {500, 16}, {1000, 13}, {2000, 8}}) {
    for (std::size_t each = 1; each <= most; ++each)
      EXPECT_TRUE(expect_floors(machines, each)) << machines << " x " << each;
  }
}

TEST(PlanFloors, ArePaidUnderEveryBoundThatIsNotWarnedOf) {
  std::size_t passed = 0;
  for (std::uint64_t mib = 60; mib <= 130; ++mib)
    passed += expect_floors(3, 8, {.agent_memory = mib * kMiB});
  for (std::uint64_t mib = 16; mib <= 48; ++mib)
    passed += expect_floors(1000, 8, {.worker_memory = mib * kMiB});
  EXPECT_GE(passed, 80U);
  EXPECT_TRUE(expect_floors(500, 16, {.agent_memory = 512 * kMiB}));
  EXPECT_TRUE(expect_floors(65, 128, {.agent_memory = 2048 * kMiB}));
}

TEST(PlanFloors, ComeBeforeFurtherDesks) {
  for (const auto& [machines, each] : {std::pair(500, 8), {1000, 8}, {1000, 10}})
    EXPECT_TRUE(check_side_tracks(fleet_of(machines, each), 0, each)) << machines << " x " << each;
}

TEST(PlanFloors, KeepLogsFromCrawlingAndAStallFromDroppingPieces) {
  for (const auto& [machines, each] : {std::pair(3, 24), {3, 28}, {500, 8}, {500, 16}, {1000, 8}}) {
    const MemoryPlan plan = plan_memory(fleet_of(machines, each), 0, nullptr).value();
    EXPECT_GE(plan.stretch_bytes, kMiB) << machines << " x " << each;
    EXPECT_GE(plan.reassembly_bytes, (machines == 3 ? 2 : 4) * kMiB) << machines << " x " << each;
  }
}

// These are the layouts that the last release made.
TEST(PlanFloors, ArePaidInSharedMemoryThatHadNone) {
  struct Case {
    std::size_t machines, each;
    Geometry geometry;
    bool has_side_tracks;
  };
  constexpr std::uint32_t kMost = 1 << 20;
  constexpr StateGeometry kOne{65536, 1, 0, true};
  for (Case old : std::initializer_list<Case>{
           {3, 28, {7936, 2109440, 1576960, 69632, kMost, kOne}, true},
           {3, 35, {4992, 2101248, 1400832, 651264, kMost, kOne, 16, 16}, false},
           {500, 8, {13760, 2293760, 1720320, 8388608, kMost, {65536, 106, 96, true}}, true},
           {500, 16, {6912, 2101248, 1400832, 323584, kMost, kOne, 16, 16}, false},
           {1000, 8, {12480, 2314240, 1732608, 8388608, kMost, {65536, 74, 64, true}}, true},
           {2000, 8, {12480, 2314240, 1732608, 577536, kMost, {65536, 103, 93, true}}, false}}) {
    SCOPED_TRACE(testing::Message() << old.machines << " x " << old.each);
    old.geometry.has_side_tracks = old.has_side_tracks;
    expect_room_for_a_log(fleet_of(old.machines, old.each), old.geometry);
  }
}

// Only then does the last release allow them its slack, and one window for all spills.
TEST(LeanMailboxes, HaveOneDeskUntilTheFleetCannotGoBack) {
  Rig rig(fleet_of(1, 40));
  Computer& computer = rig.computers[0];
  ASSERT_TRUE(rig.boot());
  rig.run_for(kSecond);
  // With no record yet, it could not know the fleet's level.
  EXPECT_EQ(computer.view()->header->geometry.state.desks, 1);
  for (auto& worker : rig.workers) worker.reset();
  computer.power_off();
  computer.power_on();
  ASSERT_TRUE(computer.start_agent());
  EXPECT_EQ(computer.view()->header->geometry.state.desks, kLeastDesks);
}

TEST(LeastBounds, AreEnoughBesideTheFilesOtherBound) {
  for (const auto& [machines, each] : {std::pair(24, 27), {3, 8}, {500, 16}, {65, 128}}) {
    const Fleet fleet = fleet_of(machines, each, {.agent_memory = 4096 * kMiB});
    const LeastBounds least = least_bounds(fleet, 0, each, true);
    for (const Settings& lowered :
         {Settings{.agent_memory = least.agent},
          Settings{.worker_memory = least.worker, .agent_memory = 4096 * kMiB},
          Settings{.worker_memory = least.worker, .agent_memory = least.agent}})
      EXPECT_TRUE(check_side_tracks(fleet_of(machines, each, lowered), 0, each)) << machines;
  }
}

class FullOfLogs : public AskingAboutJoiners {
 protected:
  static constexpr WorkerId kEach = 29;

  FullOfLogs() : AskingAboutJoiners(true, fleet_of(3, kEach)) {}

  bool gets_ring(WorkerId worker) {
    std::optional<LogAccess> room;
    rig.run_until([&] { return (room = visit_log_room(rig.computers[0])).has_value(); }, kSecond);
    const Incarnation own = rig.endpoint(worker).incarnation();
    return rig.run_until([&] { return claim_ring(room.value(), worker, own).has_value(); },
                         kSecond / 2);
  }
};

TEST_F(FullOfLogs, RefusesAJoinerTheRoomOfAWriterThatRestarts) {
  WorkerId writers = 0;
  while (writers < kEach && gets_ring(3 * writers)) ++writers;
  ASSERT_TRUE(writers > 1 && writers < kEach) << writers;
  crash(3 * writers);
  close(0);
  rig.run_for(kSecond);
  EXPECT_THROW(enrol("joiner", 0), std::runtime_error);
  open(0, 0);
  EXPECT_TRUE(gets_ring(0));
}

}  // namespace
}  // namespace hearsay::sim::plan_floors_test
