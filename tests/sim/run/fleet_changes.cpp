// Changes to the fleet file, which reaches each computer at its own time.
#include <ranges>

#include "client/view_reader.hpp"
#include "protocol/state/placement.hpp"
#include "sim/run/faults.hpp"
#include "sim/world/agent_process.hpp"

namespace hearsay::sim {
namespace {

// An agent advises a write-off after surveys that have failed for up to 6.3 s since its start.
constexpr Time kAdviceDue = 8 * kSecond;

}  // namespace

void Faults::publish(const std::function<void()>& then) {
  const auto file = std::make_shared<const Fleet>(cluster_.fleet);
  const Time longest = healed_ ? 0 : any_duration();
  const std::uint64_t version = ++files_published_;
  for (Computer& computer : cluster_.site.computers) {
    undo_after(random_.between(0, longest), [this, &computer, file, version] {
      if (version <= file_versions_[computer.index()]) return;
      file_versions_[computer.index()] = version;
      timeline_.trace("c{} gets a new fleet file", computer.index());
      cluster_.install(computer, *file);
    });
  }
  undo_after(longest, then);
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
      file.workers.erase(file.workers.begin());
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
  ++entry->moves;
  publish_change_to(entry->id);
}

void Faults::add_machine() {
  const std::size_t most = std::max<std::size_t>(42, cluster_.scenario.fleet.machines.size() + 2);
  if (changing_machines_ || cloned_ || cluster_.fleet.machines.size() >= most) return;
  changing_machines_ = true;
  cluster_.fleet.machines.push_back(make_machine(cluster_.fleet.machines.size()));
  Computer& computer = cluster_.add_computer(cluster_.fleet.machines.back().id);
  timeline_.trace("c{} is added as m{}", computer.index(), computer.machine());
  cluster_.start_agent(computer, 0);
  health_.standing(computer).disturb();
  publish([this, &computer] {
    health_.standing(computer).restore(timeline_.now());
    changing_machines_ = false;
  });
  add_worker();
}

void Faults::retire_machine() {
  Computer& computer = any_computer();
  MachineEntry& entry = cluster_.fleet.machines[computer.machine()];
  const auto machines = active_machines();
  if (changing_machines_ || cloned_ || machines.size() < 3 || computer.index() == 0) return;
  changing_machines_ = true;
  timeline_.trace("m{} is retired", entry.id);
  entry.retired = true;
  entry.witness = false;
  MachineEntry& heir = *active_machines().front();
  heir.witness = true;
  std::vector<WorkerId> moved;
  for (WorkerEntry& worker : cluster_.fleet.workers) {
    if (worker.machine != entry.id || worker.retired) continue;
    worker.machine = heir.id;
    ++worker.moves;
    health_.placement(worker.id).disturb();
    moved.push_back(worker.id);
  }
  health_.standing(computer).disturb();
  publish([this, &computer, moved, retired_at = timeline_.now()] {
    const Time grace = random_.one_in(3) ? 0 : 8 * kSecond;
    scrap_by(computer, retired_at, timeline_.now() + grace, [this, moved] {
      for (const WorkerId worker : moved) health_.placement(worker).restore(timeline_.now());
      changing_machines_ = false;
    });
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
  if (!is_safe || members < kCopies) cluster_.judge.states.disk_lost(computer);
  cluster_.scrap(computer);
  // Advice seldom comes before the heal, so only an operator who does not wait for it writes a
  // machine off while others are away.
  if (!is_safe && random_.one_in(2)) {
    timeline_.trace("m{} is written off", computer.machine());
    cluster_.fleet.machines[computer.machine()].written_off = true;
    return publish(then);
  }
  gone_[computer.machine()] = {retired_at, is_safe ? std::min(kCopies, members + 1) : 0};
  then();
}

bool Faults::may_be_missed(const Gone& gone) const {
  return cluster_.judge.states.disks_lost_since(gone.retired_at) >= gone.disks_that_know;
}

// Agents advise starting the machines that they miss, or else writing them off.
void Faults::read_log(std::string_view line) {
  if (line.find("hearsay fleet write-off") == std::string_view::npos) return;
  const auto is_named = [&](const auto& entry) {
    const std::string& name = cluster_.fleet.machines[entry.first].name;
    return line.find(name + ",") != std::string_view::npos ||
           line.find(name + ")") != std::string_view::npos;
  };
  for (const auto& [machine, gone] : gone_ | std::views::filter(is_named)) {
    if (!may_be_missed(gone))
      violate("lost state", "m{} is missed, though it was safe to stop", machine);
    timeline_.trace("m{} is written off", machine);
    cluster_.fleet.machines[machine].written_off = true;
  }
  if (std::erase_if(gone_, is_named) == 0) return;
  written_off_at_ = timeline_.now();
  publish([] {});
}

void Faults::await_write_offs() {
  const auto is_none_missed = [&] {
    return std::ranges::none_of(gone_, [&](const auto& one) { return may_be_missed(one.second); });
  };
  timeline_.run_until(is_none_missed, healed_at_ + kAdviceDue - timeline_.now(), 50 * kMillisecond);
  timeline_.run_for(std::max<Time>(0, written_off_at_ + kSecond - timeline_.now()));
}

void Faults::replace_witness() {
  const auto machines = active_machines();
  MachineEntry& a = *random_.pick(machines);
  MachineEntry& b = *random_.pick(machines);
  if (changing_machines_ || a.witness == b.witness) return;
  changing_machines_ = true;
  timeline_.trace("m{} and m{} swap as witnesses", a.id, b.id);
  std::swap(a.witness, b.witness);
  publish([this] { changing_machines_ = false; });
}

}  // namespace hearsay::sim
