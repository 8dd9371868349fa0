// Faults of agents, power, disks and clocks.
#include <ranges>

#include "sim/run/faults.hpp"
#include "sim/world/agent_process.hpp"

namespace hearsay::sim {

void Faults::restart_after(Computer& computer, Time downtime) {
  undo_after(downtime, [this, &computer] { cluster_.start_agent(computer, 0); });
}

void Faults::kill_agent() {
  Computer& computer = any_computer();
  computer.kill_agent();
  restart_after(computer, any_duration());
}

void Faults::doom_agent() {
  AgentProcess* agent = any_computer().agent();
  if (agent != nullptr) agent->doom(static_cast<int>(random_.spread(1, 60)));
}

void Faults::stop_agent() {
  Computer& computer = any_computer();
  if (computer.agent() == nullptr || computer.station.paused) return;
  if (random_.one_in(2)) return computer.ask_agent_to_stop();
  computer.stop_agent();
  restart_after(computer, any_duration());
}

// To a standby. The old agent ends at any point of its withdrawal, and leaves its pulse running.
void Faults::hand_over() {
  Computer& computer = any_computer();
  if (computer.agent() == nullptr || computer.station.paused) return;
  computer.agent()->withdraw();
  undo_after(random_.spread(kMillisecond, 100 * kMillisecond), [this, &computer] {
    computer.kill_agent();
    const Time gap = random_.spread(kMillisecond, 200 * kMillisecond);
    cluster_.start_agent(computer, gap);
    if (!random_.one_in(3)) return;
    // The successor dies too, while it links or still shows its predecessor's pulse.
    timeline_.after(gap + random_.spread(kMillisecond, 300 * kMillisecond), [this, &computer] {
      if (healed_ || computer.agent() == nullptr || computer.station.paused) return;
      computer.kill_agent();
      cluster_.start_agent(computer, random_.spread(kMillisecond, 200 * kMillisecond));
    });
  });
}

void Faults::freeze_agent(Computer& computer, Time duration) {
  timeline_.trace("c{} pauses for {:.3f}", computer.index(), seconds(duration));
  computer.pause_agent(true);
  undo_after(duration, [&computer] { computer.pause_agent(false); });
}

void Faults::pause_agent() {
  Computer& computer = any_computer();
  freeze_agent(computer, any_duration());
}

// Again and again, so that it never runs for a second in one piece.
void Faults::stall_agent() {
  Computer& computer = any_computer();
  const Time stall = random_.between(200, 400) * kMillisecond;
  const Time cycle = stall + random_.between(100, 900) * kMillisecond;
  for (Time at = 0, end = 2 * any_duration(); at < end; at += cycle) {
    timeline_.after(at, [this, &computer, stall] {
      if (healed_) return;
      freeze_agent(computer, stall);
      health_.survey();
    });
  }
}

void Faults::lack_descriptors() {
  Computer& computer = any_computer();
  timeline_.trace("c{} can open no spill", computer.index());
  computer.lacks_descriptors = true;
  undo_after(any_duration(), [&computer] { computer.lacks_descriptors = false; });
}

void Faults::pause_machine() {
  Computer& computer = any_computer();
  const Time duration = any_duration();
  freeze_agent(computer, duration);
  for (Program& program : cluster_.programs) {
    if (&program.computer() == &computer) program.pause(duration);
  }
}

// One agent, or all at once as when they share a host.
void Faults::starve_agents() {
  const Computer* only = random_.one_in(2) ? &any_computer() : nullptr;
  const Time duration = any_duration();
  const std::int64_t thousandths = random_.spread(2, 100);
  timeline_.trace("{} {}/1000 of a core for {:.3f}",
                  only != nullptr ? fmt::format("c{} has", only->index()) : "each agent has",
                  thousandths, seconds(duration));
  for (Computer& computer : cluster_.site.computers) {
    if (only != nullptr && only != &computer) continue;
    computer.processor.thousandths = thousandths;
    undo_after(duration, [&computer] { computer.processor.thousandths = 0; });
    spoil(health_.pace(computer), duration);
  }
  spoil(health_.speed(), duration);
}

// Each runs for 10 ms in about 900, as under a tight quota. So it keeps its links, and relays late.
void Faults::throttle_third() {
  const Time duration = 2 * any_duration();
  for (Computer& computer : cluster_.site.computers) {
    if (cluster_.scrapped(computer) || !random_.one_in(3)) continue;
    for (Time at = 0, stall = 0; at + stall < duration; at += stall + 10 * kMillisecond) {
      stall = random_.between(650, 1150) * kMillisecond;
      timeline_.after(at, [this, &computer, stall] {
        if (healed_) return;
        freeze_agent(computer, stall);
        health_.survey();
      });
    }
  }
}

void Faults::power_cycle(Computer& computer, Time downtime) {
  cluster_.cut_power(computer);
  if (cluster_.scenario.clocks_go_back && random_.one_in(2)) {
    computer.clocks.wall_origin -= random_.spread(kSecond, 60'000'000 * kSecond);
  }
  undo_after(downtime, [this, &computer] { cluster_.restore_power(computer); });
}

void Faults::power_loss() {
  Computer& computer = any_computer();
  power_cycle(computer, any_duration());
}

void Faults::blackout() {
  for (Computer& computer : cluster_.site.computers) {
    power_cycle(computer, random_.spread(10 * kMillisecond, 2 * kSecond));
  }
}

// Three in five, and for long enough that the rest are calm again.
void Faults::lose_most() {
  auto& computers = cluster_.site.computers;
  const auto is_off = [](const Computer& one) { return !one.station.powered; };
  if (std::ranges::any_of(computers, is_off)) return;
  const Time downtime = random_.between(3 * kSecond, 14 * kSecond);
  while (5 * std::ranges::count_if(computers, is_off) < 3 * std::ssize(computers)) {
    if (Computer& computer = random_.pick(computers); !is_off(computer))
      power_cycle(computer, downtime + random_.between(0, 2 * kSecond));
  }
}

void Faults::old_disk() {
  // With clocks going back, the others' disks are the only floor left.
  Computer& computer =
      cluster_.scenario.clocks_go_back ? cluster_.site.computers.front() : any_computer();
  if (cluster_.scenario.clocks_go_back && !computer.serving()) return;
  power_cycle(computer, any_duration());
  const auto& backups = computer.disk.backups();
  const std::size_t age = random_.one_in(2) ? 0 : random_.below(backups.size());
  timeline_.trace("c{} gets backup {} of {}", computer.index(), age, backups.size());
  computer.disk.restore(backups[age]);
  computer.disk.copies.replace(computer.disk.copies.any_backup());
  if (computer.disk.record().fleet_record.bytes().empty())
    cluster_.note_records_lost(computer.machine());
  cluster_.judge.states.disk_lost(computer);
}

void Faults::clone_machine() {
  Computer& original = any_computer();
  // Two copies of the only witness are two fleets, which nothing can keep apart.
  const auto vouches = [&](const MachineEntry& other) {
    return other.witness && other.id != original.machine();
  };
  if (cloned_ || changing_machines_ || std::ranges::none_of(cluster_.fleet.machines, vouches))
    return;
  cloned_ = true;
  Computer& copy = cluster_.add_computer(original.machine());
  timeline_.trace("c{} is a copy of c{}", copy.index(), original.index());
  copy.disk.restore(original.disk.record());
  copy.disk.copies.replace(original.disk.copies.synced());
  copy.disk.logs.replace(original.disk.logs.files());
  copy.clocks.wall_origin +=
      original.clocks.wall(timeline_.now()) - copy.clocks.wall(timeline_.now());
  cluster_.excuse(original.machine(), Errc::superseded);
  // Until one of the two is scrapped, either may answer for what only the other has.
  cluster_.judge.states.clone_made(copy);
  cluster_.start_agent(copy, 10 * kMillisecond);

  const Time duration = random_.spread(kSecond, 10 * kSecond);
  if (random_.one_in(3)) {
    // Both copies boot together, and each reaches its own half of the others.
    power_cycle(original, kMillisecond);
    bool with_copy = false;
    for (const Computer& other : cluster_.site.computers) {
      if (other.machine() == copy.machine()) continue;
      const Computer& far = std::exchange(with_copy, !with_copy) ? original : copy;
      cut(far, other, duration);
      cut(other, far, duration);
    }
  } else if (!random_.one_in(3)) {
    const Time cut_for = random_.between(duration / 2, duration);
    for (const Computer& other : cluster_.site.computers) {
      cut(original, other, cut_for);
      cut(other, original, cut_for);
    }
  } else if (random_.one_in(2)) {
    // The original runs on with most. The copy has the first few others, and so many witnesses.
    std::vector<const Computer*> near{&copy};
    std::vector<const Computer*> far{&original};
    const auto wanted = static_cast<std::size_t>(random_.between(3, 4));
    for (const Computer& other : cluster_.site.computers) {
      if (other.machine() != copy.machine()) (near.size() < wanted ? near : far).push_back(&other);
    }
    if (std::ranges::count(cluster_.scenario.faults, Fault::add_machine) != 0) {
      // Added machines can give the copy a majority too, of a file that does not cross the cut.
      for (const Computer* other : far) no_file_until_[other->index()] = timeline_.now() + duration;
      grow();
      for (const Computer& added : cluster_.site.computers | std::views::drop(copy.index() + 1))
        near.push_back(&added);
    }
    for (const Computer* one : near) {
      for (const Computer* other : far) {
        cut(*one, *other, duration);
        cut(*other, *one, duration);
      }
    }
  }
  spoil(health_.records(copy.machine()), duration);
  for (const Computer* twin : {&original, &copy}) spoil(health_.standing(*twin), duration);
  for (const WorkerEntry& worker : cluster_.fleet.workers) {
    if (worker.machine == copy.machine()) spoil(health_.placement(worker.id), duration);
  }
  undo_after(duration, [this, &original, &copy] {
    const bool keep_copy = random_.one_in(2);
    Computer& kept = keep_copy ? copy : original;
    Computer& gone = keep_copy ? original : copy;
    // The survivor's clock has seen all of the other's starts, as any real one would have.
    kept.clocks.wall_origin +=
        std::max<Time>(0, gone.clocks.wall(timeline_.now()) - kept.clocks.wall(timeline_.now()));
    cluster_.scrap(gone);
    cluster_.judge.states.clone_ended(copy);
    cloned_ = false;
  });
}

void Faults::slow_disk() {
  Disk& disk = any_computer().disk;
  const Time usual = std::min(disk.latency, 20 * kMillisecond);
  disk.latency = random_.spread(100 * kMillisecond, kSecond);
  const Time duration = any_duration();
  undo_after(duration, [&disk, usual] { disk.latency = usual; });
  // It is not passed over, so it may hold up any save.
  for (const Computer& computer : cluster_.site.computers) spoil(health_.disk(computer), duration);
}

void Faults::spoil_disk(const Computer& computer, int& count) {
  cluster_.excuse(computer.machine(), Errc::io);
  const Time duration = any_duration();
  raise(count, duration);
  spoil(health_.disk(computer), duration);
}

// Of one disk, or of all, as when they share a device. They pass, and excuse nothing.
void Faults::read_errors() {
  const Computer* only = random_.one_in(2) ? &any_computer() : nullptr;
  const Time duration = any_duration();
  for (Computer& computer : cluster_.site.computers) {
    if (only != nullptr && only != &computer) continue;
    timeline_.trace("reads fail on c{} for {:.3f}", computer.index(), seconds(duration));
    raise(computer.disk.copies.unreadable, duration);
  }
}

void Faults::full_disk() {
  Computer& computer = any_computer();
  timeline_.trace("the disk of c{} is full", computer.index());
  spoil_disk(computer, computer.disk.full);
}

void Faults::failing_sync() {
  Computer& computer = any_computer();
  timeline_.trace("syncs fail on c{}", computer.index());
  spoil_disk(computer, computer.disk.failing);
}

void Faults::damage_spill() {
  for (Computer& computer : cluster_.site.computers) {
    if (computer.disk.damage_spills()) spoil(health_.spills(computer), 0);
  }
}

void Faults::hung_disk() {
  Computer& computer = any_computer();
  const Time duration = any_duration();
  timeline_.trace("the disk of c{} hangs for {:.3f}", computer.index(), seconds(duration));
  computer.disk.hung_until = timeline_.now() + duration;
  spoil(health_.disk(computer), duration);
  undo_after(duration, [&computer] {
    computer.disk.hung_until = 0;
    computer.wake_agent();
  });
}

// While the agent runs.
void Faults::damage_copies() {
  Computer& computer = any_computer();
  CopyFile& file = computer.disk.copies;
  timeline_.trace("the copies on c{} are damaged", computer.index());
  if (random_.one_in(3)) {
    cluster_.judge.states.blocks_harmed(computer, file.synced());
    cluster_.judge.states.file_replaced(computer);
    file.replace(file.any_backup());
  } else {
    cluster_.judge.states.blocks_harmed(computer, {file.damage()});
  }
}

// As `hearsay status --safe-to-stop` judges published state.
bool Faults::is_safe_to_stop(const Computer& computer) {
  return computer.serving() && computer.agent()->metrics().copies_lacking == 0 &&
         computer.agent()->metrics().copies_awaited == 0;
}

void Faults::rolling_reboot() {
  if (!std::exchange(rolling_, true)) reboot_in_turn(0, random_.one_in(2));
}

// Each machine goes when it and the one before it are safe, and may come back with no copies.
void Faults::reboot_in_turn(std::size_t index, bool empties_disks) {
  auto& computers = cluster_.site.computers;
  const bool none_is_left = index == computers.size() || cluster_.scrapped(computers[index]);
  // The last one is awaited too, or the next round could start before it has been missed.
  const bool last_is_back = index == 0 || is_safe_to_stop(computers[index - 1]);
  rolling_ = !healed_ && !(none_is_left && last_is_back);
  if (!rolling_) return;
  if (last_is_back && is_safe_to_stop(computers[index])) {
    Computer& computer = computers[index];
    power_cycle(computer, random_.spread(kMillisecond, 500 * kMillisecond));
    if (empties_disks) {
      computer.disk.copies.replace({});
      cluster_.judge.states.disk_safely_emptied();
    }
    ++index;
  }
  timeline_.after(20 * kMillisecond, [=, this] { reboot_in_turn(index, empties_disks); });
}

void Faults::step_clock() {
  Computer& computer = any_computer();
  const Time step = random_.spread(kMillisecond, 60'000'000 * kSecond);
  const bool back = cluster_.scenario.clocks_go_back && random_.one_in(2);
  timeline_.trace("the clock of c{} steps by {:.3f}", computer.index(),
                  seconds(back ? -step : step));
  // Copies of a machine must not pass each other, or the slower has in effect been set back.
  for (Computer& copy : cluster_.site.computers) {
    if (copy.machine() == computer.machine()) copy.clocks.wall_origin += back ? -step : step;
  }
}

}  // namespace hearsay::sim
