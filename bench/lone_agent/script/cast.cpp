#include "bench/lone_agent/script/cast.hpp"

#include "os/clock.hpp"
#include "protocol/epochs/numbers.hpp"

namespace hearsay::lone {

Cast::Cast(const Options& the_options, const Fleet& fleet, Host& host, Board& the_board)
    : options(the_options),
      board(the_board),
      random(options.seed, kMaxWorkers),
      grid(fleet),
      context(host, fleet, kReal, must(plan_memory(fleet, kReal, nullptr)),
              View(reinterpret_cast<std::byte*>(view_.get())), options.seed, os::now(),
              tuning_in_force()),
      machines(fleet.machines.size()),
      workers(fleet.workers.size()) {
  context.columns = blocks_for(workers.size()) * kBlockCells;
  // Both ends of every link have this host's clock.
  context.make_up_time = [](Time) {};
  // Numbers are as long on the wire as those of a fleet that booted in the last ten seconds.
  const auto era = static_cast<std::uint64_t>((os::wall_clock() - start_of_era(0)) /
                                              (start_of_era(1) - start_of_era(0)));
  for (const MachineEntry& entry : fleet.machines) {
    board.fan_out += static_cast<double>(grid[entry.id].subscribers.size()) /
                     static_cast<double>(machines.size());
    if (entry.id == kReal) continue;
    const std::uint64_t epoch = share_of(era - random.below(1000), 0, 1, random.next()).first;
    machines[entry.id] = {{.epoch = epoch, .run = 1, .copy = random.next() | 1}, epoch};
  }
  for (const WorkerEntry& entry : fleet.workers) {
    if (entry.machine != kReal) start(entry.id);
  }
}

void Cast::start(WorkerId id) {
  const WorkerEntry& entry = *context.fleet.worker(id);
  ScriptedWorker& worker = workers[id];
  ScriptedMachine& machine = machines[entry.machine];
  Life& life = worker.life;
  ++life.restarts;
  if (life.incarnation == 0 || life.machine != entry.machine) {
    std::erase(machines[life.machine].workers, id);
    machine.workers.push_back(id);
    life = {.machine = entry.machine};
  }
  life.incarnation = life.binding = incarnation_of(entry.moves, ++machine.last_serial);
  life.stay = entry.moves;
  life.phase = Phase::running;
  worker.event = 1;
  worker.started_at = context.now;
  board.truths[id].store({.incarnation = life.incarnation});
}

WorkerId Cast::draw_running_worker() {
  for (;;) {
    const auto id = static_cast<WorkerId>(random.below(workers.size()));
    if (workers[id].runs()) return id;
  }
}

}  // namespace hearsay::lone
