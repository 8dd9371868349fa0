// `hearsay status`.
#include <fmt/format.h>

#include "cli/command.hpp"
#include "cli/json.hpp"
#include "cli/safe_to_stop.hpp"
#include "cli/table.hpp"
#include "fleet/units.hpp"

namespace hearsay::cli {
namespace {

struct Options : ViewOptions {
  std::optional<std::string> route;
  bool all = false;
  bool safe_to_stop = false;
};

// A larger fleet lists only its unheard machines, unless all are asked for.
constexpr std::size_t kMachinesListed = 32;

std::string describe_route(const Names& names, const Status& status, const MachineStatus& to) {
  if (to.machine == status.machine) return "this machine";
  if (to.hops == 0) return "no route";
  if (to.hops == 1) return "direct";
  return fmt::format("{} hops, through {}", to.hops, names.machine(to.next_hop));
}

Json machine_json(const Names& names, const MachineStatus& machine) {
  return {{"machine", names.machine(machine.machine)},
          {"witness", machine.witness},
          {"heard", machine.heard},
          {"unheard_for_ms", milliseconds(machine.unheard_for)},
          {"hops", machine.hops},
          {"next_hop", machine.hops == 0 ? Json() : Json(names.machine(machine.next_hop))}};
}

Json status_json(const Names& names, const Status& status) {
  const auto link_json = [&](const LinkStatus& link) {
    return Json{{"machine", names.machine(link.machine)},
                {"state", name(link.state)},
                {"round_trip_ms", milliseconds(link.round_trip)},
                {"queued_bytes", link.queued_bytes}};
  };
  Json metrics = Json::object();
  for (const Metric& metric : status.metrics) metrics[std::string(metric.name)] = metric.value;
  return {{"machine", names.machine(status.machine)},
          {"state", name(status.state)},
          {"pid", status.pid},
          {"version", status.version},
          {"coverage", coverage_json(status.coverage)},
          {"event_resolution_ms", milliseconds(status.event_resolution)},
          {"waiting_for", names.machines(status.waiting_for)},
          {"links", array_of(status.links, link_json)},
          {"machines",
           array_of(status.machines, [&](auto& each) { return machine_json(names, each); })},
          {"queues", array_of(status.queues, [&](auto& each) { return queue_json(names, each); })},
          {"stuck", array_of(status.stuck, [&](auto& each) { return stuck_json(names, each); })},
          {"metrics", metrics}};
}

void print_network(const Names& names, const Status& status, bool all) {
  Table links({"LINK TO", "STATE", "ROUND TRIP", "QUEUED"});
  for (const LinkStatus& link : status.links) {
    links.add({names.machine(link.machine), std::string(name(link.state)),
               link.round_trip > Duration{} ? rough(link.round_trip) : "-",
               rough_size(link.queued_bytes)});
  }
  links.print_section();

  Table machines({"MACHINE", "WITNESS", "HEARD", "ROUTE"});
  for (const MachineStatus& machine : status.machines) {
    if (machine.heard && !all && status.machines.size() > kMachinesListed) continue;
    machines.add({names.machine(machine.machine), machine.witness ? "yes" : "no",
                  machine.heard                        ? "yes"
                  : machine.unheard_for == kUnknownAge ? "not since this agent started"
                                                       : "not for " + rough(machine.unheard_for),
                  describe_route(names, status, machine)});
  }
  machines.print_section();
}

void print_queues(const Names& names, const Status& status) {
  Table queues({"WORKER", "UNREAD", "OLDEST", "ON DISK", "SENDING", "REFUSALS"});
  for (const QueueStatus& queue : status.queues) {
    queues.add({names.worker(queue.worker), std::to_string(queue.unread),
                queue.unread != 0 ? rough(queue.oldest_unread) : "-",
                rough_size(queue.spilled_bytes), rough_size(queue.send_buffer_bytes),
                std::to_string(queue.refusals)});
  }
  queues.print_section();

  Table stuck({"STUCK FROM", "TO", "MESSAGES", "FOR", "OBSTACLE"});
  for (const StuckChannel& channel : status.stuck) {
    stuck.add({names.worker(channel.sender), names.worker(channel.receiver),
               std::to_string(channel.waiting), rough(channel.stuck_for),
               std::string(name(channel.obstacle))});
  }
  stuck.print_section();
  for (const StuckTotal& total : status.stuck_totals) {
    const std::uint64_t listed =
        std::ranges::count(status.stuck, total.obstacle, &StuckChannel::obstacle);
    if (total.channels <= listed) continue;
    fmt::print("Not listed: {} stuck on {}.\n", counted(total.channels - listed, "channel"),
               name(total.obstacle));
  }
}

void print_status(const Names& names, const Status& status, bool all) {
  if (status.state == AgentState::stopped) {
    // An agent that has exited cannot be observed, so this one still has its process.
    fmt::print("The agent of {}, process {}, has been stalled for {}. What follows is that old.\n",
               names.machine(status.machine), status.pid, rough(status.coverage.agent_age));
  } else {
    fmt::print("The agent of {} is {}, as process {}. It hears {} of {}.\n",
               names.machine(status.machine), name(status.state), status.pid,
               status.coverage.machines_heard, counted(status.coverage.machines, "machine"));
  }
  if (status.state == AgentState::waiting && status.waiting_for.empty()) {
    fmt::print("Its start is not yet recorded. Its log says if that takes `fleet recover`.\n");
  } else if (status.state == AgentState::waiting) {
    fmt::print("A majority of the witnesses must record its start. It waits for: {}.\n",
               fmt::join(names.machines(status.waiting_for), ", "));
  }
  fmt::print("Version {}. Memory: {} of {}. Event resolution: {}.\n", status.version,
             rough_size(status.metric("resident_bytes")),
             rough_size(status.metric("memory_bound_bytes")),
             format_duration(status.event_resolution));
  fmt::print("Fleet record: entry {}.{}\n", status.metric("record_entry"),
             status.metric("record_can_change") != 0
                 ? ""
                 : " It cannot change: too few witnesses are heard.");
  print_network(names, status, all);
  print_queues(names, status);
  if (!all) return;
  Table metrics({"METRIC", "VALUE"});
  for (const Metric& metric : status.metrics) {
    metrics.add({std::string(metric.name), std::to_string(metric.value)});
  }
  metrics.print_section();
}

Exit show_route(const Names& names, const Status& status, const std::string& machine, bool json) {
  const MachineId target = active_machine(names.fleet(), machine).id;
  const auto found = std::ranges::find(status.machines, target, &MachineStatus::machine);
  const MachineStatus to = found != status.machines.end() ? *found : MachineStatus{target};
  if (json) {
    print_json(machine_json(names, to));
  } else {
    fmt::print("{} to {}: {}{}\n", names.machine(status.machine), machine,
               describe_route(names, status, to), to.heard ? "" : "; it is not heard");
  }
  if (status.state == AgentState::stopped) return verdict(false, status.coverage);
  return to.heard && (to.hops != 0 || target == status.machine) ? Exit::ok : Exit::no;
}

Exit show_safety(const Names& names, MachineId machine, const StopAdvice& advice, bool json) {
  if (json) {
    print_json({{"machine", names.machine(machine)},
                {"safe_to_stop", advice.obstacles.empty()},
                {"reasons", advice.obstacles},
                {"notes", advice.notes}});
  } else {
    fmt::print("{} is {}safe to stop.\n", names.machine(machine),
               advice.obstacles.empty() ? "" : "not ");
    for (const std::string& line : advice.obstacles) fmt::print("{}\n", line);
    for (const std::string& line : advice.notes) fmt::print("{}\n", line);
  }
  return advice.obstacles.empty() ? Exit::ok : Exit::no;
}

Exit run(const Options& options) {
  const Names names(options.fleet, options.machine);
  const auto agent = observe(names);
  const Status status = agent->status();
  if (options.safe_to_stop)
    return show_safety(names, status.machine, advise_on_stopping_now(names, *agent), options.json);
  if (options.route) return show_route(names, status, *options.route, options.json);
  if (options.json) {
    print_json(status_json(names, status));
  } else {
    print_status(names, status, options.all);
  }
  return status.state == AgentState::waiting ? Exit::no : verdict(true, status.coverage);
}

}  // namespace

void add_status(CLI::App& app) {
  auto [command, options] =
      add_command(app, "status", "Show an agent's links, routes and queues", run);
  add_view_options(command, options);
  auto* all = command.add_flag("--all", options.all, "List every machine and every metric");
  auto* route =
      add_text_option(command, "--route", options.route, "Show only the route to this machine")
          ->type_name("NAME")
          ->excludes(all);
  command.add_flag("--safe-to-stop", options.safe_to_stop, "Say whether this machine can go now")
      ->excludes(all, route);
  command.footer(
      "Exits with 1 if the agent is waiting for witnesses, there is no route, or stopping is not\n"
      "safe, and with 4 if the agent is not running or hears too little of the fleet.");
}

}  // namespace hearsay::cli
