#include "cli/local_agents.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <csignal>
#include <set>
#include <thread>

#include "agent/standby.hpp"
#include "cli/safe_to_stop.hpp"
#include "cli/signals.hpp"
#include "fleet/address.hpp"
#include "os/lock.hpp"

namespace hearsay::cli {
namespace {

bool is_local(const MachineEntry& machine) {
  return must(parse_address(machine.address)).is_loopback();
}

// A retired machine must first hand its copies on. It cannot if another has taken its address.
bool is_to_run(const Fleet& fleet, const MachineEntry& machine) {
  const auto has_its_address = [&](const MachineEntry& other) {
    return !other.retired && other.address == machine.address;
  };
  return is_local(machine) && !machine.written_off &&
         (!machine.retired || std::ranges::none_of(fleet.machines, has_its_address));
}

}  // namespace

LocalAgents::~LocalAgents() {
  standby_.reset();
  for (auto& [id, process] : agents_) {
    if (process.child) process.child->signal(SIGTERM);
  }
  std::error_code ignored;
  for (auto& [id, process] : agents_) {
    process.child.reset();
    const os::RunFolder folder{file_.fleet.run_dir_of(*file_.fleet.machine(id))};
    if (process.keeps_folder || !os::check_own_folder(folder.path)) continue;
    // Someone may have started another agent in this one's place.
    if (const auto lock = os::LockFile::acquire(folder.agent_lock(), "the agent", 0)) {
      std::filesystem::remove_all(folder.path, ignored);
    }
  }
  if (!agents_.empty()) std::filesystem::remove(file_.fleet.run_dir, ignored);
}

bool LocalAgents::start() {
  for (const MachineEntry& machine : file_.fleet.machines) {
    if (machine.retired) continue;
    if (!is_local(machine)) {
      throw Failure(Exit::usage,
                    fmt::format("machine {} is at {}, not on loopback; run `hearsay agent` on each "
                                "machine of this fleet",
                                machine.name, machine.address));
    }
    if (const auto status = local_status(finder_, machine)) {
      throw Failure(Exit::in_use, fmt::format("the agent of {} is already running, as process {}",
                                              machine.name, status->pid));
    }
  }
  std::set<MachineId> had_folder;
  for (const MachineEntry& machine : file_.fleet.machines) {
    if (exists(file_.fleet.run_dir_of(machine))) had_folder.insert(machine.id);
  }
  start_missing();
  for (auto& [id, process] : agents_) process.keeps_folder = had_folder.contains(id);
  const bool has_started = await_running();
  for (auto& [id, process] : agents_) process.keeps_folder = false;
  return has_started;
}

bool LocalAgents::await_running() {
  const auto is_retired = [&](MachineId id) {
    // `leave` edits no file.
    return file_.fleet.machine(id)->retired ||
           agents_.at(id).child->exit_code() == static_cast<int>(Exit::replaced);
  };
  for (const auto& [id, unused] : agents_) {
    const MachineEntry& machine = *file_.fleet.machine(id);
    while (!is_retired(id) &&
           local_status(finder_, machine).value_or(Status{}).state != AgentState::running) {
      if (stop_requested()) return false;
      for (auto& [other, process] : agents_) {
        const auto code = process.child->exit_code();
        if (!code || is_retired(other)) continue;
        throw Failure(
            *code > 0 && *code < 128 ? static_cast<Exit>(*code) : Exit::system,
            fmt::format("the agent of {} did not start", file_.fleet.machine(other)->name));
      }
      std::this_thread::sleep_for(std::chrono::milliseconds(20));
    }
  }
  return true;
}

// Keeps the old fleet unless the new one may replace it.
bool LocalAgents::reload() {
  const auto version = os::FileVersion::of(file_.file);
  if (std::exchange(last_read_, version) == version && Clock::now() < retry_at_) return false;
  auto newer = LoadedFleet::load(file_.file);
  retry_at_ = newer ? kNever : Clock::now() + std::chrono::seconds(2);
  if (!newer) return false;
  // Only the file's own entries must stay, but each agent that was started needs its machine's.
  Fleet listed = file_.fleet;
  std::erase_if(listed.workers, [](const WorkerEntry& one) { return one.joined; });
  std::erase_if(listed.machines, [](const MachineEntry& one) { return one.joined; });
  if (const Result<> follows = check_successor(listed, newer->fleet); !follows) {
    warn("no agent is started or stopped for this fleet file: " + follows.error().detail);
    return false;
  }
  std::vector<MachineEntry>& machines = newer->fleet.machines;
  for (const auto& [id, unused] : agents_) {
    if (newer->fleet.machine(id) == nullptr)
      machines.insert(std::ranges::lower_bound(machines, id, {}, &MachineEntry::id),
                      *file_.fleet.machine(id));
  }
  file_ = std::move(*newer);
  return true;
}

std::size_t LocalAgents::supervise() {
  if (reload()) start_missing();
  stop_retired();
  go_on_upgrading();
  std::size_t running = 0;
  for (auto& [id, process] : agents_) {
    const auto code = process.child->exit_code();
    if (!code || (standby_ && id == to_upgrade_.front())) {
      ++running;
    } else if (!std::exchange(process.reported, true)) {
      warn(
          fmt::format("the agent of {} exited with code {}", file_.fleet.machine(id)->name, *code));
    }
  }
  return running;
}

void LocalAgents::stop_retired() {
  for (auto& [id, process] : agents_) {
    if (!file_.fleet.machine(id)->retired || process.child->exit_code()) continue;
    const auto agent = finder_.agent(file_.fleet.machine(id)->name);
    if (!agent) continue;
    const Names names(finder_, *agent);
    if (names.fleet().machine(id)->retired &&
        advise_on_stopping(names, observe(names)->status()).obstacles.empty())
      process.child->signal(SIGTERM);
  }
}

void LocalAgents::start_missing() {
  for (const MachineEntry& machine : file_.fleet.machines) {
    if (agents_.contains(machine.id) || !is_to_run(file_.fleet, machine)) continue;
    agents_[machine.id].child = spawn(machine, false);
  }
}

std::unique_ptr<Process> LocalAgents::spawn(const MachineEntry& machine, bool stands_by) const {
  std::vector<std::string> arguments{program_,   "agent",     "--fleet",
                                     file_.file, "--machine", machine.name};
  if (quiet_) arguments.emplace_back("--quiet");
  if (stands_by) arguments.emplace_back("--stand-by");
  return std::make_unique<Process>(arguments, ProcessOptions{.graceful = true});
}

void LocalAgents::upgrade() {
  for (const auto& [id, unused] : agents_) to_upgrade_.push_back(id);
}

void LocalAgents::go_on_upgrading() {
  if (to_upgrade_.empty()) return;
  const MachineEntry& machine = *file_.fleet.machine(to_upgrade_.front());
  std::unique_ptr<Process>& agent = agents_.at(machine.id).child;
  const auto give_up = [&](const std::string& cause) {
    warn(fmt::format("the upgrade stops at {}, whose new agent {}", machine.name, cause));
    standby_.reset();
    to_upgrade_.clear();
    has_handed_over_ = false;
  };
  const auto go_to_next = [&] {
    has_handed_over_ = false;
    to_upgrade_.pop_front();
    if (!to_upgrade_.empty()) return;
    fmt::print("Every agent has been upgraded.\n");
    flush_output();
  };
  if (has_handed_over_) {
    const Status status = local_status(finder_, machine).value_or(Status{});
    if (status.pid == agent->pid() && status.state == AgentState::running) return go_to_next();
    if (agent->exit_code()) give_up("has exited");
  } else if (!standby_) {
    if (agent->exit_code()) return go_to_next();
    try {
      standby_ = spawn(machine, true);
    } catch (const std::system_error& error) {
      give_up(std::string("cannot be run: ") + error.what());
    }
  } else if (standby_->exit_code()) {
    give_up("did not start");
  } else if (agent->exit_code()) {
    agent = std::move(standby_);
    has_handed_over_ = true;
  } else if (agent::has_standby({file_.fleet.run_dir_of(machine)})) {
    agent->signal(SIGTERM);
  }
}

}  // namespace hearsay::cli
