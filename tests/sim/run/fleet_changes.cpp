// Changes to the fleet file, which reaches each computer at its own time.
#include <ranges>

#include "client/view_reader.hpp"
#include "protocol/record/fleet_record.hpp"
#include "sim/run/faults.hpp"
#include "sim/world/agent_process.hpp"

namespace hearsay::sim {
namespace {

// As `fleet move` counts.
Moves next_moves(const WorkerEntry& worker, Time now) {
  return moves_after(worker.moves, era_at(Clocks().wall(now)));
}

// An agent advises a write-off once it has listened for a second, and then waited for four.
constexpr Time kAdviceDue = 8 * kSecond;
constexpr Time kLookEvery = 20 * kMillisecond;

// The machine has been scrapped, so no wait could bring its copies back.
void give_up(MachineEntry& machine) { machine.written_off = machine.loses_state = true; }

}  // namespace

void Faults::deliver(Computer& computer, const Fleet& file) {
  timeline_.trace("c{} gets a new fleet file", computer.index());
  cluster_.install(computer, file);
}

// Whether the record has all of that file, every machine its workers, and no move waits. A worker
// whose old machine is gone for good is taken over.
bool Faults::complete(const Fleet& file) {
  const FleetRecord* record = cluster_.judge.records.latest();
  if (record == nullptr || record->entry == 0) return false;
  const auto is_gone = [&](const Computer& computer) {
    return cluster_.scrapped(computer) ||
           (!computer.station.powered && cluster_.fleet.machine(computer.machine())->retired);
  };
  bool is_complete = std::ranges::all_of(cluster_.site.computers, [&](const Computer& computer) {
    return is_gone(computer) ||
           (computer.view() && computer.in_force().workers.size() >= file.workers.size());
  });
  for (const MachineEntry& machine : file.machines) {
    const MachineEntry* recorded = record->machines.find(machine.id);
    is_complete &= recorded != nullptr && later_of(*recorded, machine) == *recorded;
  }
  for (const WorkerEntry& worker : file.workers) {
    const RecordedWorker* recorded = record->workers.find(worker.id);
    if (recorded == nullptr) return false;
    if (recorded->retired) continue;
    is_complete &=
        !worker.retired && recorded->moves >= worker.moves && !record->is_held(*recorded);
    const auto may_hold = [&](const Computer& computer) {
      return computer.machine() == recorded->held_by && !is_gone(computer);
    };
    WorkerEntry& entry = *std::ranges::find(cluster_.fleet.workers, worker.id, &WorkerEntry::id);
    // The record may have raised them, and `fleet move --force` starts from what is in force.
    if (is_late(entry.moves) && entry.machine == recorded->machine)
      entry.moves = std::max(entry.moves, recorded->moves);
    if (record->is_held(*recorded) && std::ranges::none_of(cluster_.site.computers, may_hold) &&
        entry.moves == recorded->moves && !std::exchange(entry.takes_over, true)) {
      timeline_.trace("w{} is taken over", worker.id);
      publish([] {});
    }
  }
  return is_complete;
}

// Unlike a fault, this does not end at the heal.
void Faults::await_record(const std::shared_ptr<const Fleet>& file,
                          const std::function<void()>& then) {
  if (!complete(*file)) return timeline_.after(kLookEvery, [=, this] { await_record(file, then); });
  --cluster_.changes_under_way;
  then();
  health_.survey();
}

void Faults::publish(const std::function<void()>& then) {
  const auto file = std::make_shared<const Fleet>(cluster_.fleet);
  const Time spread = healed_ ? 0 : any_duration();
  const std::uint64_t version = ++files_published_;
  // A worker's first version would hide what its new home says before that.
  cluster_.on_program = [this](Program& program) {
    if (healed_) return program.heal();
    if (random_.one_in(2)) program.kill(any_duration());
  };
  ++cluster_.changes_under_way;
  // One machine is enough, once there is a record. The first is never given up.
  const FleetRecord* record = cluster_.judge.records.latest();
  const bool reaches_few = random_.one_in(2) && record != nullptr && record->entry != 0;
  Time longest = spread;
  for (Computer& computer : cluster_.site.computers) {
    if (reaches_few && computer.machine() != 0 && !random_.one_in(4)) continue;
    const Time wait = healed_ ? 0 : no_file_until_[computer.index()] - timeline_.now();
    const Time delay = std::max(wait, random_.between(0, spread));
    longest = std::max(longest, delay);
    undo_after(delay, [this, &computer, file, version] {
      if (version <= file_versions_[computer.index()]) return;
      file_versions_[computer.index()] = version;
      deliver(computer, *file);
    });
  }
  undo_after(longest, [this, file, then] { await_record(file, then); });
}

// Some machines are cut off or down, and get the files that answer that only after their return.
void Faults::change_in_outage() {
  auto& computers = cluster_.site.computers;
  const Time duration = random_.spread(500 * kMillisecond, 8 * kSecond);
  std::set<std::size_t> away;
  for (auto count = random_.between(1, std::ssize(computers) / 2 + 1); count > 0; --count)
    away.insert(any_computer().index());
  for (const std::size_t index : away)
    no_file_until_[index] = timeline_.now() + duration + any_duration();
  if (random_.one_in(2)) random_.one_in(2) ? add_machine() : retire_machine();
  for (int count = 0; count < 3; ++count) move_worker();
  const bool is_cut = random_.one_in(2);
  for (const std::size_t index : away) {
    timeline_.trace("c{} is {} for {:.3f}", index, is_cut ? "cut off" : "off", seconds(duration));
    if (!is_cut) power_cycle(computers[index], duration);
    for (const Computer& other : computers) {
      if (!is_cut || away.contains(other.index())) continue;
      cut(computers[index], other, duration);
      cut(other, computers[index], duration);
    }
  }
}

void Faults::publish_change_to(WorkerId worker) {
  health_.placement(worker).disturb();
  publish([this, worker] {
    if (!cluster_.fleet.worker(worker)->retired) health_.placement(worker).restore(timeline_.now());
  });
}

WorkerEntry* Faults::any_worker_entry() {
  WorkerEntry& entry = random_.pick(cluster_.fleet.workers);
  return entry.retired || cloned_ ? nullptr : &entry;
}

std::vector<MachineEntry*> Faults::active_machines() {
  std::vector<MachineEntry*> active;
  for (MachineEntry& machine : cluster_.fleet.machines) {
    if (!machine.retired) active.push_back(&machine);
  }
  return active;
}

// The agent must refuse it, and the other checks then show that the old one stayed in force.
void Faults::bad_fleet_file() {
  Computer& computer = any_computer();
  if (computer.agent() == nullptr || computer.station.paused) return;
  Fleet file = computer.fleet;
  switch (random_.below(4)) {
    case 0:
      file.machines.front().name = "impostor";
      break;
    case 1:
      file.workers.front().name = "impostor";
      break;
    case 2:
      ++file.id;
      break;
    default:
      file.settings.max_message_bytes *= 2;
  }
  if (computer.agent()->offer(file))
    violate("reload", "c{} took a bad fleet file", computer.index());
}

void Faults::add_worker() {
  if (cloned_ || workers_added_ == cluster_.scenario.spare_ids.size()) return;
  const WorkerId id = cluster_.scenario.spare_ids[workers_added_++];
  const auto machines = active_machines();
  cluster_.fleet.workers.push_back(make_worker(id, random_.pick(machines)->id));
  timeline_.trace("w{} is added on m{}", id, cluster_.fleet.workers.back().machine);
  publish_change_to(id);
}

void Faults::retire_worker() {
  WorkerEntry* entry = any_worker_entry();
  if (entry == nullptr || entry == &cluster_.fleet.workers.front()) return;
  timeline_.trace("w{} is retired", entry->id);
  entry->retired = true;
  publish_change_to(entry->id);
}

void Faults::move_worker() {
  WorkerEntry* entry = any_worker_entry();
  const auto machines = active_machines();
  const MachineId target = random_.pick(machines)->id;
  if (entry == nullptr || entry->machine == target) return;
  timeline_.trace("w{} moves from m{} to m{}", entry->id, entry->machine, target);
  entry->machine = target;
  entry->moves = next_moves(*entry, timeline_.now());
  publish_change_to(entry->id);
}

void Faults::add_machine() {
  if (!cloned_) grow();
}

// The fleet doubles or halves, which is past the play in the size that its grid is shaped for.
void Faults::reshape() {
  const auto machines = std::ssize(active_machines());
  if (random_.between(4, 12) <= machines) return retire_machine();
  if (!cloned_) grow(machines);
}

void Faults::grow(std::int64_t count) {
  const std::size_t most = std::max<std::size_t>(42, cluster_.scenario.fleet.machines.size() + 2);
  if (changing_machines_ || cluster_.fleet.machines.size() >= most) return;
  changing_machines_ = true;
  const std::size_t known = cluster_.site.computers.size();
  if (count == 0) {
    count = random_.one_in(2)
                ? 1
                : random_.between(1, std::min<std::int64_t>(4, std::ssize(active_machines())));
  }
  const std::size_t first = cluster_.fleet.machines.size();
  while (cluster_.fleet.machines.size() < std::min(most, first + count))
    cluster_.fleet.machines.push_back(make_machine(cluster_.fleet.machines.size()));
  for (const MachineEntry& machine : cluster_.fleet.machines | std::views::drop(first)) {
    Computer& computer = cluster_.add_computer(machine.id);
    timeline_.trace("c{} is added as m{}", computer.index(), computer.machine());
    restart_after(computer, random_.one_in(3) ? any_duration() : 0);
    health_.standing(computer).disturb();
  }
  publish([this, known, end = cluster_.site.computers.size()] {
    for (std::size_t index = known; index < end; ++index)
      health_.standing(cluster_.site.computers[index]).restore(timeline_.now());
    changing_machines_ = false;
  });
  add_worker();
}

// Up to half at once, of which one may be a witness.
void Faults::retire_machine() {
  if (changing_machines_ || cloned_) return;
  std::vector<Computer*> leaving;
  bool has_witness_gone =
      std::ranges::count(cluster_.fleet.machines, true, &MachineEntry::witness) == 1;
  for (auto tries = random_.one_in(2) ? 1 : active_machines().size() / 2; tries > 0; --tries) {
    Computer& computer = any_computer();
    MachineEntry& entry = cluster_.fleet.machines[computer.machine()];
    if (active_machines().size() < 3 || computer.machine() == 0 || entry.retired ||
        (entry.witness && std::exchange(has_witness_gone, true))) {
      continue;
    }
    timeline_.trace("m{} is retired", entry.id);
    entry.retired = true;
    entry.witness = false;
    health_.standing(computer).disturb();
    leaving.push_back(&computer);
  }
  if (!leaving.empty()) retire(leaving);
}

// Its workers are retired with it, and a new one is added for each.
void Faults::replace_dead_machine() {
  Computer& computer = any_computer();
  MachineEntry& entry = cluster_.fleet.machines[computer.machine()];
  const auto witnesses = std::ranges::count(cluster_.fleet.machines, true, &MachineEntry::witness);
  if (changing_machines_ || cloned_ || active_machines().size() < 3 || entry.id == 0 ||
      entry.retired || (entry.witness && witnesses == 1)) {
    return;
  }
  timeline_.trace("m{} dies for good", entry.id);
  cluster_.cut_power(computer);
  // A fleet with no record yet needs the write-off before it can record the retirement.
  gone_[entry.id] = {timeline_.now(), 0};
  entry.retired = true;
  entry.witness = false;
  health_.standing(computer).disturb();
  std::size_t lost = 0;
  for (WorkerEntry& worker : cluster_.fleet.workers | std::views::drop(1)) {
    if (worker.machine != entry.id || std::exchange(worker.retired, true)) continue;
    health_.placement(worker.id).disturb();
    ++lost;
  }
  retire({&computer});
  for (; lost > 0; --lost) add_worker();
}

void Faults::retire(const std::vector<Computer*>& leaving) {
  changing_machines_ = true;
  std::vector<WorkerId> moved;
  for (WorkerEntry& worker : cluster_.fleet.workers) {
    if (!cluster_.fleet.machine(worker.machine)->retired || worker.retired) continue;
    worker.machine = active_machines().front()->id;
    worker.moves = next_moves(worker, timeline_.now());
    health_.placement(worker.id).disturb();
    moved.push_back(worker.id);
  }
  const auto one_has_gone = [this, moved, left = std::make_shared<std::size_t>(leaving.size())] {
    if (--*left != 0) return;
    for (const WorkerId worker : moved) health_.placement(worker).restore(timeline_.now());
    changing_machines_ = false;
  };
  publish([this, leaving, one_has_gone, retired_at = timeline_.now()] {
    for (Computer* computer : leaving) {
      const Time grace = random_.one_in(3) ? 0 : 8 * kSecond;
      scrap_by(*computer, retired_at, timeline_.now() + grace, one_has_gone);
    }
  });
}

// By the status that `--safe-to-stop` reads, which lists a machine until its agent has the file.
bool Faults::has_handed_over(const Computer& computer) {
  if (!computer.serving()) return false;
  const Status status = ViewReader(*computer.view(), nullptr).status(computer.now());
  return std::ranges::count(status.machines, status.machine, &MachineStatus::machine) == 0 &&
         status.metric("copies_kept") == 0 && status.metric("copies_lacking") == 0 &&
         status.metric("copies_awaited") == 0;
}

void Faults::scrap_by(Computer& computer, Time retired_at, Time deadline,
                      const std::function<void()>& then) {
  const bool is_safe = has_handed_over(computer);
  if (!is_safe && !healed_ && timeline_.now() < deadline) {
    return undo_after(50 * kMillisecond,
                      [=, this, &computer] { scrap_by(computer, retired_at, deadline, then); });
  }
  timeline_.trace("c{} is scrapped, which is {}", computer.index(), is_safe ? "safe" : "not safe");
  const std::size_t members = active_machines().size();
  // A smaller fleet than that keeps fewer copies, so this disk is one of those that are lost.
  if (!is_safe || members < kSetSize) cluster_.judge.states.disk_lost(computer);
  cluster_.scrap(computer);
  // Advice seldom comes before the heal, so only an operator who does not wait for it writes a
  // machine off while others are away.
  if (!is_safe && random_.one_in(2)) {
    timeline_.trace("m{} is written off", computer.machine());
    give_up(cluster_.fleet.machines[computer.machine()]);
    return publish(then);
  }
  gone_[computer.machine()] = {retired_at, is_safe ? std::min(kSetSize, members + 1) : 0};
  then();
}

bool Faults::may_be_missed(const Gone& gone) const {
  return cluster_.judge.states.disks_lost_since(gone.retired_at) >= gone.disks_that_know;
}

bool Faults::write_off(const std::function<bool(MachineId)>& is_meant) {
  const auto is_missed = [&](const auto& entry) { return is_meant(entry.first); };
  for (const auto& [machine, gone] : gone_ | std::views::filter(is_missed)) {
    if (!may_be_missed(gone))
      violate("lost state", "m{} is missed, though it was safe to stop", machine);
    timeline_.trace("m{} is written off", machine);
    give_up(cluster_.fleet.machines[machine]);
  }
  if (std::erase_if(gone_, is_missed) == 0) return false;
  written_off_at_ = timeline_.now();
  publish([] {});
  return true;
}

// Most witnesses run and do without that machine, but nobody who knows that could tell this agent.
// It sees the same as if they had all died before the retirement.
bool Faults::cannot_know_of_leaving(const Computer& adviser, MachineId gone) {
  MachineList informed;
  for (const Computer& one : cluster_.site.computers) {
    if (one.agent() == nullptr) continue;
    const FleetRecord& record = one.agent()->record().current();
    const RecordedMachine* machine = record.machines.find(gone);
    if (machine == nullptr || !machine->retired || record.witnesses.contains(gone) ||
        record.is_in_any_set(gone))
      continue;
    const bool has_had_a_second =
        health_.joined(adviser, one, timeline_.now() + kRecovery - kSecond);
    if (&one == &adviser || has_had_a_second) return false;
    informed.insert(one.machine());
  }
  if (informed.empty()) return false;
  const MachineList& witnesses = cluster_.judge.records.latest()->witnesses;
  const auto is_informed = [&](MachineId one) { return informed.contains(one); };
  return 2 * std::ranges::count_if(witnesses, is_informed) > std::ssize(witnesses);
}

// Agents advise starting the machines that they miss, or else writing them off.
void Faults::read_log(const Computer& adviser, std::string_view line) {
  const auto has = [&](std::string_view text) { return line.find(text) != std::string_view::npos; };
  const EntryNumber latest = cluster_.judge.records.chronicle().latest();
  if (has("the fleet record cannot change")) stuck_at_ = latest;
  if (has("whether its fleet of one or two has grown")) size_doubted_at_ = latest;
  if (!has("hearsay fleet write-off")) return;
  for (const MachineEntry& machine : cluster_.fleet.machines) {
    if (has("write-off " + machine.name + "`")) in_growths_way_.insert(machine.id);
  }
  // A write-off that reached few machines is gone with the record, and only their files have it.
  const auto is_lacked = [&](const MachineEntry& machine) {
    const MachineEntry* listed = adviser.fleet.machine(machine.id);
    return machine.written_off && listed != nullptr && !listed->written_off &&
           (has(machine.name + ",") || has(machine.name + ")"));
  };
  const bool is_small_founding =
      healed_ && active_machines().size() < kSetSize && has("copy that file to every machine");
  // The manual's restore has a machine that lost its disk, but has not booted, reboot first. See
  // journal/bugs/unbooted-refounding-ignores-write-offs.md.
  if (is_small_founding && adviser.agent() != nullptr &&
      adviser.agent()->record().current().entry == 0 && adviser.agent()->record().has_regressed()) {
    timeline_.after(
        0, [this, index = adviser.index()] { power_cycle(cluster_.site.computers[index], 0); });
  }
  if (is_small_founding && std::ranges::any_of(cluster_.fleet.machines, is_lacked)) {
    timeline_.after(0, [this, index = adviser.index()] {
      deliver(cluster_.site.computers[index], cluster_.fleet);
    });
  }
  write_off([&](MachineId machine) {
    const std::string& name = cluster_.fleet.machines[machine].name;
    // Such advice is not followed, so the fleet must still settle without that write-off.
    return (has(name + ",") || has(name + ")")) &&
           (may_be_missed(gone_.at(machine)) || !cannot_know_of_leaving(adviser, machine));
  });
}

bool Faults::rescue_record() {
  Records& records = cluster_.judge.records;
  const FleetRecord* record = records.latest();
  if (record == nullptr) return false;
  write_off([&](MachineId one) {
    const RecordedMachine* machine = record->machines.find(one);
    return record->witnesses.contains(one) ||
           (in_growths_way_.contains(one) && machine != nullptr && machine->may_claim_seat);
  });
  if (timeline_.now() < written_off_at_ + kRecovery) return true;
  const auto gone = std::ranges::count_if(
      record->witnesses, [&](MachineId one) { return cluster_.fleet.machines[one].written_off; });
  const EntryNumber latest = records.chronicle().latest();
  // Without a majority of them, no machine that boots gets an era.
  const bool is_due =
      2 * gone >= std::ssize(record->witnesses) ||
      ((stuck_at_ == latest || records.has_rivals()) && records.may_need_recovery()) ||
      (size_doubted_at_ == latest && record->machines_in_service < kSetSize &&
       std::ranges::any_of(cluster_.site.computers, &Fleet::is_joinable, &Computer::fleet));
  if (!is_due || std::exchange(has_recovered_, true)) return false;
  records.recover();
  // It may take moves back, and make them again.
  for (const WorkerEntry& worker : cluster_.fleet.workers) spoil(health_.placement(worker.id), 0);
  return true;
}

bool Faults::is_write_off_due() const {
  return timeline_.now() < written_off_at_ + kSecond ||
         std::ranges::any_of(gone_, [&](const auto& one) { return may_be_missed(one.second); });
}

void Faults::await_write_offs() {
  // Advice names three machines at most, so one write-off may show the need for the next.
  while (is_write_off_due() && timeline_.now() < std::max(healed_at_, written_off_at_) + kAdviceDue)
    timeline_.run_for(50 * kMillisecond);
  timeline_.run_for(std::max<Time>(0, written_off_at_ + kSecond - timeline_.now()));
}

// One at a time, and every machine gets each file.
void Faults::change_witness() {
  const auto machines = active_machines();
  MachineEntry& machine = *random_.pick(machines);
  const auto witnesses = std::ranges::count(cluster_.fleet.machines, true, &MachineEntry::witness);
  // A clone needs another witness, and so does a machine whose clock and disk both go back.
  if (changing_machines_ || cloned_ || (machine.witness && witnesses <= 3)) return;
  changing_machines_ = true;
  machine.witness = !machine.witness;
  ++machine.edits;
  timeline_.trace("m{} is {} a witness", machine.id, machine.witness ? "now" : "no longer");
  publish([this] { changing_machines_ = false; });
}

// Both steps in one file, as an agent sees them that skips the file between.
void Faults::replace_witness() {
  const auto machines = active_machines();
  MachineEntry& a = *random_.pick(machines);
  MachineEntry& b = *random_.pick(machines);
  if (changing_machines_ || a.witness == b.witness) return;
  changing_machines_ = true;
  timeline_.trace("m{} and m{} swap as witnesses", a.id, b.id);
  std::swap(a.witness, b.witness);
  ++a.edits;
  ++b.edits;
  publish([this] { changing_machines_ = false; });
}

}  // namespace hearsay::sim
