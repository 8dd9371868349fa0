// The faults that bear on saved state: an operator's reboots and retirements, done by the manual,
// and the loss of power or of room on disks.
#include <csignal>
#include <hearsay/observer.hpp>

#include "driver/faults.hpp"

namespace hearsay::chaos {

using namespace std::chrono_literals;

// Asks again and again, as an operator's script would. Only one machine is asked at a time.
void Faults::when_safe_to_stop(MachineId machine, Deadline give_up_at,
                               const std::function<void(bool is_safe)>& then) {
  if (!asking_) {
    asking_.emplace(std::vector<std::string>{sibling_program("hearsay"), "status", "--safe-to-stop",
                                             "-f", fleet_.file_of(machine), "-m",
                                             fleet_.fleet().machine(machine)->name},
                    ProcessOptions{.log = fleet_.record() / "operator.log"});
  }
  if (asking_->poll()) {
    const bool is_safe = asking_->exit_code() == 0;
    asking_.reset();
    if (is_safe || Clock::now() >= give_up_at) {
      in_upkeep_ = false;
      return then(is_safe);
    }
  }
  planned_.emplace(Clock::now() + (asking_ ? 1ms : 50ms),
                   [=, this] { when_safe_to_stop(machine, give_up_at, then); });
}

bool Faults::recover_if_advised() {
  const auto has_advised = [&](const MachineEntry& machine) {
    std::ifstream file(fleet_.record() / ("agent-" + machine.name + ".log"));
    for (std::string line; std::getline(file, line);) {
      if (line.find("most witnesses have empty disks") != std::string::npos ||
          line.find("cannot tell a first start from a lost disk") != std::string::npos)
        return true;
    }
    return false;
  };
  // A loss that the record has got over counts no longer.
  const auto is_still_lost = [&](const MachineEntry& machine) {
    if (machine.retired || !lost_disks_.contains(machine.id)) return false;
    const auto observer = Observer::open({fleet_.file_of(machine.id), machine.name, 0s, false});
    return observer && (*observer)->status().metric("record_life_admitted") == 0;
  };
  const auto& machines = fleet_.fleet().machines;
  const auto in_service = std::ranges::count(machines, false, &MachineEntry::retired);
  const int bearable = in_service == 1 ? 0 : in_service <= 3 ? 1 : 2;
  if (std::ranges::count_if(machines, is_still_lost) <= bearable) return false;
  const auto adviser = std::ranges::find_if(machines, has_advised);
  if (adviser == machines.end()) return false;
  log("recover on " + adviser->name);
  asking_.emplace(std::vector<std::string>{sibling_program("hearsay"), "fleet", "recover", "-f",
                                           fleet_.file_of(adviser->id), "-m", adviser->name},
                  ProcessOptions{.log = fleet_.record() / "operator.log"});
  std::ignore = fleet_.run_until([&] { return asking_->poll().has_value(); });
  asking_.reset();
  return true;
}

void Faults::reboot_next_machine() {
  const auto machine = static_cast<MachineId>(next_reboot_ % fleet_.hosts().size());
  if (in_upkeep_) return;
  if (replacement_is_due_ && below(3) == 0) return replace_machine();
  ++next_reboot_;
  if (fleet_.fleet().machine(machine)->retired) return;
  in_upkeep_ = true;
  when_safe_to_stop(machine, Clock::now() + 3s, [this, machine](bool is_safe) {
    log(fmt::format("{} machine {}", is_safe ? "reboot" : "may not reboot", machine));
    if (is_safe) fleet_.host(machine).reboot(Disk::kept, below(300) * 1ms);
  });
}

// A new machine comes, and an old one's workers move. Its disk goes once it has said that it may.
void Faults::replace_machine() {
  // Rolling reboots leave the operator few free moments, so it is put off rather than dropped.
  replacement_is_due_ = in_upkeep_;
  std::vector<MachineId> candidates;
  for (const MachineEntry& entry : fleet_.fleet().machines) {
    if (!entry.retired && !entry.witness) candidates.push_back(entry.id);
  }
  if (in_upkeep_ || rotating_ || candidates.empty()) return;
  const MachineId machine = candidates[below(candidates.size())];
  in_upkeep_ = true;
  edit_fleet([&](Fleet& fleet) {
    add_machine(fleet);
    for (WorkerEntry& worker : fleet.workers) {
      if (worker.machine != machine || worker.retired) continue;
      changed_workers_.insert(worker.id);
      move_worker(fleet, worker, fleet.machines.back().id);
    }
    retire_machine(fleet, fleet.machines[machine]);
  });
  fleet_.host(machine).hand_on_copies();
  fleet_.publish(machine);
  when_safe_to_stop(machine, Clock::now() + 40s, [this, machine](bool is_safe) {
    log(fmt::format("{} machine {}", is_safe ? "discard" : "cannot discard", machine));
    if (is_safe) fleet_.host(machine).discard();
    ++(is_safe ? machines_discarded_ : machines_stuck_);
  });
}

void Faults::black_out() {
  const Duration duration = any_duration() / 4;
  log(fmt::format("cut the power of every machine for up to {} ms", duration / 1ms));
  for (auto& [machine, host] : fleet_.hosts()) host.pause(kForever);
  for (auto& [machine, host] : fleet_.hosts())
    host.reboot(Disk::kept, below(duration / 1ms + 1) * 1ms);
}

// A new fleet's machines are dealt to its zones in turn, so every third one stands for a zone.
void Faults::lose_many_machines() {
  const auto [lost, among] = below(2) == 0 ? std::pair(1U, 3U) : std::pair(3U, 5U);
  const std::size_t shift = below(among);
  const Duration duration = any_duration() + 1500ms;
  std::vector<MachineId> machines;
  for (const auto& [machine, host] : fleet_.hosts()) {
    if ((machine + shift) % among < lost) machines.push_back(machine);
  }
  log(fmt::format("cut the power of {} for {} ms", fmt::join(machines, ","), duration / 1ms));
  for (const MachineId machine : machines) fleet_.host(machine).pause(kForever);
  for (const MachineId machine : machines) fleet_.host(machine).reboot(Disk::kept, duration);
}

void Faults::fill_disk() {
  const MachineId machine = any_machine();
  const Duration duration = any_duration() + 300ms;
  log(fmt::format("fill the disk of machine {} for {} ms", machine, duration / 1ms));
  fleet_.host(machine).fill_disk(duration);
}

}  // namespace hearsay::chaos
