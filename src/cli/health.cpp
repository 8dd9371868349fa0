// `hearsay health` and `hearsay history`.
#include "cli/health.hpp"

#include <fmt/format.h>

#include <map>

#include "cli/command.hpp"
#include "cli/published.hpp"
#include "cli/table.hpp"
#include "http/excused_machines.hpp"
#include "http/hearers.hpp"

namespace hearsay::cli {
namespace {

// An unheard machine takes one row. Those and the workers that never started come last, so that
// they do not bury a crash.
Table silent_table(const Names& names, const Silent& silent, std::span<const MachineStatus> lost) {
  Table table({"SILENT", "MACHINE", "CAUSE", "FOR"});
  const auto add = [&](const std::string& who, const Presence& presence) {
    table.add({who, names.home_of(presence), std::string(name(presence.cause)),
               rough(presence.silent_for)});
  };
  std::map<std::string, std::vector<Presence>> unheard;
  std::vector<Presence> unstarted;
  for (const Presence& presence : silent.workers) {
    if (presence.cause == Cause::machine_unheard) {
      unheard[names.home_of(presence)].push_back(presence);
    } else if (presence.incarnation == 0) {
      unstarted.push_back(presence);
    } else {
      add(names.worker(presence.worker), presence);
    }
  }
  for (const auto& [machine, workers] : unheard) {
    const Presence& latest = *std::ranges::min_element(workers, {}, &Presence::silent_for);
    add(workers.size() == 1 ? names.worker(latest.worker) : counted(workers.size(), "worker"),
        latest);
  }
  for (const MachineStatus& one : lost) {
    if (const std::string machine = names.machine(one.machine); !unheard.contains(machine))
      table.add({"-", machine, std::string(name(Cause::machine_unheard)), rough(one.unheard_for)});
  }
  for (const Presence& presence : unstarted) add(names.worker(presence.worker), presence);
  return table;
}

void print_lost(const Names& names, const Status& status, std::span<const MachineStatus> lost) {
  constexpr std::size_t kMostNamed = 8;
  if (lost.empty()) return;
  std::vector<std::string> named;
  for (const MachineStatus& one : lost.first(std::min(lost.size(), kMostNamed)))
    named.push_back(names.machine(one.machine));
  const std::size_t heard = std::ranges::count(status.machines, true, &MachineStatus::heard);
  fmt::print(
      "{}: {}{}.\n", describe_unheard(lost.size(), lost.size() + heard), fmt::join(named, ", "),
      lost.size() > kMostNamed ? fmt::format(" and {} more, listed below", lost.size() - kMostNamed)
                               : "");
}

// A rate that whole messages a second would round away is given by the minute.
bool is_slow(const Backlog& backlog) { return std::abs(backlog.growth_per_minute) < 120; }

std::string brief_trend(const Backlog& backlog) {
  if (!backlog.has_trend()) return "unknown";
  if (backlog.growth_per_minute == 0) return "steady";
  return is_slow(backlog) ? fmt::format("{:+}/min", backlog.growth_per_minute)
                          : fmt::format("{:+}/s", backlog.growth);
}

std::string slow_subject(const Names& names, const Slowness& slow) {
  return is_receivers(slow.holdup) ? names.worker(slow.receiver)
                                   : "machine " + names.home_of(slow.receiver);
}

std::string describe_holdup(const Names& names, const Slowness& slow) {
  const std::string machine = names.machine(slow.machine);
  switch (slow.holdup) {
    case Holdup::reader:
      return "the reader";
    case Holdup::room:
      return "room in its queue";
    case Holdup::window:
      return "a window: the way from " + machine + " is full";
    case Holdup::route:
      return "a route: the way from " + machine + " is slow or broken";
    case Holdup::starved_machine:
      break;
  }
  return "a starved machine: the agent of " + machine + " is kept from running";
}

void print_health(const Names& names, Health health, const Silent& silent,
                  std::span<const MachineStatus> lost) {
  Table flagged = silent_table(names, silent, lost);
  Table loops({"CRASH LOOP", "MACHINE", "CRASHES", "FIRST", "LAST"});
  for (const CrashLoop& loop : health.crash_loops) {
    loops.add({names.worker(loop.worker), names.home_of(loop.worker), std::to_string(loop.crashes),
               utc_time(loop.first_age), utc_time(loop.last_age)});
  }
  Table backlogs({"BACKLOG", "MACHINE", "UNREAD", "OLDEST", "TREND", "FILLED BY"});
  std::ranges::stable_sort(health.backlogs, std::greater{}, &Backlog::oldest_unread);
  for (const Backlog& backlog : health.backlogs) {
    backlogs.add({names.worker(backlog.worker), names.home_of(backlog.worker),
                  std::to_string(backlog.unread), rough(backlog.oldest_unread),
                  brief_trend(backlog), describe_feeders(names, backlog)});
  }
  Table busy({"BUSY", "MACHINE", "FOR ANOTHER"});
  for (const Busy& one : health.busy)
    busy.add({names.worker(one.worker), names.home_of(one.worker), rough(one.remaining)});

  Table slow({"SLOW TO", "SHARE", "WAIT", "WAITING FOR"});
  for (const Slowness& one : health.slow) {
    slow.add({slow_subject(names, one), fmt::format("{}%", one.percent), rough(one.wait),
              describe_holdup(names, one)});
  }

  Table saving({"SAVES OF", "HELD UP BECAUSE"});
  std::map<std::string, std::vector<WorkerId>> held_up;
  for (const SavingTrouble& one : health.saving)
    held_up[describe(names, one.obstacle, one.awaited)].push_back(one.worker);
  for (const auto& [reason, workers] : held_up)
    saving.add({workers.size() == 1 ? names.worker(workers[0]) : counted(workers.size(), "worker"),
                reason});

  fmt::print("{} silent, {} and {}.{}\n", silent.workers.size(),
             counted(health.crash_loops.size(), "crash loop"),
             counted(health.backlogs.size(), "backlog"),
             health.slow.empty() ? "" : " Some messages are slow.");
  for (const Table* table : {&flagged, &loops, &backlogs, &slow, &saving, &busy})
    table->print_section();
}

// An unheard machine's last word may be long out of date.
std::vector<MachineId> machines_refusing_logs(const Names& names, const Status& status) {
  std::vector<MachineId> machines;
  for (const MachineStatus& one : status.machines) {
    if (one.heard && names.agent().view.view().header->refusing_logs.has(one.machine))
      machines.push_back(one.machine);
  }
  return machines;
}

Exit show_health(const ViewOptions& options) {
  Names names(options.fleet, options.machine);
  const auto observer = observe(names);
  names.take_homes(*observer);
  const Health health = observer->health();
  // Unlike `silent`, this lists a worker from the moment that it crashes.
  Silent silent;
  for (const Member& member : observer->members()) {
    const Presence presence = observer->presence(member.id);
    if (presence.is_silent()) silent.workers.push_back(presence);
  }
  // One that hears nobody, or is not listening, cannot tell whose fault that is.
  const Status status = observer->status();
  std::vector<MachineStatus> lost;
  if (status.coverage.reliable_in_view) lost = http::lost_machines(*observer, status);
  const auto lost_json = [](const Names& known, const MachineStatus& one) {
    return Json{{"machine", known.machine(one.machine)},
                {"unheard_for_ms", milliseconds(one.unheard_for)}};
  };
  const auto list = [&](const auto& items, auto convert) {
    return array_of(items, [&](const auto& item) { return convert(names, item); });
  };
  const auto busy_json = [](const Names& known, const Busy& busy) {
    return Json{{"worker", known.worker(busy.worker)},
                {"remaining_ms", milliseconds(busy.remaining)}};
  };
  const std::uint64_t unanchored = status.metric("sets_unanchored");
  const std::uint64_t unclaimed = status.metric("copies_unclaimed");
  const std::vector<MachineId> refusing = machines_refusing_logs(names, status);
  if (options.json) {
    print_json({{"silent", list(silent.workers, presence_json)},
                {"unheard_machines", list(lost, lost_json)},
                {"crash_loops", list(health.crash_loops, crash_loop_json)},
                {"backlogs", list(health.backlogs, backlog_json)},
                {"slow", list(health.slow, slowness_json)},
                {"saving", list(health.saving, saving_json)},
                {"refusing_logs", names.machines(refusing)},
                {"unanchored", unanchored},
                {"unclaimed", unclaimed},
                {"busy", list(health.busy, busy_json)},
                {"coverage", coverage_json(health.coverage)}});
  } else {
    print_lost(names, status, lost);
    print_health(names, health, silent, lost);
    if (!refusing.empty()) {
      fmt::print(
          "\nLogs cannot be kept on the disk of {}. It is full, fails or hangs: that machine's "
          "agent has logged how.\n",
          fmt::join(names.machines(refusing), ", "));
    }
    if (unanchored != 0) {
      fmt::print(
          "\nThe saved state of {} is only on short-lived machines. Start or add lasting ones, or "
          "raise agent_memory.\n",
          counted(unanchored, "worker"));
    }
    if (unclaimed != 0) {
      fmt::print(
          "\nThis disk keeps {} of workers that the fleet does not have, or from before a "
          "recovery, "
          "a new founding or its write-off. If none is needed, run `hearsay discard-unclaimed`.\n",
          counted(unclaimed, "version"));
    }
  }
  return verdict(silent.workers.empty() && health.crash_loops.empty() && health.backlogs.empty() &&
                     health.slow.empty() && health.saving.empty() && refusing.empty(),
                 health.coverage, names, *observer);
}

struct HistoryOptions : ViewOptions {
  std::optional<std::string> worker;
};

Exit show_history(const HistoryOptions& options) {
  const Names names(options.fleet, options.machine);
  const auto observer = observe(names);
  Health health = options.worker ? http::health_of(*observer, names.id_of(*options.worker))
                                 : observer->health();
  std::ranges::reverse(health.history);
  if (observer->health().history.size() == Health::kMostIncidents)
    warn("earlier incidents have been forgotten");
  for (const Incident& incident : health.history) {
    if (options.json) {
      print_json(incident_json(names, incident));
    } else {
      fmt::print("{}\n", describe(names, incident));
    }
  }
  if (health.history.empty() && !options.json) fmt::print("No incident is on record.\n");
  return verdict(true, health.coverage, names, *observer);
}

bool marks_gap(const Names& names, const Incident& incident) {
  return http::marks_gap(incident,
                         static_cast<MachineId>(names.agent().view.view().header->machine));
}

std::string subject_of(const Names& names, const Incident& incident) {
  return incident.is_about_machine() ? names.machine(incident.subject)
                                     : names.worker(incident.subject);
}

}  // namespace

std::string describe_trend(const Backlog& backlog) {
  if (!backlog.has_trend()) return "last reported " + rough(backlog.report_age) + " ago";
  if (backlog.growth_per_minute == 0) return "steady";
  return fmt::format("{} by {} a {}", backlog.growth_per_minute > 0 ? "growing" : "draining",
                     std::abs(is_slow(backlog) ? backlog.growth_per_minute : backlog.growth),
                     is_slow(backlog) ? "minute" : "second");
}

std::string describe_feeders(const Names& names, const Backlog& backlog) {
  std::string text;
  for (const Feeder& feeder : backlog.feeders)
    text += fmt::format("{}{} ({})", text.empty() ? "" : ", ", names.worker(feeder.sender),
                        feeder.unread);
  if (backlog.senders > backlog.feeders.size())
    text += fmt::format(" and {} more", backlog.senders - backlog.feeders.size());
  return text;
}

std::string describe(const Names& names, const Incident& incident) {
  std::string text = fmt::format("{} {} {}", utc_time(incident.age), subject_of(names, incident),
                                 name(incident.kind));
  if (incident.times > 1 || incident.first_age != incident.age)
    text +=
        fmt::format(" {} since {}", counted(incident.times, "time"), utc_time(incident.first_age));
  if (!marks_gap(names, incident)) return text;
  return text + (incident.kind == Incident::Kind::machine_lost
                     ? " (this agent was away: stalls and closes may be missing from here on)"
                     : " (the gap ends)");
}

std::string describe(const Names& names, const Slowness& slow) {
  return fmt::format(
      "{}% of the messages to {} are slow, such as those from {}. They wait {}, mostly for {}.",
      slow.percent, slow_subject(names, slow), names.worker(slow.sender), rough(slow.wait),
      describe_holdup(names, slow));
}

Json slowness_json(const Names& names, const Slowness& slow) {
  return {{"receiver", names.worker(slow.receiver)},
          {"sender", names.worker(slow.sender)},
          {"holdup", name(slow.holdup)},
          {"machine", names.machine(slow.machine)},
          {"percent", slow.percent},
          {"wait_ms", milliseconds(slow.wait)}};
}

Json backlog_json(const Names& names, const Backlog& backlog) {
  const auto feeder_json = [&](const Feeder& feeder) {
    return Json{{"worker", names.worker(feeder.sender)}, {"unread", feeder.unread}};
  };
  return {{"worker", names.worker(backlog.worker)},
          {"unread", backlog.unread},
          {"oldest_unread_ms", milliseconds(backlog.oldest_unread)},
          {"growth", backlog.growth},
          {"growth_per_minute", backlog.growth_per_minute},
          {"report_age_ms", milliseconds(backlog.report_age)},
          {"senders", backlog.senders},
          {"feeders", array_of(backlog.feeders, feeder_json)}};
}

Json crash_loop_json(const Names& names, const CrashLoop& loop) {
  return {{"worker", names.worker(loop.worker)},
          {"crashes", loop.crashes},
          {"first", utc_time(loop.first_age)},
          {"last", utc_time(loop.last_age)}};
}

Json saving_json(const Names& names, const SavingTrouble& trouble) {
  return {{"worker", names.worker(trouble.worker)},
          {"obstacle", name(trouble.obstacle)},
          {"awaited", names.machines(trouble.awaited)}};
}

Json incident_json(const Names& names, const Incident& incident) {
  return {{"time", utc_time(incident.age)},
          {"kind", name(incident.kind)},
          {incident.is_about_machine() ? "machine" : "worker", subject_of(names, incident)},
          {"times", incident.times},
          {"gap", marks_gap(names, incident)},
          {"first", utc_time(incident.first_age)}};
}

void add_health(CLI::App& app) {
  auto [health, health_options] = add_command(
      app, "health", "List silent workers, crash loops, backlogs, and slow messages or saves",
      show_health);
  add_view_options(health, health_options);
  health.footer(
      "Exits with 1 if any is listed, and with 4 if this machine's view is not reliable.");

  auto [history, options] = add_command(
      app, "history", "List the latest crashes, stalls, restarts and cuts", show_history);
  add_text_option(history, "worker", options.worker, "Only this worker and its machine");
  add_view_options(history, options);
}

}  // namespace hearsay::cli
