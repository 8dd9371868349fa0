// `hearsay agent` and `hearsay up`.
#include <fmt/format.h>
#include <malloc.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <future>
#include <hearsay/agent.hpp>
#include <thread>

#include "cli/command.hpp"
#include "cli/local_agents.hpp"
#include "cli/signals.hpp"
#include "cli/table.hpp"
#include "cli/this_host.hpp"
#include "fleet/text.hpp"
#include "os/descriptor.hpp"
#include "os/standard_error.hpp"
#include "os/threads.hpp"

namespace hearsay::cli {
namespace {

constexpr int kMostHeaps = 3;

struct Options {
  std::string fleet;
  std::string machine;
  bool quiet = false;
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

// A start reads files and looks up names, any of which can hang. It cannot be cancelled, but may be
// killed at any point.
Result<std::unique_ptr<Agent>> start_unless_stopped(const AgentOptions& options) {
  constexpr Duration kPatience = std::chrono::seconds(3);
  constexpr std::string_view kCauses =
      "the fleet file, the key, the state folder, a name server or a core";
  const auto started = std::make_shared<std::promise<void>>();
  std::ignore = os::start_detached("hearsay-start", [started, done = started->get_future().share(),
                                                     machine = options.machine, kPatience,
                                                     kCauses] {
    const auto say = [&](LogLevel level, std::string_view text) {
      os::StandardError().write_line(log_line(machine, level, fmt::format("{} {}", text, kCauses)));
    };
    if (done.wait_for(kPatience) == std::future_status::ready) return;
    say(LogLevel::warning, "the start waits for");
    for (bool is_last = false; !is_last;) {
      is_last = stop_requested();
      if (done.wait_for(is_last ? kPatience : Duration(kStopCheckInterval)) ==
          std::future_status::ready)
        return;
    }
    say(LogLevel::error, "stopped, with no answer from");
    _exit(static_cast<int>(Exit::system));
  });
  auto agent = Agent::start(options);
  started->set_value();
  return agent;
}

Exit run_agent(const Options& options) {
  os::outrank_workers();  // A restart waits for this thread too.
  const std::string machine =
      options.machine.empty() ? own_machine(must(load_fleet(options.fleet))) : options.machine;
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
  const Result<> ended =
      start_unless_stopped({.fleet = options.fleet, .machine = machine, .log = log})
          .and_then([](const std::unique_ptr<Agent>& agent) {
            running_agent = agent.get();
            if (stop_requested()) agent->stop();
            Result<> result = agent->wait();
            running_agent = nullptr;
            return result;
          });
  if (ended) return Exit::ok;
  // Not thrown, since printing it there would wait for standard error.
  const Failure failure(ended.error());
  out.write_line(std::string("hearsay: ") + failure.what());
  return failure.code();
}

Exit run_up(const Options& options) {
  catch_stop_signals();
  LocalAgents agents(options.fleet, options.quiet);
  if (!agents.start()) return Exit::ok;
  fmt::print("Running {}. Press Ctrl-C to stop.\n", counted(agents.supervise(), "agent"));
  flush_output();
  while (!stop_requested()) {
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
  command.footer(
      "Runs until SIGINT or SIGTERM, and follows changes to the fleet file and the key file.\n"
      "SIGHUP is ignored. Workers outlive it, and carry on when it is started again.");
}

void add_up(CLI::App& app) {
  auto [command, options] =
      add_command(app, "up", "Run every agent of a local fleet, each as its own process", run_up);
  command.add_flag("-q,--quiet", options.quiet, "Log errors only");
  command.footer(
      "Ctrl-C stops the agents and deletes their shared memory, which evicts any open worker.");
}

}  // namespace hearsay::cli
