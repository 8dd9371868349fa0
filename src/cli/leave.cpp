// `hearsay leave`.
#include <fmt/format.h>

#include <thread>

#include "cli/command.hpp"
#include "cli/table.hpp"
#include "cli/view.hpp"
#include "fleet/files.hpp"
#include "os/lock.hpp"
#include "protocol/record/fleet_record.hpp"

namespace hearsay::cli {
namespace {

struct LeaveOptions {
  std::string fleet;
  std::string machine;
  bool force = false;
  std::optional<Duration> timeout = std::chrono::minutes(2);
};

// Any agent of this host would answer, but the wrong one must not leave.
void check_is_meant(const Names& names) {
  for (const MachineEntry& other : names.fleet().machines) {
    if (other.name != names.agent().machine_name() && local_status(names.finder(), other))
      throw Failure(Exit::usage, "give --machine: more than one agent runs on this host");
  }
}

void check_workers(const Names& names, const MachineEntry& machine, bool evicts) {
  for (const WorkerEntry& worker : names.fleet().workers) {
    if (worker.retired || worker.machine != machine.id) continue;
    if (!may_outlast(worker, machine)) {
      throw Failure(Exit::no,
                    fmt::format("worker {} of the fleet file is on {}: move or retire it first",
                                worker.name, machine.name));
    }
    const auto lock =
        os::LockFile::open(names.agent().view.site().folder.mailbox(column_of(worker.id)),
                           os::LockFile::IfMissing::fail);
    if (!evicts && lock && lock->held_by_another()) {
      throw Failure(Exit::no,
                    fmt::format("worker {} is open on {}: close it first, or evict it with --force",
                                worker.name, machine.name));
    }
  }
}

void check_queues(const Names& names, const Status& status) {
  for (const QueueStatus& queue : status.queues) {
    // The status is a moment old, and a queue ends when its worker moves or retires.
    const WorkerEntry* worker = names.fleet().worker(column_of(queue.worker));
    const bool is_here = worker != nullptr && !worker->retired && worker->machine == status.machine;
    if (queue.unread == 0 || !is_here) continue;
    throw Failure(Exit::no,
                  fmt::format("worker {} has left {} here: let a successor read them, or give "
                              "them up with --force",
                              names.worker(queue.worker), counted(queue.unread, "unread message")));
  }
}

// A retirement cannot be taken back, so it must not begin what the rest could not finish. The
// status is a moment old, so it may not yet show machines that have just joined as heard.
void check_the_rest(Observer& agent) {
  using namespace std::chrono_literals;
  for (const Deadline deadline = deadline_after(2s);; std::this_thread::sleep_for(50ms)) {
    const Status status = agent.status();
    const std::size_t rest = status.machines.size() - 1;
    const auto heard =
        static_cast<std::size_t>(std::ranges::count_if(status.machines, [&](const auto& machine) {
          return machine.heard && machine.machine != status.machine;
        }));
    if (2 * heard > rest && heard >= std::min(rest, kSetSize)) return;
    if (Clock::now() < deadline) continue;
    if (rest == 0) throw Failure(Exit::no, "the fleet's last machine cannot leave it");
    throw Failure(Exit::no, fmt::format("only {} of the other {} are heard, which is too few to "
                                        "hand on to: start or retire the rest first",
                                        heard, counted(rest, "machine")));
  }
}

Exit leave(const LeaveOptions& options) {
  using namespace std::chrono_literals;
  Names names(options.fleet, options.machine);
  if (options.machine.empty()) check_is_meant(names);
  const auto agent = observe(names);
  const MachineEntry machine = *names.fleet().machine(agent->status().machine);
  if (agent->status().state != AgentState::running)
    throw Failure(names.agent().view.site().no_agent("is not serving").value());
  if (!machine.retired) {
    check_workers(names, machine, options.force);
    if (!options.force) check_queues(names, agent->status());
    check_the_rest(*agent);
  }
  // The agent removes it, with its run folder, once it has left.
  const std::filesystem::path order = names.agent().view.site().folder.leave_order();
  must(write_config(order, "", Readers::anyone, Outlasts::process));
  for (const Deadline deadline = deadline_after(options.timeout); exists(order);
       std::this_thread::sleep_for(20ms)) {
    if (Clock::now() < deadline) continue;
    throw Failure(Exit::timed_out,
                  fmt::format("{} has not left yet, and goes on trying: its log and `hearsay "
                              "status --safe-to-stop` say what it waits for",
                              machine.name));
  }
  fmt::print("{} has left the fleet, and its agent has stopped.\n", machine.name);
  return Exit::ok;
}

}  // namespace

void add_leave(CLI::App& app) {
  auto [command, options] =
      add_command(app, "leave", "Hand on all that this machine keeps, and remove it", leave);
  add_machine_option(command, options.machine,
                     "Which machine; by default the only one on this host");
  command.add_flag("--force", options.force, "Evict the workers that are still open");
  add_duration_option(command, "--timeout", options.timeout, "How long to wait; by default 2m");
  command.footer("Its workers keep their names and their saved state, and may join elsewhere.");
}

}  // namespace hearsay::cli
