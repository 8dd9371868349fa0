#include "cli/fleet_record.hpp"

#include <fmt/format.h>

#include <thread>

#include "base/levels.hpp"
#include "cli/confirmation.hpp"
#include "client/applying.hpp"
#include "fleet/lag.hpp"
#include "fleet/namesakes.hpp"
#include "fleet/save.hpp"
#include "fleet/ties.hpp"
#include "os/clock.hpp"
#include "protocol/record/fleet_record.hpp"

namespace hearsay::cli {
namespace {

using namespace std::chrono_literals;

template <class Entry>
void take_news(std::vector<Entry>& listed, const std::vector<Entry>& in_force, bool is_judged) {
  // A file has no say about one that joined by itself and has gone.
  std::erase_if(listed, [&](const Entry& entry) {
    const auto same = std::ranges::lower_bound(in_force, entry.id, {}, &Entry::id);
    return entry.joined && (same == in_force.end() || !is_same_joiner(entry, *same));
  });
  for (const Entry& entry : in_force) {
    const auto place = std::ranges::lower_bound(listed, entry.id, {}, &Entry::id);
    if (place == listed.end() || place->id != entry.id) {
      listed.insert(place, later_of(entry, entry));
    } else if (place->name == entry.name) {
      // Until the agent has judged the file, it may be a hand edit that waits.
      *place = later_of(entry, *place, !is_judged);
    } else {
      throw Failure(Error{Errc::bad_config,
                          fmt::format("the file gives {} the id that {} has in the running fleet; "
                                      "`hearsay fleet show` prints a file to start again from",
                                      place->name, entry.name)});
    }
  }
}

// An edit brings stale lines up to date. That may remove all that the agent refused the file for,
// and the rest of what it refused would then be made unasked.
template <class Entry>
void check_retires_nothing(const std::vector<Entry>& listed, const RunningFleet& running) {
  for (const Entry& line : listed) {
    const Entry* in_force = nullptr;
    bool writes_off = false;
    if constexpr (std::is_same_v<Entry, WorkerEntry>) {
      in_force = running.fleet.worker(line.id);
    } else {
      in_force = running.fleet.machine(line.id);
      writes_off = line.written_off && in_force != nullptr && !in_force->written_off;
    }
    if (!line.retired || in_force == nullptr || (in_force->retired && !writes_off) ||
        (line.joined ? !is_same_joiner(line, *in_force) : line.name != in_force->name))
      continue;
    throw Failure(
        Error{Errc::bad_config,
              fmt::format("the file retires {}, which the running fleet refuses; `hearsay "
                          "fleet show` prints a file to start again from",
                          line.name)});
  }
}

void drop_removed_machines(Fleet& fleet, const std::function<bool(const MachineEntry&)>& may_go) {
  std::set<MachineId> homes;
  for (const WorkerEntry& worker : fleet.workers) homes.insert(worker.machine);
  std::erase_if(fleet.machines, [&](const MachineEntry& one) {
    return one.joined && one.removed && !homes.contains(one.id) && may_go(one);
  });
}

// No file says who is draining.
Fleet members_in_force(const LocalAgent& agent) {
  Fleet fleet = agent.names->fleet();
  for (WorkerEntry& worker : fleet.workers) worker.drainer = 0;
  return fleet;
}

Fleet without_departed(Fleet fleet) {
  std::erase_if(fleet.workers, [](const WorkerEntry& one) { return one.joined && one.retired; });
  drop_removed_machines(fleet, &MachineEntry::removed);
  for (MachineEntry& machine : fleet.machines) {
    machine.witness &= !machine.retired;
    machine.marked = false;
  }
  return fleet;
}

// The default of `joinable` goes by the machines that are listed, and must not change merely
// because a file learns that some have left.
void keep_joinable(bool was_joinable, Fleet& file) {
  if (was_joinable && !file.is_joinable()) file.settings.joinable = true;
}

// The newest copy that an agent of this host keeps of the file, if its state folder is in a usual
// place. Nothing else says where that is, once the file is empty.
std::optional<std::filesystem::path> kept_copy_of(const std::filesystem::path& file) {
  const std::filesystem::path folder = folder_of(file);
  // The file of a machine that has joined is in its state folder.
  if (auto beside = folder / kept_copy_name(file); os::FileVersion::of(beside).size > 0)
    return beside;
  std::map<std::int64_t, std::filesystem::path> by_age;
  for (const std::filesystem::path& state_dir :
       {folder / (file.stem().native() + ".state"), folder / "fleet.state",
        std::filesystem::path("/var/lib/hearsay")}) {
    std::error_code error;
    for (std::filesystem::directory_iterator entry(state_dir, error), end; entry != end;
         entry.increment(error)) {
      const std::filesystem::path copy = entry->path() / kept_copy_name(file);
      if (const auto version = os::FileVersion::of(copy); version.size > 0)
        by_age[version.changed_at] = copy;
    }
    if (!by_age.empty()) return by_age.rbegin()->second;
  }
  return std::nullopt;
}

// Empty if the agent's fleet is the running one.
std::string doubt_about(Names& names) {
  if (may_confirm(names)) return confirm_by(names, deadline_after(kStateTimeout)).doubt;
  const Status status = observe(names)->status();
  if (status.metric("record_entry") == 0) return "it has no fleet record yet";
  return status.coverage.reliable ? "" : "its view is not reliable";
}

Exit print_with_running_fleet(const std::string& text, const ViewOptions& options) {
  const Fleet file = must(parse_fleet(text, options.fleet));
  const Finder finder = Finder::by({file.id, file.run_dir, file.access}, options.fleet);
  Names names(finder, must(finder.agent(options.machine)));
  const std::string doubt = doubt_about(names);
  Fleet fleet = without_departed(file.with_entries_of(members_in_force(names.agent())));
  keep_joinable(file.is_joinable(), fleet);
  fmt::print("{}",
             patch_fleet(text, fleet, options.fleet).value_or(format_fleet(fleet, options.fleet)));
  if (doubt.empty()) return Exit::ok;
  warn("the running fleet may have more than this agent knows, since " + doubt);
  return Exit::no_view;
}

Fleet setup_of(const Names& names) {
  const os::RunFolder& folder = names.agent().view.site().folder;
  Fleet setup = must(load_fleet(folder.setup()).map_error([](Error error) {
    error.detail +=
        "; give a fleet file, which a machine that has joined keeps in its state folder";
    return error;
  }));
  // A container may have it mounted elsewhere than the agent has.
  setup.run_dir = folder.path.parent_path();
  setup.machines = without_departed({.machines = names.fleet().machines}).machines;
  return setup;
}

Exit show(const ViewOptions& options) {
  std::string text =
      std::filesystem::is_directory(options.fleet)
          ? format_fleet(setup_of(Names(options.fleet, options.machine)), "fleet.toml")
          : must(read_config(options.fleet, Readers::anyone));
  // A shell empties the file before it runs `fleet show > fleet.toml`.
  const bool is_emptied = text.empty();
  if (is_emptied) {
    const auto copy = kept_copy_of(options.fleet);
    if (!copy) must(load_fleet(options.fleet));
    text = must(read_config(copy.value_or(options.fleet), Readers::anyone));
  }
  try {
    return print_with_running_fleet(text, options);
  } catch (const Failure&) {
    if (is_emptied) {
      fmt::print("{}", text);
      warn("this is the file as an agent last read it");
    }
    throw;
  }
}

// Whether the status comes to satisfy `is_so` in that time.
bool comes_to(Observer& agent, Duration limit, const std::function<bool(const Status&)>& is_so) {
  for (const Deadline deadline = deadline_after(limit); !is_so(agent.status());) {
    if (Clock::now() >= deadline) return false;
    std::this_thread::sleep_for(20ms);
  }
  return true;
}

bool is_record_sound(const Status& status) {
  const auto witnesses = std::ranges::count(status.machines, true, &MachineStatus::witness);
  return status.metric("record_can_change") != 0 && status.metric("record_rivals") == 0 &&
         std::cmp_less(2 * status.metric("record_witnesses_in_doubt"), witnesses);
}

struct RecoveryOptions : ViewOptions {
  bool overrules = false;
};

void check_overrules_no_founding(const Result<>& ruling, const Status& status) {
  const bool cannot_tell =
      !ruling && ruling.error().code != Errc::bad_config && status.metric("record_rivals") != 0;
  if (ruling || (ruling.error().code != Errc::superseded && !cannot_tell)) return;
  throw Failure(Exit::no,
                (ruling.error().code == Errc::superseded
                     ? ruling.error().detail
                     : "the agent cannot say whether the fleet was founded twice") +
                    ". Entries do not show which founding is the later: run this on a machine of "
                    "the other, which this agent's log names, and compare the times. Then give "
                    "--overrule on the one to keep. What the other has saved may be lost");
}

Exit recover(const RecoveryOptions& options) {
  const Names names(options.fleet, options.machine);
  const auto agent = observe(names);
  // Witnesses that have only just died are heard for a moment, and an agent that has only just
  // started hears none.
  const auto is_unsound = [](const Status& status) { return !is_record_sound(status); };
  const bool is_sound = !comes_to(*agent, 3s, is_unsound) || comes_to(*agent, 3s, is_record_sound);
  const Result<> ruling = apply(names.agent().view, {.wish = ApplicationForm::Wish::may_recover});
  if (is_sound && !ruling)
    throw Failure(Exit::no, "there is nothing to recover: most of the witnesses are heard");
  if (!options.overrules) check_overrules_no_founding(ruling, agent->status());
  const std::uint64_t before = agent->status().metric("record_entry");
  if (before == 0 && agent->status().machines.size() >= kSetSize)
    throw Failure(Exit::no, "this machine has no fleet record to recover from");

  const std::filesystem::path order = names.agent().view.site().folder.recovery_order();
  must(write_config(order, "", Readers::anyone, Outlasts::process));
  const bool is_done = comes_to(*agent, 10s, [&](const Status& status) {
    const std::uint64_t entry = status.metric("record_entry");
    return before == 0 ? entry != 0 : entry / kLineageSpan > before / kLineageSpan;
  });
  unlink(order.c_str());
  if (!is_done) {
    throw Failure(Exit::timed_out,
                  before == 0
                      ? "the fleet is founded once this has been run on each of its machines"
                      : "the agent has not recovered; its log may say why");
  }
  if (before == 0) {
    fmt::print("Founded the fleet record.\n");
    return Exit::ok;
  }

  // Machines that had no era before the recovery are heard only once they have one.
  comes_to(*agent, 2s, [](const Status& status) {
    return std::ranges::all_of(status.machines, &MachineStatus::heard);
  });
  std::vector<std::string> witnesses;
  std::vector<std::string> unheard;
  for (const MachineStatus& machine : agent->status().machines) {
    if (machine.witness || !machine.heard)
      (machine.witness ? witnesses : unheard).push_back(names.machine(machine.machine));
  }
  fmt::print("Recovered the fleet record from entry {}. The witnesses are now {}.\n", before,
             fmt::join(witnesses, ", "));
  if (!unheard.empty()) {
    fmt::print("Saved state waits for {}: retire and write off each that is gone for good.\n",
               fmt::join(unheard, ", "));
  }
  return Exit::ok;
}

Exit finalize(const ViewOptions& options) {
  const Names names(options.fleet, options.machine);
  const auto agent = observe(names);
  // Until it has the record, an agent shows the oldest level.
  comes_to(*agent, 3s, [](const Status& status) { return status.metric("record_entry") != 0; });
  const std::uint64_t before = agent->status().metric("fleet_level");
  const std::uint64_t level = agent->status().metric("newest_level");
  // An old agent among its like would find nothing to do.
  if (level < Levels().newest) {
    throw Failure(Exit::no, fmt::format("this machine's agent ends at level {}, and this program "
                                        "has level {}: first upgrade every agent",
                                        level, Levels().newest));
  }
  const Time began = names.agent().view.view().time_at(os::now());
  const Result<> raised = os::retry_until(os::time_after(5s), Errc::no_agent, [&] {
    return apply(names.agent().view, {.wish = ApplicationForm::Wish::finalize, .began = began});
  });
  if (!raised && raised.error().code == Errc::bad_config)
    throw Failure(Exit::no, raised.error().detail);
  must(raised);
  comes_to(*agent, 3s, [&](const Status& status) { return status.metric("fleet_level") == level; });
  fmt::print("The fleet is {} at level {}.\n", level != before ? "now" : "already", level);
  return Exit::ok;
}

}  // namespace

std::optional<RunningFleet> running_fleet(const std::string& file) {
  const Result<Finder> finder = Finder::at(file);
  auto agent = finder.and_then([](const Finder& found) { return found.agent(""); });
  if (!agent) return std::nullopt;
  const ViewHeader& view = *agent->view.view().header;
  const Status status = observe(Names(*finder, *agent))->status();
  // After a boot, the record on the disk is in the view only once the agent serves.
  const bool has_record = view.record.load().entry != 0 || status.metric("record_entry") != 0;
  RunningFleet running{members_in_force(*agent), has_record,
                       view.file_judged_at.load() >= os::FileVersion::of(file).changed_at,
                       status.metric("files_refused") != 0};
  for (MachineEntry& machine : running.fleet.machines) {
    const bool is_marked = std::exchange(machine.marked, false);
    if (running.has_record) machine.witness = is_marked;
  }
  return running;
}

// An agent that cannot say now holds the write-off back later, and logs why.
void check_keeps_no_last_copy(const std::string& file, const std::string& machine) {
  const Result<> ruling =
      Finder::at(file)
          .and_then([](const Finder& found) { return found.agent(""); })
          .and_then([&](const LocalAgent& agent) {
            return apply(agent.view, {.wish = ApplicationForm::Wish::may_write_off,
                                      .group = FixedText<64>(machine)});
          });
  if (ruling || ruling.error().code != Errc::bad_config) return;
  throw Failure(Exit::no, ruling.error().detail +
                              ": start that machine, or give --lose-state, after which fetches "
                              "may find none");
}

Fleet brought_up_to_date(Fleet file, const RunningFleet& running) {
  const auto is_too_old = [&](const WorkerEntry& line) {
    return may_lack_a_move(line, running.fleet.worker(line.id));
  };
  // An agent that has yet to judge the file, as after a boot, still has its last verdict.
  const bool is_refused =
      running.refuses_file && (running.has_judged_file ||
                               is_out_of_date(file, running.fleet.machines, running.fleet.workers));
  if (is_refused || std::ranges::any_of(file.workers, is_too_old)) {
    check_retires_nothing(file.machines, running);
    check_retires_nothing(file.workers, running);
  }
  const bool was_joinable = file.is_joinable();
  take_news(file.machines, running.fleet.machines, running.has_judged_file);
  take_news(file.workers, running.fleet.workers, running.has_judged_file);
  keep_joinable(was_joinable, file);
  return file;
}

Fleet without_joiners(Fleet file, const RunningFleet& running) {
  if (!running.has_record) return file;
  const auto is_recorded = [](const auto& listed, const auto* in_force) {
    return in_force != nullptr && listed == *in_force;
  };
  std::erase_if(file.workers, [&](const WorkerEntry& one) {
    return one.joined && is_recorded(one, running.fleet.worker(one.id));
  });
  drop_removed_machines(file, [&](const MachineEntry& one) {
    return is_recorded(one, running.fleet.machine(one.id));
  });
  return file;
}

void add_record_commands(CLI::App& fleet) {
  const auto shown = add_command(fleet, "show", "Print the running fleet as a fleet file", show);
  add_machine_option(shown.app, shown.options.machine);
  const auto finalizing = add_command(
      fleet, "finalize", "End an upgrade, once every agent has the new release", finalize);
  add_machine_option(finalizing.app, finalizing.options.machine);
  finalizing.app.footer("The agents then write the new formats, and the old release cannot start.");
  const auto recovery =
      add_command(fleet, "recover", "Go on without a majority of the witnesses", recover);
  add_machine_option(recovery.app, recovery.options.machine);
  recovery.app.add_flag("--overrule", recovery.options.overrules,
                        "If the fleet was founded twice, keep this machine's history");
  recovery.app.footer(
      "By running this, on one machine, you state that the witnesses which it does not hear are\n"
      "switched off. If they run on behind a cut, each side can deny what the other saves.\n"
      "A joinable fleet of one or two machines needs it whenever all have booted. There you state\n"
      "that no other machine has joined.");
}

}  // namespace hearsay::cli
