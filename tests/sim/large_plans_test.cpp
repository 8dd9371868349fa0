// The memory plan of fleets with tens of thousands of ids, or thousands of machines.
#include <gtest/gtest.h>

#include "protocol/common/memory_costs.hpp"
#include "sim/world/agent_process.hpp"
#include "sim/world/rig.hpp"

namespace hearsay::sim::large_plans_test {
namespace {

// To the least number of MiB at which it still fits.
void lower_agent_memory(Fleet& fleet, const std::function<bool()>& fits) {
  std::uint64_t& bound = fleet.settings.agent_memory = std::uint64_t{4} << 30;
  for (std::uint64_t step = bound / 2; step >= 1 << 20; step /= 2) {
    bound -= step;
    if (!fits()) bound += step;
  }
}

// The peaks are those of `hearsay-lone-agent --churn 0.3 --coordinators`. Its workers hold nothing,
// and its buffers are far from full, so a tenth more is the least that could be enough.
TEST(LargePlans, NoAgentStartsWithLessThanARealOneTook) {
  struct Case {
    std::size_t machines, workers;
    std::uint64_t peak_mib;
  };
  for (const Case real : {Case{8192, 8192, 95}, Case{5000, 40'000, 303}}) {
    Fleet fleet = make_fleet(real.machines, real.workers);
    fleet.settings = {};
    lower_agent_memory(fleet, [&] { return plan_memory(fleet, 0, nullptr).has_value(); });
    EXPECT_GE(fleet.settings.agent_memory >> 20, real.peak_mib * 11 / 10) << real.machines;
  }
}

// On real machines such agents missed bases and dropped segments, which put them further behind.
TEST(LargePlans, AMachineAmong8000CanFallBehindInTheDefaultBounds) {
  for (const std::size_t machines : {500, 1000}) {
    Fleet fleet = make_fleet(machines, 8000);
    fleet.settings = {};
    const MemoryPlan plan = plan_memory(fleet, 0, nullptr).value();
    const std::size_t base_bytes = Reference::bytes_for(blocks_for(8000));
    EXPECT_GE(plan.spare_base_bytes / base_bytes, 3 * Bases::kKept / 2) << machines;
    EXPECT_GE(plan.arrival_bytes, memory_costs::kAmpleBacklogBytes / 2) << machines;
    // Each worker has two rows and two samples, which may share no highs.
    const std::size_t highs = 4 * 8000 / machines * blocks_for(8000) * HighsPool::kBytesForEach;
    EXPECT_GE(plan.reference_bytes, plan.spare_base_bytes + Bases::kKept * base_bytes + highs);
  }
}

// Each worker comes to have three rows that share no highs with any other: its sample, the row that
// it ended with, and the one for its successor.
TEST(LargePlans, SamplesGiveWayWhenRowsShareNoHighs) {
  constexpr WorkerId kIds = 40'000;
  constexpr WorkerId kEach = 48;  // The first machine has the even ones.
  constexpr WorkerId kSender = 1;
  Fleet fleet = make_fleet(2, kIds);
  fleet.settings = {.max_message_bytes = 1 << 10};
  for (WorkerEntry& worker : fleet.workers) worker.retired = worker.id >= 2 * kEach;
  // Too many for streams to keep rows.
  for (MachineEntry machine : make_fleet(300, 0).machines) {
    machine.retired = true;
    machine.witness = false;
    if (machine.id >= 2) fleet.machines.push_back(machine);
  }
  lower_agent_memory(fleet,
                     [&] { return check_memory(fleet, 0, kEach, Mailboxes::full).has_value(); });
  Rig rig(make_fleet(2, std::size_t{2} * kEach));
  for (Computer& computer : rig.computers) computer.fleet = fleet;
  ASSERT_TRUE(rig.boot());
  const std::size_t before = rig.computers[0].agent()->memory();

  const auto learn_of_starts = [&](WorkerId worker, Incarnation round) {
    for (WorkerId id = 2 * kBlockCells + worker; id < kIds; id += kBlockCells)
      rig.endpoint(worker).learn(id, {round * kIds + id + (Incarnation{worker} << 20), 1});
  };
  for (const Incarnation round : {1, 2}) {
    for (WorkerId worker = 0; worker < 2 * kEach; worker += 2) {
      learn_of_starts(worker, round);
      rig.computers[1].asked_rows.insert(worker);
    }
    rig.run_for(500 * kMillisecond);
  }
  for (WorkerId worker = 0; worker < 2 * kEach; worker += 2) rig.workers[worker].reset();
  learn_of_starts(kSender, 1);
  rig.run_for(300 * kMillisecond);
  for (WorkerId worker = 0; worker < 2 * kEach; worker += 2)
    ASSERT_TRUE(rig.send(kSender, worker, {}));
  rig.run_for(500 * kMillisecond);

  ASSERT_EQ(rig.computers[0].agent()->metrics().messages_accepted, kEach);
  EXPECT_LE(rig.computers[0].agent()->memory() - before,
            plan_memory(fleet, 0, nullptr)->reference_bytes +
                memory_costs::kResidentColumnBytes * kEach * kIds);
}

}  // namespace
}  // namespace hearsay::sim::large_plans_test
