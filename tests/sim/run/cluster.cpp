#include "sim/run/cluster.hpp"

#include "protocol/common/memory_plan.hpp"
#include "protocol/epochs/numbers.hpp"

namespace hearsay::sim {

Cluster::Cluster(std::uint64_t seed, Scenario plan, bool tracing)
    : scenario(std::move(plan)),
      site(seed, scenario.network),
      judge(site, scenario.all_ids()),
      orders{.send_gap = scenario.send_gap,
             .takes_turns = scenario.takes_turns,
             .uses_side_tracks = scenario.uses_side_tracks},
      fleet(scenario.fleet) {
  site.timeline.tracing = tracing;
  judge.lives.outranked = [this](const Computer& computer, const Lifetime& higher) {
    if (must_know_of_move(computer, higher)) return false;
    // A start that waited for witnesses must be above all that came before it.
    const bool same_machine = higher.computer->machine() == computer.machine();
    return higher.computer != &computer &&
           (!same_machine || computer.booted_at <= higher.permitted_at);
  };
  for (const MachineEntry& machine : fleet.machines) {
    start_agent(add_computer(machine.id), site.timeline.random.spread(1, 300) * kMillisecond);
  }
}

// Whether its own file has that incarnation's move, or it has been joined for a while to a machine
// where that is in force, or every other witness had it in force or in its file when it booted.
bool Cluster::must_know_of_move(const Computer& computer, const Lifetime& higher) {
  const Moves moves = higher.stay;
  if (computer.in_force().worker(higher.worker)->moves >= moves) return false;
  const auto has_had_it_since = [&](const Computer& other, const Fleet& known, Time instant) {
    const WorkerEntry* entry = known.worker(higher.worker);
    return entry != nullptr && entry->moves >= moves && !other.has_unread_fleet &&
           other.fleet_read_at < instant;
  };
  const Time now = site.timeline.now();
  if (has_had_it_since(computer, computer.fleet, now)) return true;
  std::size_t witnesses = 0;
  std::size_t knowing = 0;
  for (const Computer& other : site.computers) {
    if (has_had_it_since(other, other.in_force(), now - kRecovery) &&
        judge.health.joined(computer, other, now))
      return true;
    const MachineEntry* entry = computer.in_force().machine(other.machine());
    if (entry == nullptr || !entry->witness || other.machine() == computer.machine()) continue;
    ++witnesses;
    knowing += has_had_it_since(other, other.in_force(), computer.booted_at) ||
                       has_had_it_since(other, other.fleet, computer.booted_at)
                   ? 1
                   : 0;
  }
  return witnesses != 0 && knowing == witnesses;
}

Computer& Cluster::add_computer(MachineId machine) {
  Random& random = site.timeline.random;
  Computer& computer = site.add_computer(machine, fleet);
  computer.tuning = scenario.tuning;
  computer.processor.check.slice = scenario.tuning.network.turn.longest_slice;
  computer.cores = random.pick({1, 2, 8});
  computer.busy_cores = random.pick({0U, computer.cores});
  computer.disk.latency = random.spread(200 * kMicrosecond, 20 * kMillisecond);
  // The same for every copy of a machine, or a copy's clock would have been set back.
  computer.clocks.wall_origin += Random(machine).between(0, 50 * kMillisecond);
  computer.on_exit = [this, &computer](const auto& failure) { on_exit(computer, failure); };
  computer.on_log = [this, &computer](std::string_view line) { on_log(computer, line); };
  judge.watch(computer);
  computer.on_step = [this, &computer, check = std::move(computer.on_step),
                      seen_at = Time{-1}]() mutable {
    check();
    if (std::exchange(seen_at, computer.fleet_read_at) != computer.fleet_read_at)
      add_programs(computer, computer.in_force());
  };
  install(computer, fleet);
  return computer;
}

void Cluster::install(Computer& computer, const Fleet& file) {
  computer.install(file);
  add_programs(computer, file);
}

void Cluster::add_programs(Computer& computer, const Fleet& known) {
  for (const WorkerEntry& worker : known.workers) {
    const auto is_it = [&](const Program& program) {
      return &program.computer() == &computer && program.worker() == worker.id;
    };
    if (worker.machine == computer.machine() && std::ranges::none_of(programs, is_it)) {
      on_program(programs.emplace_back(computer, worker.id, judge, orders));
    }
  }
}

void Cluster::start_agent(Computer& computer, Time delay) {
  judge.health.survey();
  site.timeline.after(delay, [&computer] {
    if (!computer.station.powered || computer.agent() != nullptr) return;
    if (const Result<> started = computer.start_agent(); !started) {
      violate("agent failed", "c{} could not start: {}", computer.index(),
              started.error().message());
    }
  });
}

void Cluster::on_exit(Computer& computer, const std::optional<Error>& failure) {
  Time delay = site.timeline.random.spread(kMillisecond, 500 * kMillisecond);
  if (failure) {
    site.timeline.trace("c{} stops: {}", computer.index(), failure->message());
    const bool is_sent_away = fleet.machine(computer.machine())->retired &&
                              (failure->code == Errc::evicted || failure->code == Errc::superseded);
    // Only past the limit of lost disks can there be two foundings. The operator does as told.
    const bool asks = failure->detail.find("keep-copies") != std::string::npos;
    if (judge.records.may_need_recovery() &&
        (asks || failure->detail.ends_with("with an empty one"))) {
      site.timeline.trace("the state folder of c{} is moved aside", computer.index());
      judge.lives.note_folder_going(computer);
      computer.disk.restore({});
      computer.disk.copies.replace({});
      judge.states.disk_lost(computer);
    } else if (asks && without_records_.contains(computer.machine())) {
      site.timeline.trace("the operator vouches for the copies of c{}", computer.index());
      computer.vouches_for_copies = true;
    } else if (!excuses_.contains({computer.machine(), failure->code}) && !is_sent_away) {
      violate("agent failed", "c{} stopped: {}", computer.index(), failure->message());
    }
    if (failure->code == Errc::superseded) {
      ++judge.tally.superseded;
      delay += 500 * kMillisecond;
    }
  }
  start_agent(computer, delay);
}

void Cluster::cut_power(Computer& computer) {
  if (!computer.station.powered) return;
  site.timeline.trace("c{} loses power", computer.index());
  for (Program& program : programs) {
    if (&program.computer() == &computer) program.kill(0);
  }
  computer.power_off();
  judge.lives.drop_ended_permits(computer);
  judge.health.survey();
}

void Cluster::restore_power(Computer& computer) {
  if (computer.station.powered || scrapped(computer)) return;
  computer.power_on();
  start_agent(computer, site.timeline.random.spread(kMillisecond, 200 * kMillisecond));
}

void Cluster::scrap(Computer& computer) {
  cut_power(computer);
  scrapped_.insert(computer.index());
}

Complaint Cluster::leftover() const {
  for (const Computer& computer : site.computers) {
    for (const auto& [worker, file] : computer.mailbox_files) {
      const Mailbox mailbox(file->base(), computer.view()->header->geometry);
      const std::span tickets(mailbox.tickets, mailbox.geometry.send_blocks);
      const Mapping& memory = *file;
      const auto is_clear = [&](const auto& ticket) {
        return memory.is_hole(&ticket) || ticket == 0;
      };
      if (std::ranges::all_of(tickets, is_clear)) continue;
      return fmt::format("w{}'s send buffer on c{} never emptied", worker, computer.index());
    }
  }
  return std::nullopt;
}

// Whether the worker has no mailbox, because those that are there leave no memory for one.
bool Cluster::lacks_memory(const Program& program) {
  const Computer& computer = program.computer();
  if (computer.mailbox_files.contains(program.worker())) return false;
  const View view = *computer.view();
  const Geometry& geometry = view.header->geometry;
  Commitments held{.columns = view.column_count()};
  for (const auto& [worker, file] : computer.mailbox_files) {
    const WorkerEntry* entry = computer.in_force().worker(worker);
    const bool belongs =
        entry != nullptr && !entry->retired && entry->machine == computer.machine();
    held.departed += belongs ? 0 : 1;
    held.send_extents.push_back(Mailbox(file->base(), geometry).send_extent());
  }
  const auto plan = plan_memory(computer.in_force(), computer.machine(), &geometry, held);
  return plan && !plan->has_room;
}

Complaint Cluster::laggard(Excuse excuse) const {
  if (changes_under_way != 0) return "a change of the fleet is not complete";
  for (const Computer& computer : site.computers) {
    if (!scrapped(computer) && !computer.serving()) {
      return fmt::format("the agent on c{} is not running", computer.index());
    }
  }
  for (const Program& program : programs) {
    if (program.belongs() && !program.working() &&
        !(excuse == Excuse::memory && lacks_memory(program))) {
      return fmt::format("w{} is not open on c{}", program.worker(), program.computer().index());
    }
  }
  return std::nullopt;
}

}  // namespace hearsay::sim
