#include "cli/fleet_record.hpp"

#include <fmt/format.h>

#include <thread>

#include "cli/view.hpp"
#include "client/applying.hpp"
#include "fleet/save.hpp"
#include "os/clock.hpp"
#include "protocol/record/fleet_record.hpp"

namespace hearsay::cli {
namespace {

using namespace std::chrono_literals;

template <class Entry>
void take_news(std::vector<Entry>& listed, const std::vector<Entry>& in_force) {
  // A file has no say about one that joined by itself and has gone.
  std::erase_if(listed, [&](const Entry& entry) {
    const auto same = std::ranges::lower_bound(in_force, entry.id, {}, &Entry::id);
    return entry.joined &&
           (same == in_force.end() || same->name != entry.name || same->reuses != entry.reuses);
  });
  for (const Entry& entry : in_force) {
    const auto place = std::ranges::lower_bound(listed, entry.id, {}, &Entry::id);
    if (place == listed.end() || place->id != entry.id) {
      listed.insert(place, later_of(entry, entry));
    } else if (place->name == entry.name) {
      *place = later_of(entry, *place);
    } else {
      throw Failure(Error{Errc::bad_config,
                          fmt::format("the file gives {} the id that {} has in the running fleet; "
                                      "`hearsay fleet show` prints a file to start again from",
                                      place->name, entry.name)});
    }
  }
}

// The newest copy that an agent of this host keeps of the file, if its state folder is in a usual
// place. Nothing else says where that is, once the file is empty.
std::optional<std::filesystem::path> kept_copy_of(const std::filesystem::path& file) {
  const std::filesystem::path folder = folder_of(file);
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

std::string with_running_fleet(const std::string& text, const ViewOptions& options) {
  const Fleet file = must(parse_fleet(text, options.fleet));
  const Finder finder = Finder::by({file.id, file.run_dir, file.access}, options.fleet);
  const Names names(finder, must(finder.agent(options.machine)));
  const std::uint64_t entry = observe(names)->status().metric("record_entry");
  if (entry == 0) warn("the fleet has no record yet, so this is what the agent's own file says");
  Fleet fleet =
      without_joiners(file.with_entries_of(names.agent().names->fleet()), &WorkerEntry::retired);
  for (MachineEntry& machine : fleet.machines) machine.witness &= !machine.retired;
  return patch_fleet(text, fleet, options.fleet).value_or(format_fleet(fleet, options.fleet));
}

// As much as a run folder tells.
Fleet setup_of(const Names& names) {
  return {.id = names.fleet().id,
          .key_file = "fleet.key",
          .state_dir = "fleet.state",
          .run_dir = names.agent().view.site().folder.path.parent_path(),
          .settings = names.fleet().settings,
          .machines = without_joiners({.machines = names.fleet().machines}, {}).machines};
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
    text = with_running_fleet(text, options);
  } catch (const Failure&) {
    if (is_emptied) {
      fmt::print("{}", text);
      warn("this is the file as an agent last read it");
    }
    throw;
  }
  fmt::print("{}", text);
  return Exit::ok;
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

Exit recover(const ViewOptions& options) {
  const Names names(options.fleet, options.machine);
  const auto agent = observe(names);
  // Witnesses that have only just died are heard for a moment, and an agent that has only just
  // started hears none.
  const auto is_unsound = [](const Status& status) { return !is_record_sound(status); };
  if (!comes_to(*agent, 3s, is_unsound) || comes_to(*agent, 3s, is_record_sound))
    throw Failure(Exit::no, "there is nothing to recover: most of the witnesses are heard");
  const std::uint64_t before = agent->status().metric("record_entry");
  if (before == 0) throw Failure(Exit::no, "this machine has no fleet record to recover from");

  const std::filesystem::path order = names.agent().view.site().folder.recovery_order();
  must(write_config(order, "", Readers::anyone, Outlasts::process));
  const bool is_done = comes_to(*agent, 10s, [&](const Status& status) {
    return status.metric("record_entry") / kLineageSpan > before / kLineageSpan;
  });
  unlink(order.c_str());
  if (!is_done) throw Failure(Exit::timed_out, "the agent has not recovered; its log may say why");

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
  const std::uint64_t before = agent->status().metric("fleet_level");
  const Result<> raised = os::retry_until(os::time_after(5s), Errc::no_agent, [&] {
    return apply(names.agent().view, {.wish = ApplicationForm::Wish::finalize});
  });
  if (!raised && raised.error().code == Errc::bad_config)
    throw Failure(Exit::no, raised.error().detail);
  must(raised);
  const std::uint64_t level = agent->status().metric("newest_level");
  comes_to(*agent, 3s, [&](const Status& status) { return status.metric("fleet_level") == level; });
  fmt::print("The fleet is {} at level {}.\n", level != before ? "now" : "already", level);
  return Exit::ok;
}

}  // namespace

std::optional<Fleet> fleet_in_force(const std::string& file) {
  const auto agent = Finder::at(file).and_then([](const Finder& found) { return found.agent(""); });
  return agent ? std::optional(agent->names->fleet()) : std::nullopt;
}

Fleet brought_up_to_date(Fleet file, const Fleet& in_force) {
  take_news(file.machines, in_force.machines);
  take_news(file.workers, in_force.workers);
  return file;
}

Fleet without_joiners(Fleet fleet, const std::function<bool(const WorkerEntry&)>& is_needless) {
  std::erase_if(fleet.workers, [&](const auto& one) { return one.joined && is_needless(one); });
  std::set<MachineId> homes;
  for (const WorkerEntry& worker : fleet.workers) homes.insert(worker.machine);
  std::erase_if(fleet.machines, [&](const MachineEntry& one) {
    return one.joined && one.removed && !homes.contains(one.id);
  });
  return fleet;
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
  recovery.app.footer(
      "By running this, on one machine, you state that the witnesses which it does not hear are\n"
      "switched off. If they run on behind a cut, each side can deny what the other saves.");
}

}  // namespace hearsay::cli
