// `hearsay agent` and `hearsay up`.
#include <fmt/format.h>
#include <malloc.h>
#include <unistd.h>

#include <atomic>
#include <climits>
#include <csignal>
#include <hearsay/agent.hpp>
#include <thread>

#include "cli/command.hpp"
#include "cli/local_agents.hpp"
#include "cli/signals.hpp"
#include "cli/table.hpp"
#include "fleet/text.hpp"
#include "os/descriptor.hpp"
#include "os/standard_error.hpp"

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
  std::array<char, HOST_NAME_MAX + 1> buffer{};
  if (gethostname(buffer.data(), HOST_NAME_MAX) != 0) throw_errno("read this host's name");
  const std::string host = lower_case(buffer.data());

  std::vector<std::string> matches;
  std::vector<std::string> retired;
  for (const MachineEntry& machine : fleet.machines) {
    const std::string name = lower_case(machine.name);
    const bool alike = name == host || name.starts_with(host + '.') || host.starts_with(name + '.');
    if (alike) (machine.retired ? retired : matches).push_back(machine.name);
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

Exit run_agent(const Options& options) {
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
  const Result<> ended = Agent::start({.fleet = options.fleet, .machine = machine, .log = log})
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
