// Fleet files that version 0.1.2 accepted must still fit their memory bounds.
#include <gtest/gtest.h>

#include "protocol/common/memory_plan.hpp"
#include "sim/world/site.hpp"

namespace hearsay::sim::old_fleets_test {
namespace {

TEST(OldFleets, FitTheLeastBoundsThatTheLastReleaseTook) {
  struct Case {
    std::size_t machines, workers;
    std::uint64_t max_message_kib, worker_mib, agent_mib;
  };
  // As `hearsay init` of 0.1.2 named them.
  for (const Case& old : std::initializer_list<Case>{
           {1, 2, 1, 10, 27},          {1, 2, 64, 10, 29},          {1, 2, 1024, 14, 52},
           {1, 30, 1, 10, 31},         {1, 30, 64, 10, 44},         {1, 30, 1024, 14, 242},
           {3, 90, 1, 10, 34},         {3, 90, 64, 11, 47},         {3, 90, 1024, 14, 245},
           {125, 1000, 1, 12, 45},     {125, 1000, 64, 12, 49},     {125, 1000, 1024, 15, 110},
           {500, 4000, 1, 16, 94},     {500, 4000, 64, 17, 99},     {500, 4000, 1024, 20, 160},
           {1000, 8000, 1, 22, 175},   {1000, 8000, 64, 23, 179},   {1000, 8000, 1024, 26, 240},
           {4096, 11000, 1, 27, 369},  {4096, 11000, 64, 27, 371},  {4096, 11000, 1024, 30, 401},
           {4096, 32700, 1, 60, 1127}, {4096, 32700, 64, 60, 1131}, {4096, 32700, 1024, 64, 1192},
           {1, 100, 1, 10, 46},        {1, 100, 64, 11, 88},        {1, 100, 1024, 14, 722},
           {1, 200, 1, 11, 89},        {1, 200, 64, 11, 173},       {1, 200, 1024, 14, 1429},
           {1, 300, 1, 11, 141},       {1, 300, 64, 11, 266},       {1, 300, 1024, 14, 2145},
           {1, 1000, 1, 12, 1092},     {1, 1000, 64, 12, 1507},     {1, 1000, 1024, 15, 7744},
           {3, 300, 1, 11, 66},        {3, 300, 64, 11, 109},       {3, 300, 1024, 14, 742},
           {3, 900, 1, 12, 328},       {3, 900, 64, 12, 454},       {3, 900, 1024, 15, 2333},
           {3, 3000, 1, 15, 3032},     {3, 3000, 64, 15, 3448},     {3, 3000, 1024, 18, 9685},
           {10, 1000, 1, 12, 140},     {10, 1000, 64, 12, 183},     {10, 1000, 1024, 15, 816},
           {30, 3000, 1, 15, 340},     {30, 3000, 64, 15, 382},     {30, 3000, 1024, 18, 1016},
           {32, 32000, 1, 59, 31358},  {32, 32000, 64, 59, 31774},  {32, 32000, 1024, 63, 38011},
           {1, 385, 8, 11, 233},       {1, 385, 100, 11, 461},      {1, 449, 15, 11, 317},
           {1, 513, 31, 11, 441},      {2, 385, 8, 11, 131},        {2, 385, 100, 11, 246},
           {2, 513, 31, 11, 236},
       }) {
    Fleet fleet = make_fleet(old.machines, old.workers);
    fleet.settings = {.max_message_bytes = old.max_message_kib << 10,
                      .worker_memory = old.worker_mib << 20,
                      .agent_memory = old.agent_mib << 20};
    const Result<MemoryPlan> plan = plan_memory(fleet, 0, nullptr);
    ASSERT_TRUE(plan) << old.workers << " on " << old.machines << ", " << old.max_message_kib
                      << " KiB: " << plan.error().detail;
    EXPECT_GT(plan->geometry.largest_body(), fleet.settings.max_message_bytes);
  }
}

TEST(OldFleets, CanPublishAtTheLeastBoundsAtWhichTheLastReleaseCould) {
  struct Case {
    std::size_t machines, workers;
    std::uint64_t max_message_kib, max_state_kib, worker_mib, agent_mib;
  };
  for (const Case& old : std::initializer_list<Case>{{3, 600, 64, 1, 9, 354},
                                                     {10, 640, 64, 4, 9, 127},
                                                     {125, 250, 8, 1, 8, 33},
                                                     {500, 1000, 64, 4, 20, 47}}) {
    Fleet fleet = make_fleet(old.machines, old.workers);
    fleet.settings = {.max_message_bytes = old.max_message_kib << 10,
                      .worker_memory = old.worker_mib << 20,
                      .agent_memory = old.agent_mib << 20};
    fleet.settings.max_state_bytes = old.max_state_kib << 10;
    const Result<MemoryPlan> plan = plan_memory(fleet, 0, nullptr);
    EXPECT_TRUE(plan && plan->geometry.state.has_buffers) << old.workers << " on " << old.machines;
  }
}

// The least bounds that a release's `fleet check` passed, in KiB.
struct Least {
  std::size_t machines, workers;
  std::uint64_t max_message, max_state, worker, agent;

  [[nodiscard]] Fleet fleet() const {
    Fleet fleet = make_fleet(machines, workers);
    fleet.settings = {.max_message_bytes = max_message << 10,
                      .max_state_bytes = max_state << 10,
                      .worker_memory = worker << 10,
                      .agent_memory = agent << 10};
    return fleet;
  }

  // Nothing unless a machine can both start and restart.
  [[nodiscard]] std::optional<MemoryPlan> plan() const {
    const Result<MemoryPlan> made = plan_memory(fleet(), 0, nullptr);
    return made && plan_memory(fleet(), 0, &made->geometry) ? std::optional(*made) : std::nullopt;
  }
};

TEST(OldFleets, StartAtTheLeastBoundsOfTheSecondRelease) {
  for (const Least& old : std::initializer_list<Least>{{1, 2, 1, 1, 7200, 22'370},
                                                       {3, 6, 1024, 64, 10'593, 47'812},
                                                       {3, 600, 1, 1, 8557, 166'288},
                                                       {3, 90, 1024, 1024, 10'740, 223'910},
                                                       {1, 1000, 1, 1, 9110, 1'102'060},
                                                       {125, 1000, 1, 1, 9110, 41'820},
                                                       {217, 217, 1, 1, 7653, 30'499},
                                                       {512, 512, 1024, 64, 11'653, 54'490},
                                                       {500, 4000, 1024, 64, 14'793, 150'822},
                                                       {1000, 8000, 1, 1, 14'422, 172'656},
                                                       {500, 32'700, 1, 1, 33'215, 2'334'498},
                                                       {4096, 32'700, 1024, 64, 36'608, 1'201'177},
                                                       {32, 32'000, 1, 1, 32'678, 31'091'182}}) {
    EXPECT_TRUE(old.plan()) << old.workers << " on " << old.machines;
  }
}

// The arena gives an eighth to highs.
TEST(OldFleets, HoldTheRowsThatTheThirdReleasePromised) {
  const auto rows = [](std::size_t machines, std::size_t workers) {
    Fleet fleet = make_fleet(machines, workers);
    fleet.settings = {};
    const MemoryPlan plan = plan_memory(fleet, 0, nullptr).value();
    EXPECT_EQ(plan_memory(fleet, 0, &plan.geometry).value().matrix_bytes, plan.matrix_bytes);
    EXPECT_GE(plan.send_blocks, ample_send_blocks(fleet.settings.max_message_bytes));
    // Beside the process itself, and a mailbox without the part that only the agent touches.
    EXPECT_LE(View::worker_bytes(plan.geometry, workers, plan.groups_limit) +
                  Mailbox::memory(plan.geometry, workers, plan.contacts) -
                  plan.geometry.overflow_bytes + (6 << 20),
              fleet.settings.worker_memory);
    return plan.matrix_bytes / 8 * 7 / (blocks_for(workers) * sizeof(MatrixBlock));
  };
  EXPECT_GE(rows(125, 1000), 1000U);
  EXPECT_GE(rows(500, 4000), 730U);
  EXPECT_GE(rows(1000, 8000), 200U);
}

TEST(OldFleets, CanPublishAtTheLeastBoundsOfTheThirdRelease) {
  for (const Least& old : std::initializer_list<Least>{{3, 6, 1024, 64, 10'844, 48'876},
                                                       {3, 600, 1, 1, 8725, 172'420},
                                                       {500, 4000, 1024, 64, 15'034, 158'117},
                                                       {1000, 8000, 64, 64, 14'862, 181'300},
                                                       {2000, 16'000, 1024, 64, 24'140, 468'079},
                                                       {4096, 32'700, 1, 1, 33'330, 1'153'366}}) {
    const std::optional<MemoryPlan> plan = old.plan();
    EXPECT_TRUE(plan && plan->geometry.state.has_buffers) << old.workers << " on " << old.machines;
  }
}

TEST(OldFleets, PassTheCheckAtTheLeastBoundsOfTheThirdRelease) {
  for (const Least& old : std::initializer_list<Least>{{7, 238, 1024, 64, 32 << 10, 256 << 10},
                                                       {3, 6, 1024, 64, 10'844, 48'876},
                                                       {3, 600, 1, 1, 8725, 172'420},
                                                       {500, 4000, 1024, 64, 15'034, 158'117},
                                                       {1000, 8000, 64, 64, 14'862, 181'300},
                                                       {2000, 16'000, 1024, 64, 24'140, 468'079},
                                                       {4096, 32'700, 1, 1, 33'330, 1'153'366}}) {
    const Result<> fits = check_memory(
        old.fleet(), 0, (old.workers + old.machines - 1) / old.machines, Mailboxes::lean);
    EXPECT_TRUE(fits) << old.workers << " on " << old.machines << ": " << fits.error().detail;
  }
}

TEST(OldFleets, HaveSpareKeepersOnlyWhereTheBoundHasRoomForThem) {
  Fleet fleet = make_fleet(500, 4000);
  const auto plan_for = [&](std::uint64_t kib) {
    fleet.settings.agent_memory = kib << 10;
    return plan_memory(fleet, 0, nullptr);
  };
  fleet.settings = {};
  std::uint64_t kib = 200 << 10;
  for (const std::uint64_t step : {4096, 64}) {
    while (plan_for(kib - step)) kib -= step;
  }
  EXPECT_FALSE(plan_for(kib)->has_subject_notes);
  // The room is counted from the least bound at which the agent need not be frugal.
  while (plan_for(kib)->comforts.bases == kFrugal.bases) kib += 64;
  EXPECT_TRUE(plan_for(kib + 4096)->has_subject_notes);
}

}  // namespace
}  // namespace hearsay::sim::old_fleets_test
