// Fleet files that version 0.1.2 accepted must still fit their memory bounds. A machine with a
// hundred workers or more is the exception: each mailbox has grown, as the changelog says.
#include <gtest/gtest.h>

#include "protocol/common/memory_plan.hpp"
#include "sim/world/site.hpp"

namespace hearsay::sim {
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
       }) {
    Fleet fleet = make_fleet(old.machines, old.workers);
    fleet.settings = {.max_message_bytes = old.max_message_kib << 10,
                      .worker_memory = old.worker_mib << 20,
                      .agent_memory = old.agent_mib << 20};
    const Result<MemoryPlan> plan = plan_memory(fleet, 0, nullptr);
    EXPECT_TRUE(plan) << old.workers << " on " << old.machines << ", " << old.max_message_kib
                      << " KiB: " << plan.error().detail;
  }
}

}  // namespace
}  // namespace hearsay::sim
