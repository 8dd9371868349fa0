// The fleet record in whole agents: its words in sessions, its pieces on links, and its memory.
#include <gtest/gtest.h>

#include "protocol/common/memory_costs.hpp"
#include "protocol/record/record_service.hpp"
#include "sim/world/agent_process.hpp"
#include "sim/world/rig.hpp"

namespace hearsay::sim::record_test {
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

Fleet with_retired_workers(std::size_t machines, std::size_t workers, std::size_t name_length) {
  Fleet fleet = make_fleet(machines, workers);
  fleet.settings.worker_memory = 64 << 20;
  fleet.settings.agent_memory = 2 * Settings().agent_memory;
  for (WorkerEntry& worker : std::span(fleet.workers).subspan(1)) {
    worker.name.resize(name_length, 'x');
    worker.retired = true;
  }
  return fleet;
}

// Its disk may name witnesses that are none any more, and workers that have moved away.
TEST(RecordInAgents, ABootHasTheRecordOfThoseThatItAsksBeforeItServes) {
  Agents fleet(with_retired_workers(6, 4000, 63));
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

TEST(RecordInAgents, AFarMachineThatHasMissedARestOfIdsGetsAWholeRecord) {
  Agents fleet(with_retired_workers(6, 4000, 63));
  ASSERT_TRUE(fleet.settle());
  Computer& far = fleet.computers[5];
  fleet.timeline.run_for(kSecond);
  far.kill_agent();
  fleet.computers[0].agent()->use_record(
      [](RecordService& record) { record.propose(RestIds{1}, kEndOfTime, {}); });
  fleet.timeline.run_for(kSecond);
  const EntryNumber missed = fleet.computers[0].agent()->record().current().entry;
  fleet.computers[0].agent()->use_record(
      [&](RecordService& record) { record.propose(RestIds{missed}, kEndOfTime, {}); });
  fleet.timeline.run_for(kSecond);
  // New agents have no entries to hand on.
  for (Computer& other : fleet.computers) {
    fleet.network.path(other.station, far.station).delay = 300 * kMillisecond;
    if (&other != &far) other.kill_agent();
    ASSERT_TRUE(other.start_agent());
  }
  EXPECT_TRUE(fleet.run_until([&] { return far.agent()->record().current().entry > missed; }));
}

TEST(RecordInAgents, ThoseThatWaitForDeadWitnessesFollowARecovery) {
  Agents fleet(make_fleet(7, 1));
  ASSERT_TRUE(fleet.settle());
  fleet.timeline.run_for(kSecond);
  for (Computer& computer : fleet.computers) computer.power_off();
  const std::array left{&fleet.computers[3], &fleet.computers[4], &fleet.computers[6]};
  for (Computer* computer : left) fleet.reboot(*computer, computer->disk.record());
  fleet.timeline.run_for(10 * kSecond);
  left[0]->agent()->use_record([](RecordService& record) { EXPECT_TRUE(record.recover()); });
  EXPECT_TRUE(fleet.run_until([&] {
    return std::ranges::all_of(left, [](const Computer* computer) {
      return computer->agent()->record().current().entry > kLineageSpan;
    });
  }));
}

TEST(RecordInAgents, TheLargestIsFoundedAndReplacedWithinItsShareOfTheMemoryPlan) {
  for (const std::size_t name_length : {6, 16, 63}) {
    const Fleet file = with_retired_workers(6, kMaxWorkers, name_length);
    Agents fleet(file);
    std::size_t most = 0;
    for (Computer& one : fleet.computers)
      one.on_step = [&] { most = std::max(most, heap_of(one)); };
    ASSERT_TRUE(fleet.settle());
    fleet.computers[0].agent()->use_record([](RecordService& one) { EXPECT_TRUE(one.recover()); });
    ASSERT_TRUE(fleet.run_until([&] {
      return std::ranges::all_of(fleet.computers, [&](const Computer& computer) {
        return is_named(computer) && computer.agent()->record().current().entry > kLineageSpan;
      });
    }));
    using namespace memory_costs;
    const std::size_t share = kMaxWorkers * (kAgentColumnBytes + kResidentColumnBytes) +
                              kCopiesOfNames * Census(file, 0).long_name_bytes;
    EXPECT_LE(most, share + kMaxWorkers * kParsedEntryBytes) << name_length;
    fleet.timeline.run_for(4 * kSecond);
    for (const Computer& one : fleet.computers) EXPECT_LE(heap_of(one), share) << name_length;
  }
}

}  // namespace
}  // namespace hearsay::sim::record_test
