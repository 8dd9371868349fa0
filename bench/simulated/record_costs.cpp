// record_costs: what the fleet record costs a large simulated fleet, idle and while sets change.
// The simulator's clocks leave out the work, so the waits are those of slots, links and disks.
#include <CLI/CLI.hpp>

#include "protocol/record/encoding.hpp"
#include "protocol/record/record_service.hpp"
#include "sim/world/agent_process.hpp"
#include "sim/world/rig.hpp"

namespace hearsay::sim {
namespace {

ReplaceSet next_set(const FleetRecord& record, WorkerId id) {
  const RecordedWorker& worker = *record.workers.find(id);
  ReplaceSet change{id, worker.set.term};
  for (std::size_t step = 0; step < kSetSize; ++step) {
    const auto member = static_cast<MachineId>((worker.machine + step) % record.machines.size());
    change.members.push_back({member, record.machines.find(member)->admitted});
  }
  change.writer = change.members[0];
  return change;
}

void run_period(Rig& rig, std::size_t rate, Time length) {
  const FleetRecord& record = rig.computers.back().agent()->record().current();
  const auto bytes_sent = [&] {
    double sum = 0;
    for (const Computer& one : rig.computers)
      sum += static_cast<double>(one.agent()->metrics().bytes_sent);
    return sum;
  };
  const double bytes_before = bytes_sent();
  const EntryNumber entry_before = record.entry;
  const std::size_t count = rate * length / kSecond;
  std::vector<Time> waits;
  waits.reserve(count);
  for (std::size_t index = 0; index < count; ++index) {
    rig.timeline.after(static_cast<Time>(index * length / count), [&, index] {
      const auto id = static_cast<WorkerId>(index % rig.workers.size());
      const Computer& computer = rig.computer_of(id);
      computer.agent()->use_record([&](RecordService& service) {
        service.propose(next_set(service.current(), id), computer.now() + kSecond,
                        [&, began = rig.timeline.now()](const ChangeOutcome& outcome) {
                          if (outcome.kind == ChangeOutcome::Kind::made)
                            waits.push_back(rig.timeline.now() - began);
                        });
      });
    });
  }
  rig.run_for(length);
  fmt::print("{} changes a second: {:.0f} entries and {:.1f} KB from each agent a second", rate,
             static_cast<double>(record.entry - entry_before) / seconds(length),
             (bytes_sent() - bytes_before) / seconds(length) / 1e3 /
                 static_cast<double>(rig.computers.size()));
  if (!rig.run_until([&] { return waits.size() == count; }, 2 * kSecond))
    fmt::print("; only {} of {} were made within a second", waits.size(), count);
  std::ranges::sort(waits);
  if (!waits.empty()) {
    fmt::print("; waits of {} ms at the median and {} at most",
               waits[waits.size() / 2] / kMillisecond, waits.back() / kMillisecond);
  }
  fmt::print("\n");
  std::fflush(stdout);
}

void print_size(const FleetRecord& record) {
  const consensus::Blob snapshot = consensus::encode(record);
  std::int64_t heap = 0;
  const Charge charge(&heap);
  const std::clock_t began = std::clock();
  const std::optional<FleetRecord> copy = consensus::decode_record(snapshot);
  fmt::print("The record takes {} KB in memory and {} KB as a snapshot, read in {} ms\n",
             heap / 1000, snapshot.size() / 1000, 1000 * (std::clock() - began) / CLOCKS_PER_SEC);
}

}  // namespace
}  // namespace hearsay::sim

int main(int argc, char** argv) {
  using namespace hearsay;
  std::size_t machines = 125;
  std::size_t workers = 8000;
  std::size_t rate = 1000;
  CLI::App app("Measures what the fleet record costs a simulated fleet");
  app.add_option("--machines", machines)->check(CLI::Range(3, 4096));
  app.add_option("--workers", workers)->check(CLI::Range(1, 32768));
  app.add_option("--rate", rate, "Changes a second");
  CLI11_PARSE(app, argc, argv);

  Fleet fleet = sim::make_fleet(machines, workers);
  fleet.settings = {.max_message_bytes = 16 << 10, .agent_memory = 1 << 30};
  sim::Rig rig(fleet);
  for (sim::Computer& computer : rig.computers) computer.busy_cores = computer.cores = 2;
  const auto is_named = [](const sim::Computer& one) { return one.agent()->record().is_named(); };
  if (!rig.boot(20 * kSecond) ||
      !rig.run_until([&] { return std::ranges::all_of(rig.computers, is_named); }, 20 * kSecond))
    throw std::runtime_error("the fleet did not start");
  fmt::print("Every life was admitted after {:.2f} s\n", sim::seconds(rig.timeline.now()));
  rig.run_for(4 * kSecond);
  for (const std::size_t each : {std::size_t{0}, rate, std::size_t{0}})
    sim::run_period(rig, each, 2 * kSecond);
  sim::print_size(rig.computers[0].agent()->record().current());
}
