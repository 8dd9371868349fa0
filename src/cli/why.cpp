// `hearsay why`.
#include <fmt/format.h>

#include "cli/command.hpp"
#include "cli/explanation.hpp"
#include "cli/health.hpp"
#include "cli/published.hpp"

namespace hearsay::cli {
namespace {

constexpr std::size_t kIncidentsShown = 5;

struct Options : ViewOptions {
  std::string worker;
};

void add_health_json(const Names& names, const Explanation& found, Json& json) {
  const auto& [backlogs, crash_loops, busy, history, coverage, slow, saving, relocations] =
      found.health;
  json["backlog"] = backlogs.empty() ? Json() : backlog_json(names, backlogs[0]);
  json["feeds"] = array_of(found.feeds, [&](const http::Feeding& feeding) {
    return Json{{"messages", feeding.messages}, {"backlog", backlog_json(names, feeding.backlog)}};
  });
  json["slow"] = array_of(slow, [&](auto& each) { return slowness_json(names, each); });
  json["saving"] = saving.empty() ? Json() : saving_json(names, saving[0]);
  json["crash_loop"] = crash_loops.empty() ? Json() : crash_loop_json(names, crash_loops[0]);
  json["busy_for_ms"] = busy.empty() ? Json() : Json(milliseconds(busy[0].remaining));
  json["history"] = array_of(history, [&](auto& each) { return incident_json(names, each); });
}

Exit run(const Options& options) {
  Names names(options.fleet, options.machine);
  const WorkerEntry& worker = active_worker(names.fleet(), options.worker);
  const auto observer = observe(names);

  std::vector<Status> agents;
  for (const MachineEntry& machine : names.fleet().machines) {
    if (!options.machine.empty() && machine.name != options.machine) continue;
    if (auto status = local_status(names.finder(), machine)) agents.push_back(std::move(*status));
  }
  // First, since it may wait, and the rest should be of now.
  const Published published = find_published(*observer, std::array{worker.id});
  names.take_homes(*observer);
  Explanation found = http::explain(*observer, worker.id, agents);
  found.health.history.resize(std::min(found.health.history.size(), kIncidentsShown));
  std::vector<std::string> lines = sentences(names, found);
  if (found.presence.cause == Cause::never_started && found.presence.incarnation == 0 &&
      published.version_of(worker.id) != nullptr) {
    lines.front() = fmt::format("{} has not started since it moved to {} or that machine booted.",
                                worker.name, names.home_of(worker.id));
  }
  if (const auto line = describe_published(names, published, worker.id))
    lines.insert(lines.begin() + 1, *line);
  if (const Status asked = observer->status();
      asked.state == AgentState::waiting && !asked.coverage.reliable_in_view) {
    lines = {fmt::format("Nothing is known of {} yet: the agent of {} waits for {}{}.", worker.name,
                         names.machine(asked.machine),
                         asked.waiting_for.empty() ? "its start to be recorded" : "the witnesses ",
                         fmt::join(names.machines(asked.waiting_for), ", "))};
  } else if (found.presence.cause != Cause::machine_unheard &&
             std::ranges::count(agents, names.home_id(worker.id), &Status::machine) == 0) {
    lines.push_back(fmt::format("Run this on {} to see the channels that it sends on.",
                                names.home_of(worker.id)));
  }

  if (options.json) {
    Json json = presence_json(names, found.presence);
    json.update(freshest_json(names, found.current));
    json["previous"] = freshest_json(names, found.previous);
    json["published"] = published_json(names, published, worker.id);
    json["queue"] = found.queue ? queue_json(names, *found.queue) : Json();
    json["stuck"] = array_of(found.stuck, [&](auto& each) { return stuck_json(names, each); });
    add_health_json(names, found, json);
    json["explanation"] = lines;
    json["coverage"] = coverage_json(found.health.coverage);
    print_json(json);
  } else {
    fmt::print("{}\n", fmt::join(lines, "\n"));
  }
  return verdict(found.healthy(), found.health.coverage, names, *observer);
}

}  // namespace

void add_why(CLI::App& app) {
  auto [command, options] =
      add_command(app, "why", "Explain why a worker is flagged or its channels are stuck", run);
  command.add_option("worker", options.worker, "The worker")->required();
  add_view_options(command, options);
  command.footer(
      "A stuck channel shows on its sender's machine. Exits with 1 if the worker is silent, is\n"
      "in a crash loop or has a backlog, or a channel is stuck, or messages to or from it\nare "
      "slow, or its saves are held up.");
}

}  // namespace hearsay::cli
