// The fleet record in whole agents: its words in sessions, its pieces on links, and its memory.
#include <gtest/gtest.h>

#include "protocol/common/memory_plan.hpp"
#include "protocol/record/record_service.hpp"
#include "sim/world/agent_process.hpp"
#include "sim/world/rig.hpp"

namespace hearsay::sim {
namespace {

bool is_named(const Computer& computer) { return computer.agent()->record().is_named(); }

std::size_t heap_of(const Computer& computer) {
  std::size_t mapped = computer.view_file->allocated() + computer.state_file->allocated();
  for (const auto& [worker, file] : computer.mailbox_files) mapped += file->allocated();
  return computer.agent()->memory() - mapped;
}

// No worker opens, so that the fleet may have many.
class Agents : public Site {
 public:
  explicit Agents(const Fleet& fleet) : Site(1, {}) {
    for (const MachineEntry& machine : fleet.machines)
      EXPECT_TRUE(add_computer(machine.id, fleet).start_agent());
  }

  bool run_until(const std::function<bool()>& done) {
    return timeline.run_until(done, 20 * kSecond, kMillisecond);
  }
  bool settle() {
    return run_until([&] { return std::ranges::all_of(computers, is_named); });
  }
  void reboot(Computer& computer, const Disk::Record& disk) {
    computer.power_off();
    computer.disk.restore(disk);
    timeline.run_for(kSecond);
    computer.power_on();
    EXPECT_TRUE(computer.start_agent());
  }
};

Fleet with_retired_workers(std::size_t machines, std::size_t workers) {
  Fleet fleet = make_fleet(machines, workers);
  fleet.settings.worker_memory = 64 << 20;
  for (WorkerEntry& worker : std::span(fleet.workers).subspan(1)) {
    worker.name.resize(63, 'x');
    worker.retired = true;
  }
  return fleet;
}

// Its disk may name witnesses that are none any more, and workers that have moved away.
TEST(RecordInAgents, ABootHasTheRecordOfThoseThatItAsksBeforeItServes) {
  Agents fleet(with_retired_workers(6, 4000));
  ASSERT_TRUE(fleet.settle());
  Computer& far = fleet.computers[5];
  const EntryNumber entry = far.agent()->record().current().entry;
  for (const Computer& other : fleet.computers)
    fleet.network.path(other.station, far.station).delay = 50 * kMillisecond;
  fleet.reboot(far, {});
  ASSERT_TRUE(fleet.run_until([&] {
    fleet.computers[0].agent()->use_record(
        [](RecordService& record) { record.propose(NoChange(), kEndOfTime, {}); });
    return far.serving();
  }));
  EXPECT_GE(far.agent()->record().current().entry, entry);
}

// Each computer checks its bound after every step.
TEST(RecordInAgents, TheLargestIsFoundedAndHandedOnWithinTheLeastBoundThatThePlanTakes) {
  Fleet file = with_retired_workers(6, kMaxWorkers);
  for (file.settings.agent_memory = 16 << 20; !plan_memory(file, 0, nullptr);)
    file.settings.agent_memory += 1 << 20;
  Agents fleet(file);
  fmt::print("before {}\n", heap_of(fleet.computers[1]));
  ASSERT_TRUE(fleet.settle());
  fleet.computers[0].agent()->use_record([](RecordService& one) { EXPECT_TRUE(one.recover()); });
  std::size_t most = 0;
  ASSERT_TRUE(fleet.run_until([&] {
    return std::ranges::all_of(fleet.computers, [&](const Computer& computer) {
      most = std::max(most, heap_of(computer));
      return is_named(computer) && computer.agent()->record().current().entry > kLineageSpan;
    });
  }));
  fmt::print("bound {} most {} now {}\n", file.settings.agent_memory, most,
             heap_of(fleet.computers[1]));
}

}  // namespace
}  // namespace hearsay::sim
