// `hearsay agent` and `hearsay up`.
#include <fmt/format.h>
#include <malloc.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <future>
#include <hearsay/agent.hpp>
#include <thread>

#include "agent/standby.hpp"
#include "cli/command.hpp"
#include "cli/local_agents.hpp"
#include "cli/signals.hpp"
#include "cli/table.hpp"
#include "cli/this_host.hpp"
#include "fleet/text.hpp"
#include "fleet/units.hpp"
#include "os/descriptor.hpp"
#include "os/standard_error.hpp"
#include "os/threads.hpp"

namespace hearsay::cli {
namespace {

constexpr int kMostHeaps = 3;
constexpr std::chrono::milliseconds kPauseBetweenJoins{200};

struct Options {
  std::string fleet;
  std::string machine;
  bool quiet = false;
  bool spin = false;
  bool stands_by = false;
  std::optional<std::string> through;
  std::optional<std::string> agent_memory;
  JoinOptions join;
};

std::atomic<Agent*> running_agent = nullptr;

void stop_agent() {
  if (Agent* agent = running_agent.load()) agent->stop();
}

// The fleet's only machine, or the one named like this host. That may be a retired one, which has
// copies to hand on, unless another has taken its place.
std::string own_machine(const Fleet& fleet) {
  const std::string host = host_name();
  std::vector<std::string> matches;
  std::vector<std::string> retired;
  for (const MachineEntry& machine : fleet.machines) {
    if (is_named_like(machine.name, host))
      (machine.retired ? retired : matches).push_back(machine.name);
  }
  if (matches.empty()) matches = retired;
  if (matches.size() == 1) return matches.front();
  if (fleet.machines_in_service() == 1)
    return std::ranges::find(fleet.machines, false, &MachineEntry::retired)->name;
  throw Failure(Exit::usage,
                fmt::format("give --machine: {} machine of the fleet is named like this host, {}",
                            matches.empty() ? "no" : "more than one", quote(host)));
}

std::string log_line(std::string_view machine, LogLevel level, std::string_view text) {
  const std::string_view label = level == LogLevel::error     ? "error: "
                                 : level == LogLevel::warning ? "warning: "
                                                              : "";
  return fmt::format("{} {} {}{}", utc_time(), machine, label, one_line(text));
}

// For a supervisor, which may have stopped reading.
void announce(std::string_view line) {
  std::ignore = write(STDOUT_FILENO, line.data(), line.size());
}

// A start reads files and looks up names, any of which can hang. It cannot be cancelled, but may be
// killed at any point.
Result<std::unique_ptr<Agent>> start_unless_stopped(const AgentOptions& options, bool stands_by) {
  constexpr Duration kPatience = std::chrono::seconds(3);
  constexpr std::string_view kCauses =
      "the fleet file, the key, the state folder, a name server or a core";
  const auto started = std::make_shared<std::promise<void>>();
  const auto is_ready = std::make_shared<std::atomic<bool>>();
  std::ignore =
      os::start_detached("hearsay-start", [started, is_ready, done = started->get_future().share(),
                                           machine = options.machine, kPatience, kCauses] {
        const auto say = [&](LogLevel level, std::string_view text) {
          os::StandardError().write_line(
              log_line(machine, level, fmt::format("{} {}", text, kCauses)));
        };
        if (done.wait_for(kPatience) == std::future_status::ready) return;
        if (!*is_ready) say(LogLevel::warning, "the start waits for");
        for (bool is_last = false; !is_last;) {
          is_last = stop_requested();
          if (done.wait_for(is_last ? kPatience : Duration(kStopCheckInterval)) ==
              std::future_status::ready)
            return;
        }
        say(LogLevel::error, "stopped, with no answer from");
        _exit(static_cast<int>(Exit::system));
      });
  const auto on_ready = [&] {
    *is_ready = true;
    options.log(LogLevel::info, "standing by: the running agent may be stopped");
    announce("standing by\n");
  };
  auto agent = stands_by ? agent::start_as_standby(options, {on_ready, stop_requested})
                         : Agent::start(options);
  if (agent && stands_by) announce("serving\n");
  if (!agent && *is_ready) announce("not standing by\n");
  started->set_value();
  return agent;
}

// Its state goes where a package would put it, if its key is there.
JoinOptions with_defaults(JoinOptions join, const std::string& through) {
  constexpr const char* kPackagedKey = "/etc/hearsay/fleet.key";
  join.through = through;
  join.timeout = std::chrono::milliseconds(1500);
  if (join.key_file.empty())
    join.key_file = access("fleet.key", F_OK) != 0 && access(kPackagedKey, F_OK) == 0 ? kPackagedKey
                                                                                      : "fleet.key";
  if (join.state_dir.empty() && join.key_file == kPackagedKey) join.state_dir = "/var/lib/hearsay";
  return join;
}

Result<> serve(const AgentOptions& options, bool stands_by, bool& has_run) {
  return start_unless_stopped(options, stands_by)
      .and_then([&](const std::unique_ptr<Agent>& agent) {
        has_run = true;
        running_agent = agent.get();
        if (stop_requested()) agent->stop();
        Result<> result = agent->wait();
        running_agent = nullptr;
        return result;
      });
}

// One that joins asks for as long as it takes, and again if the fleet has removed it while it was
// away. Any starts afresh if a recovery has given away ids that it ran by.
Result<> keep_serving(const AgentOptions& options, bool stands_by) {
  for (std::string said;;) {
    bool has_run = false;
    Result<> ended = serve(options, stands_by, has_run);
    if (!ended && ended.error().code == Errc::closed) return {};
    stands_by &= !has_run;
    if (ended || !(ended.error().code == Errc::no_agent
                       ? has_run || options.join
                       : ended.error().code == Errc::evicted && options.join))
      return ended;
    if (stop_requested()) return {};
    if (std::exchange(said, ended.error().message()) != ended.error().message())
      options.log(LogLevel::warning, said + (options.join ? "; trying to join again" : ""));
    else if (!has_run)
      std::this_thread::sleep_for(kPauseBetweenJoins);
  }
}

Exit run_agent(const Options& options) {
  os::outrank_workers();  // A restart waits for this thread too.
  const std::string machine = !options.machine.empty() ? options.machine
                              : options.through        ? host_name()
                                                : own_machine(must(load_fleet(options.fleet)));
  const os::StandardError out;
  const auto log = [&](LogLevel level, std::string_view text) {
    if (level == LogLevel::error || !options.quiet) out.write_line(log_line(machine, level, text));
  };
  // Each takes 64 MiB of addresses, and by default every thread gets its own.
  mallopt(M_ARENA_MAX, kMostHeaps);
  os::allow_many_descriptors();  // A witness of a large fleet needs more than the usual 1,024.
  catch_stop_signals(stop_agent);
  // By custom it asks a daemon to read its files again, which this one does unasked.
  std::signal(SIGHUP, SIG_IGN);
  AgentOptions wanted{.fleet = options.fleet, .machine = machine, .log = log, .spin = options.spin};
  if (options.through) wanted.join = with_defaults(options.join, *options.through);
  if (options.agent_memory) {
    const Result<std::uint64_t> bytes = parse_size(*options.agent_memory);
    if (!bytes || *bytes == 0)
      throw Failure(Exit::usage, "--agent-memory needs a size, such as 512MiB");
    wanted.join->agent_memory = *bytes;
  }
  const Result<> ended = keep_serving(wanted, options.stands_by);
  if (ended) return Exit::ok;
  // Not thrown, since printing it there would wait for standard error.
  const Failure failure(ended.error());
  out.write_line(std::string("hearsay: ") + failure.what());
  return failure.code();
}

Exit run_up(const Options& options) {
  catch_stop_signals();
  static std::atomic<bool> is_to_upgrade = false;
  std::signal(SIGUSR2, [](int) { is_to_upgrade = true; });
  LocalAgents agents(options.fleet, options.quiet);
  if (!agents.start()) return Exit::ok;
  fmt::print("Running {}. Press Ctrl-C to stop.\n", counted(agents.supervise(), "agent"));
  flush_output();
  while (!stop_requested()) {
    if (is_to_upgrade.exchange(false)) agents.upgrade();
    if (agents.supervise() == 0) throw Failure(Exit::no_view, "every agent has exited");
    std::this_thread::sleep_for(kStopCheckInterval);
  }
  return Exit::ok;
}

}  // namespace

void add_agent(CLI::App& app) {
  auto [command, options] = add_command(app, "agent", "Run this machine's agent", run_agent);
  add_machine_option(
      command, options.machine,
      "Which machine this is; by default the only one, or the one named like this host");
  command.add_flag("-q,--quiet", options.quiet, "Log errors only");
  command.add_flag("--spin", options.spin, "Take a whole core, to shorten waits at light load");
  command.add_flag("--stand-by", options.stands_by,
                   "If an agent runs, prepare, print `standing by`, and take over when it ends. "
                   "Then print `serving`");
  CLI::Option* join =
      add_text_option(command, "--join", options.through,
                      "Join the fleet that has an agent at this address, with no fleet file")
          ->type_name("HOST[:PORT]");
  const auto for_joining = [&, &app = command](const char* name, auto& value, const char* type,
                                               const char* help) {
    app.add_option_function<std::string>(
           name, [&value](const std::string& text) { value = text; }, help)
        ->type_name(type)
        ->needs(join)
        ->group("To join");
  };
  for_joining("--key", options.join.key_file, "FILE",
              "The key file; by default fleet.key, here or in /etc/hearsay");
  for_joining("--address", options.join.address, "HOST[:PORT]",
              "Where the others dial it; by default its address on the way to the fleet");
  for_joining("--listen", options.join.listen, "HOST[:PORT]", "Where it listens, if not there");
  for_joining("--metrics", options.join.metrics, "HOST:PORT", "Where it serves metrics");
  for_joining("--zone", options.join.zone, "NAME", "Its zone");
  command
      .add_flag("--short-lived", options.join.short_lived, "It may be taken away with many others")
      ->needs(join)
      ->group("To join");
  for_joining("--agent-memory", options.agent_memory, "SIZE",
              "Its memory bound; by default the member's, or the last that it had");
  for_joining("--state-dir", options.join.state_dir, "DIR",
              "By default fleet.state beside the key, or /var/lib/hearsay");
  for_joining("--run-dir", options.join.run_dir, "DIR",
              "By default the one that the fleet has chosen, or /dev/shm/hearsay");
  command.footer(
      "Runs until SIGINT or SIGTERM, and follows changes to the fleet file and the key file.\n"
      "SIGHUP is ignored. Workers outlive it, and carry on when it is started again.");
}

void add_up(CLI::App& app) {
  auto [command, options] =
      add_command(app, "up", "Run every agent of a local fleet, each as its own process", run_up);
  command.add_flag("-q,--quiet", options.quiet, "Log errors only");
  command.footer(
      "Ctrl-C stops the agents and deletes their shared memory, which evicts any open worker.\n"
      "SIGUSR2 hands each agent in turn over to the program that is now installed.");
}

}  // namespace hearsay::cli
