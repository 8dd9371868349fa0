// `hearsay leave`.
#include <fmt/format.h>

#include <fstream>
#include <thread>

#include "agent/standby.hpp"
#include "cli/command.hpp"
#include "cli/table.hpp"
#include "cli/view.hpp"
#include "client/applying.hpp"
#include "fleet/files.hpp"
#include "ipc/departure.hpp"
#include "os/clock.hpp"
#include "os/lock.hpp"
#include "os/mapping.hpp"
#include "protocol/record/fleet_record.hpp"

namespace hearsay::cli {
namespace {

struct LeaveOptions {
  std::string fleet;
  std::string machine;
  bool force = false;
  bool is_stopping = false;
  std::optional<Duration> timeout = std::chrono::minutes(2);
};

// Any agent of this host would answer, but the wrong one must not leave.
void check_is_meant(const Names& names) {
  for (const MachineEntry& other : names.fleet().machines) {
    if (other.name != names.agent().machine_name() && local_status(names.finder(), other))
      throw Failure(Exit::usage, "give --machine: more than one agent runs on this host");
  }
}

void check_workers(const Names& names, const MachineEntry& machine) {
  for (const WorkerEntry& worker : names.fleet().workers) {
    if (worker.retired || worker.machine != machine.id || may_outlast(worker, machine)) continue;
    throw Failure(Exit::no,
                  fmt::format("worker {} of the fleet file is on {}: move or retire it first",
                              worker.name, machine.name));
  }
}

bool is_draining(const MappedView& view, WorkerId column) {
  const auto mailbox = os::Mapping::open(view.site().folder.mailbox(column),
                                         os::Mapping::Access::read, sizeof(MailboxHeader));
  const Latch<Permit>* permit = view.view().permit(column);
  if (!mailbox || mailbox->size() < sizeof(MailboxHeader) || permit == nullptr) return false;
  const auto& header = *reinterpret_cast<const MailboxHeader*>(mailbox->data());
  return header.only_sends.load() == 0 && header.stopping.load() == permit->load().incarnation;
}

// With the processes that are still opening, of which the agent knows nothing yet.
std::vector<Hindrance> find_hindrances(const Names& names, const MachineEntry& machine) {
  std::vector<Hindrance> found = hindrances_to_leaving(names.agent().view.view());
  for (const WorkerEntry& worker : names.fleet().workers) {
    if (worker.retired || worker.machine != machine.id) continue;
    const auto lock =
        os::LockFile::open(names.agent().view.site().folder.mailbox(column_of(worker.id)),
                           os::LockFile::IfMissing::fail);
    if (lock && lock->held_by_another())
      found.push_back({Hindrance::Kind::runs, column_of(worker.id)});
  }
  return found;
}

std::string describe(const Names& names, const Hindrance& hindrance) {
  const std::string worker = names.worker(names.agent().view.view().id_at(hindrance.column));
  if (hindrance.kind == Hindrance::Kind::runs) {
    return fmt::format("worker {} is open on {}: close it first, or evict it with --force", worker,
                       names.agent().machine_name());
  }
  if (hindrance.kind == Hindrance::Kind::unsent)
    return fmt::format(
        "worker {} has left messages to send: wait for their receivers, or give them up with "
        "--force",
        worker);
  return fmt::format(
      "worker {} has left {} here: let a successor read them, or give them up with --force", worker,
      counted(hindrance.messages, "unread message"));
}

// Waits for what ends by itself. Any other worker gets a moment to begin its drain, since it may
// have been told to stop together with this.
void await_idleness(const Names& names, const MachineEntry& machine, Deadline deadline) {
  using namespace std::chrono_literals;
  constexpr Duration kStatusLag = 300ms;
  const auto lasts = [&](const Hindrance& one) {
    return one.kind == Hindrance::Kind::unread ||
           (one.kind == Hindrance::Kind::runs && !is_draining(names.agent().view, one.column));
  };
  for (Deadline hindered_at = Clock::now(), hopeful_at = hindered_at;;
       std::this_thread::sleep_for(20ms)) {
    const Deadline now = Clock::now();
    const std::vector<Hindrance> found = find_hindrances(names, machine);
    if (found.empty() && now - hindered_at >= kStatusLag) return;
    if (found.empty()) continue;
    hindered_at = now;
    const auto lasting = std::ranges::find_if(found, lasts);
    if (lasting == found.end()) hopeful_at = now;
    if (now >= std::min(deadline, hopeful_at + 2s))
      throw Failure(Exit::no, describe(names, lasting != found.end() ? *lasting : found.front()));
  }
}

// A retirement cannot be taken back, so it must not begin what the rest could not finish. The
// status is a moment old, so it may not yet show machines that have just joined as heard. Returns
// how many stay.
std::size_t check_the_rest(Observer& agent) {
  using namespace std::chrono_literals;
  for (const Deadline deadline = deadline_after(2s);; std::this_thread::sleep_for(50ms)) {
    const Status status = agent.status();
    const std::size_t rest = status.machines.size() - 1;
    const auto heard =
        static_cast<std::size_t>(std::ranges::count_if(status.machines, [&](const auto& machine) {
          return machine.heard && machine.machine != status.machine;
        }));
    if (2 * heard > rest && heard >= std::min(rest, kSetSize)) return rest;
    if (Clock::now() < deadline) continue;
    if (rest == 0) throw Failure(Exit::no, "the fleet's last machine cannot leave it");
    throw Failure(Exit::no, fmt::format("only {} of the other {} are heard, which is too few to "
                                        "hand on to: start or retire the rest first",
                                        heard, counted(rest, "machine")));
  }
}

void announce_absence(const Names& names, Deadline deadline) {
  const Result<> noted = os::retry_until(os::to_time(deadline), Errc::no_agent, [&] {
    return apply(names.agent().view, {.wish = ApplicationForm::Wish::expect_absence});
  });
  if (!noted) warn("the fleet has not been told of the stop: " + noted.error().message());
}

Exit leave(const LeaveOptions& options) {
  using namespace std::chrono_literals;
  const Deadline deadline = deadline_after(options.timeout);
  Names names(options.fleet, options.machine);
  if (options.machine.empty()) check_is_meant(names);
  if (options.is_stopping && agent::has_standby(names.agent().view.site().folder)) {
    fmt::print("{} stays, since a successor stands by.\n", names.agent().machine_name());
    return Exit::ok;
  }
  const auto agent = observe(names);
  const MachineEntry machine = *names.fleet().machine(agent->status().machine);
  if (agent->status().state != AgentState::running)
    throw Failure(names.agent().view.site().no_agent("is not serving").value());
  if (!machine.retired) {
    if (options.is_stopping && machine.joined) announce_absence(names, deadline);
    check_workers(names, machine);
    if (!options.force) await_idleness(names, machine, deadline);
    if (check_the_rest(*agent) < kSetSize)
      warn(
          "under three machines stay: put `joinable = false` in their files, or after a power loss "
          "they wait for `hearsay fleet recover`");
  }
  // The agent removes it, with its run folder, once it has left.
  const std::filesystem::path order = names.agent().view.site().folder.leave_order();
  std::ifstream answer(names.agent().view.site().folder.agent_lock());
  must(write_config(order, options.force ? "" : kLeaveIfIdle, Readers::anyone, Outlasts::process));
  for (; exists(order); std::this_thread::sleep_for(20ms)) {
    if (Clock::now() < deadline) continue;
    throw Failure(Exit::timed_out,
                  fmt::format("{} has not left yet, and goes on trying: its log and `hearsay "
                              "status --safe-to-stop` say what it waits for",
                              machine.name));
  }
  if (std::string line; !std::getline(answer, line) || line != kHasLeft) {
    if (agent->status().state == AgentState::stopped)
      throw Failure(Exit::no_view, fmt::format("the agent of {} has stopped, and may not have left",
                                               machine.name));
    throw Failure(Exit::no,
                  fmt::format("{} stays, since a worker has opened there, or the order was removed",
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
  command.add_flag("--force", options.force,
                   "Evict open workers, and give up unread and unsent messages");
  command.add_flag(
      "--stopping", options.is_stopping,
      "Its agent will stop anyway, so its absence is no outage. With a standby, it stays");
  add_duration_option(command, "--timeout", options.timeout, "How long to wait; by default 2m");
  command.footer("Its workers keep their names and their saved state, and may join elsewhere.");
}

}  // namespace hearsay::cli
