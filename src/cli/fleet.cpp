// `hearsay fleet`: checks and edits the fleet file.
#include <fmt/format.h>

#include "cli/capacity.hpp"
#include "cli/command.hpp"
#include "cli/edit_lock.hpp"
#include "cli/fleet_record.hpp"
#include "cli/hosts.hpp"
#include "cli/json.hpp"
#include "cli/table.hpp"
#include "cli/view.hpp"
#include "fleet/address.hpp"
#include "fleet/files.hpp"
#include "fleet/ports.hpp"
#include "fleet/save.hpp"
#include "fleet/text.hpp"
#include "fleet/units.hpp"
#include "os/accounts.hpp"
#include "os/clock.hpp"
#include "protocol/epochs/numbers.hpp"

namespace hearsay::cli {
namespace {

constexpr const char* kOptionalHelp = "They are not silent before they start, or after they close";
constexpr const char* kShortLivedHelp = "It may go with no warning, as a spot machine does";

struct Options {
  std::string fleet;
  std::vector<std::string> names;
  std::string machine;
  MachineEntry entry;
  std::optional<std::string> previous;
  bool with_workers = false;
  bool optional = false;
  std::string group;
  bool force = false;
  bool loses_state = false;
  bool json = false;
  std::size_t ids_to_skip = 0;  // Those that join by themselves take the lowest ids.
};

// Whether the agent has all that the file asks for.
template <class Entry>
bool has_taken_up(const std::vector<Entry>& in_force, const std::vector<Entry>& listed) {
  const auto progress = [](const Entry& entry) {
    const auto common = std::tie(entry.id, entry.name, entry.edits, entry.retired);
    if constexpr (std::is_same_v<Entry, WorkerEntry>) {
      return std::tuple(common, entry.moves, entry.machine, entry.optional, entry.group.text());
    } else {
      return std::tuple(common, entry.written_off, entry.short_lived, std::string_view(entry.zone));
    }
  };
  return std::ranges::includes(in_force, listed, {}, progress, progress);
}

// Whether the running fleet has given the id of a worker that the edit added to another meanwhile.
bool has_lost_an_id(const Fleet& edited, const Fleet& running, const Options& options) {
  return std::ranges::any_of(options.names, [&](const std::string& name) {
    const WorkerEntry* listed = edited.worker(name);
    const WorkerEntry* other = listed != nullptr ? running.worker(listed->id) : nullptr;
    return other != nullptr && !listed->joined && other->name != name;
  });
}

void say_what_follows(const Fleet& edited, const std::optional<RunningFleet>& running,
                      const Options& options) {
  const std::string& file = options.fleet;
  if (running && !running->has_record) {
    fmt::print(
        "It is not yet in force, since the fleet has no record yet. Until it has, an edit does "
        "not spread by itself: copy {} to every machine.\n",
        file);
    return;
  }
  // No entry shows whether a move was forced.
  if (running && (running->has_judged_file || !options.force) &&
      has_taken_up(running->fleet.machines, edited.machines) &&
      has_taken_up(running->fleet.workers, edited.workers)) {
    fmt::print("The running fleet has taken it up.\n");
  } else {
    fmt::print(
        "It is not yet in force. That takes {} on any one machine, and most of the "
        "witnesses.\nThat machine's log says if it waits or is refused.\n",
        file);
  }
}

// Edits the fleet, and says what it did.
using Edit = std::string (*)(Fleet&, const Options&);

// Replaces the file by that text with the edit made. Gives the new fleet, and what the edit said.
std::pair<Fleet, std::string> write_edited(const std::string& text, Edit change,
                                           const Options& options) {
  Fleet current = must(parse_fleet(text, options.fleet));
  const std::optional<RunningFleet> running = running_fleet(options.fleet);
  if (running) current = brought_up_to_date(std::move(current), *running);
  Fleet next = current;
  const std::string report = change(next, options);
  if (running) next = without_joiners(std::move(next), *running);
  // The bounds are compared for the same workers.
  std::erase_if(current.workers, [&](const auto& one) { return next.worker(one.id) == nullptr; });
  const std::string rewritten = format_fleet(next, options.fleet);
  const auto checked = parse_fleet(rewritten, options.fleet);
  if (!checked) {
    throw Failure(Exit::usage, "the change would break the file: " + checked.error().detail);
  }
  must(check_next_step(current, *checked));
  // A fleet that is already too full may take several edits to mend.
  if (check_capacity(current)) {
    must(check_capacity(*checked));
    must(check_capacity_after(current, *checked));
  }

  if (current.is_joinable() && !checked->is_joinable())
    warn("under three machines stay, so no more can join unless the file says `joinable = true`");

  const auto patched = patch_fleet(text, *checked, options.fleet);
  if (!patched) {
    const std::string backup = options.fleet + ".old";
    must(write_config_like(options.fleet, backup, text));
    fmt::print("The file is written afresh, one entry a line. Its comments are in {}.\n", backup);
  }
  must(write_config_like(options.fleet, options.fleet, patched.value_or(rewritten)));
  return {*checked, report};
}

template <Edit Change>
Exit edit(const Options& options) {
  constexpr int kMostTries = 4;
  const EditLock lock(options.fleet);
  const std::string text = must(read_fleet_text(options.fleet));
  auto [edited, report] = write_edited(text, Change, options);
  std::optional<RunningFleet> running = running_fleet(options.fleet);
  Options rest = options;
  for (int tries = 1; running && has_lost_an_id(edited, running->fleet, rest); ++tries) {
    // The agent refuses that file for good, though it may have added some of its workers.
    must(write_config_like(options.fleet, options.fleet, text));
    std::erase_if(rest.names, [&](const std::string& name) {
      const WorkerEntry* added = running->fleet.worker(name);
      return added != nullptr && !added->joined;
    });
    if (tries == kMostTries || rest.names.empty()) {
      throw Failure(Exit::no,
                    "workers that joined took the new ids, so the file is as it was: try again");
    }
    rest.ids_to_skip += 16;
    edited = write_edited(text, Change, rest).first;
    running = running_fleet(options.fleet);
  }
  fmt::print("{}\n", report);
  say_what_follows(edited, running, options);
  return Exit::ok;
}

template <class Entry>
Entry& editable(std::vector<Entry>& entries, const Entry& entry) {
  return entries[&entry - entries.data()];
}

template <class Entry>
void append(std::vector<Entry>& entries, Entry entry, std::size_t ids_to_skip = 0) {
  must_as_usage(check_name(entry.name));
  if (const auto old = std::ranges::find(entries, entry.name, &Entry::name); old != entries.end()) {
    throw Failure(Exit::usage, entry.name + (old->retired ? " was retired, and names are not reused"
                                                          : " is already in the fleet"));
  }
  entry.id = (entries.empty() ? 0 : entries.back().id + 1) + ids_to_skip;
  entries.push_back(std::move(entry));
}

// Copies from before version 0.5 go by id alone. Only the operator knows whether they are this
// worker's, and either guess would give a wrong answer. A file's worker with a higher id shows
// that the choice was made.
void check_no_worker_is_lacking(const Fleet& fleet, const Options& options) {
  const auto agent =
      Finder::at(options.fleet).and_then([](const Finder& found) { return found.agent(""); });
  const std::uint32_t end = agent ? agent->view.view().header->dealings.ownerless_end.load() : 0;
  const auto is_beyond = [&](const WorkerEntry& one) { return !one.joined && one.id >= end; };
  if (end == 0 || std::ranges::any_of(fleet.workers, is_beyond)) return;
  const std::uint32_t next = fleet.workers.empty() ? 0 : fleet.workers.back().id + 1;
  throw Failure(
      Exit::usage,
      fmt::format(
          "the fleet saved state before its upgrade for a worker with id {0}, which this "
          "file lacks. Add {1} by hand: with the id that it had then and `upgraded = true`, or "
          "with id = {2} if it is new",
          end - 1, options.names.front(), std::max(end, next)));
}

std::string add_workers(Fleet& fleet, const Options& options) {
  const MachineId home = active_machine(fleet, options.machine).id;
  check_no_worker_is_lacking(fleet, options);
  for (const std::string& name : options.names)
    append(fleet.workers,
           {.name = name,
            .machine = home,
            .optional = options.optional,
            .is_new = fleet.may_be_upgraded,
            .group = GroupName(options.group)},
           &name == options.names.data() ? options.ids_to_skip : 0);
  return fmt::format("Added {} on {}.", fmt::join(options.names, ", "), options.machine);
}

std::string retire_workers(Fleet& fleet, const Options& options) {
  for (const std::string& name : options.names) {
    editable(fleet.workers, active_worker(fleet, name)).retired = true;
  }
  return fmt::format("Retired {}.", fmt::join(options.names, ", "));
}

std::string group_workers(Fleet& fleet, const Options& options) {
  for (const std::string& name : options.names) {
    WorkerEntry& worker = editable(fleet.workers, active_worker(fleet, name));
    worker.group = GroupName(options.group);
    ++worker.edits;
  }
  return fmt::format("Put {} in {}.", fmt::join(options.names, ", "),
                     options.group.empty() ? "no group" : "group " + options.group);
}

template <bool Optional>
std::string mark_workers(Fleet& fleet, const Options& options) {
  for (const std::string& name : options.names) {
    WorkerEntry& worker = editable(fleet.workers, active_worker(fleet, name));
    worker.optional = Optional;
    ++worker.edits;
  }
  return fmt::format("Marked {} as {}.", fmt::join(options.names, ", "),
                     Optional ? "optional" : "required");
}

std::string move_workers(Fleet& fleet, const Options& options) {
  const MachineId home = active_machine(fleet, options.machine).id;
  for (const std::string& name : options.names) {
    WorkerEntry& worker = editable(fleet.workers, active_worker(fleet, name));
    // A move that waits may be forced afterwards.
    if (worker.machine == home && !(options.force && worker.moves != 0)) {
      throw Failure(Exit::usage, fmt::format("{} is already on {}", name, options.machine));
    }
    // By the clock, since the record may have raised late moves beyond what this file knows.
    if (std::exchange(worker.machine, home) != home)
      worker.moves = moves_after(worker.moves, era_at(os::wall_clock()));
    worker.takes_over = options.force;
  }
  return fmt::format("Moved {} to {}. {}", fmt::join(options.names, ", "), options.machine,
                     options.force ? "The old machine is taken to be off."
                                   : "It can open there once its old machine has evicted it.");
}

MachineEntry given_machine(const Options& options) {
  MachineEntry machine = options.entry;
  if (machine.address == "local") {
    ReservedPort port = must(ReservedPort::reserve());
    machine.address = port.address();
    std::move(port).linger();
  }
  return must_as_usage(complete_machine(machine, {}));
}

std::string add_machine(Fleet& fleet, const Options& options) {
  append(fleet.machines, given_machine(options));
  if (fleet.machines_in_service() <= 3)
    warn("start it soon: until then, a machine of so small a fleet may wait for it after a boot");
  return fmt::format("Added {} at {}. It also needs the key file.", fleet.machines.back().name,
                     fleet.machines.back().address);
}

// What takes the place of a machine's own `listen` or `metrics` when its address changes. Only the
// operator knows that of a further interface.
std::string carry_over(const std::string& old, const MachineEntry& from, const MachineEntry& to,
                       std::string_view option) {
  const auto parsed = [](const std::string& text) { return must(parse_address(text)); };
  const Address before = parsed(from.address);
  const Address after = parsed(to.address);
  Address moved = parsed(old);
  if (moved.port == before.port) moved.port = after.port;
  if (before.host == after.host || moved.is_wildcard()) return moved.to_string();
  if (moved.host == before.host) return Address{parsed(to.listen).host, moved.port}.to_string();
  if (moved.is_loopback()) return moved.to_string();
  throw Failure(Exit::usage, fmt::format("{} has {} = \"{}\": give --{} too, for its new place",
                                         from.name, option, old, option));
}

std::string move_machine(Fleet& fleet, const Options& options) {
  MachineEntry& machine = editable(fleet.machines, active_machine(fleet, options.entry.name));
  MachineEntry given = given_machine(options);
  const bool has_own_listen =
      machine.listen != machine.address &&
      machine.listen != must(complete_machine({.address = machine.address}, {})).listen;
  if (options.entry.listen.empty() && has_own_listen)
    given.listen = carry_over(machine.listen, machine, given, "listen");
  if (given.metrics.empty() && !machine.metrics.empty())
    given.metrics = carry_over(machine.metrics, machine, given, "metrics");
  machine.take_addresses_of(given);
  ++machine.edits;
  if (!given.zone.empty()) machine.zone = given.zone;
  return fmt::format("Moved {} to {}, listening on {}{}. Restart its agent there.", machine.name,
                     machine.address, machine.listen,
                     machine.metrics.empty() ? "" : ", with metrics on " + machine.metrics);
}

std::string retire_machine(Fleet& fleet, const Options& options) {
  MachineEntry& machine = editable(fleet.machines, active_machine(fleet, options.machine));
  std::size_t workers = 0;
  for (WorkerEntry& worker : fleet.workers) {
    if (worker.retired || worker.machine != machine.id) continue;
    worker.retired = options.with_workers || !may_outlast(worker, machine);
    workers += worker.retired ? 1 : 0;
  }
  if (workers != 0 && !options.with_workers) {
    throw Failure(
        Exit::usage,
        fmt::format(
            "{} still has {}; move them, or give --with-workers, which deletes their saved state",
            machine.name, counted(workers, "worker")));
  }
  machine.retired = true;
  machine.witness = false;
  return fmt::format(
      "Retired {0} and {1}. Once that is in force, its agent hands its copies of published state "
      "on: then stop it when `hearsay status -m {0} --safe-to-stop` allows.",
      machine.name, counted(workers, "worker"));
}

std::string write_off(Fleet& fleet, const Options& options) {
  const MachineEntry* machine = fleet.machine(options.machine);
  if (machine == nullptr || !machine->retired) {
    throw Failure(
        Exit::usage,
        "there is no retired machine named " + quote(options.machine) +
            (machine != nullptr ? ": first run `hearsay fleet retire machine " + machine->name + "`"
                                : ""));
  }
  if (!options.loses_state) check_keeps_no_last_copy(options.fleet, machine->name);
  editable(fleet.machines, *machine).written_off = true;
  editable(fleet.machines, *machine).loses_state |= options.loses_state;
  return fmt::format("Wrote off {}. Its disk now counts as lost.", machine->name);
}

template <bool Witness>
std::string set_witness(Fleet& fleet, const Options& options) {
  MachineEntry& machine = editable(fleet.machines, active_machine(fleet, options.machine));
  if (machine.witness == Witness) {
    throw Failure(Exit::usage, fmt::format("{} is {} marked as a witness", machine.name,
                                           Witness ? "already" : "not"));
  }
  machine.witness = Witness;
  ++machine.edits;
  const auto count = std::ranges::count_if(fleet.machines, &MachineEntry::witness);
  if (count == 0)
    throw Failure(Exit::usage, machine.name + " is the only witness; add another first");
  return fmt::format(
      "{} is {} marked as a witness. If under {} are marked, the fleet chooses the rest.",
      machine.name, Witness ? "now" : "no longer", kDefaultWitnesses);
}

template <bool ShortLived>
std::string mark_machine(Fleet& fleet, const Options& options) {
  MachineEntry& machine = editable(fleet.machines, active_machine(fleet, options.machine));
  machine.short_lived = ShortLived;
  ++machine.edits;
  return fmt::format("Marked {} as {}.", machine.name, ShortLived ? "short-lived" : "lasting");
}

// What the change does to published state, which no file can show to be done.
void warn_about_state(const Fleet& before, const Fleet& fleet) {
  std::vector<std::string> leaving;
  for (const MachineEntry& machine : before.machines) {
    const MachineEntry* after = fleet.machine(machine.id);
    if (!machine.retired && after != nullptr && after->retired) leaving.push_back(machine.name);
  }
  if (leaving.empty()) return;
  warn(
      fmt::format("stop each of {} only when `hearsay status -m NAME "
                  "--safe-to-stop` there says that its published state is handed on",
                  fmt::join(leaving, ", ")));
  const auto left = fleet.machines_in_service();
  if (left < 3)
    warn(fmt::format("published state will be kept on only {}", counted(left, "machine")));
}

void warn_about_joiners(const Fleet& before, const Fleet& fleet) {
  if (before.is_joinable() && !fleet.is_joinable() && fleet.machines_in_service() < 3)
    warn("if the fleet has any machine that this file lacks, it needs `joinable = true`");
}

// Each agent looks them up on its own host. A host that runs none shows nothing about those.
void check_groups(const Fleet& fleet) {
  const auto runs_here = [&](const MachineEntry& machine) {
    std::error_code ignored;
    return std::filesystem::exists(fleet.run_dir_of(machine), ignored);
  };
  for (const std::string& group : {fleet.access.worker_group, fleet.access.observer_group}) {
    if (group.empty() || os::group_id(group)) continue;
    if (std::ranges::any_of(fleet.machines, runs_here)) must(os::group_id(group));
    warn("agents take this file only where the group " + group + " exists, which is not here");
  }
}

Exit check(const Options& options) {
  const Fleet fleet = must(load_fleet(options.fleet));
  must(check_capacity(fleet));
  if (const Result<> fits =
          check_each_machine(fleet, std::bind_front(check_side_tracks, std::cref(fleet)));
      !fits)
    warn("there is no room for urgent messages or requests: " + fits.error().detail);
  if (const Result<> fits =
          check_each_machine(fleet, std::bind_front(check_logs, std::cref(fleet)));
      !fits)
    warn("there is no room for logs: " + fits.error().detail);
  if (options.previous) {
    if (options.previous->empty()) throw Failure(Exit::usage, "--after needs the name of a file");
    // Its relative paths meant what they would mean in this file's place.
    const std::string text = must(read_config(*options.previous, Readers::anyone));
    const auto as_if =
        folder_of(options.fleet) / std::filesystem::path(*options.previous).filename();
    const Fleet before = must(parse_fleet(text, as_if));
    must(check_next_step(before, fleet));
    must(check_capacity_after(before, fleet));
    check_groups(fleet);
    warn_about_state(before, fleet);
    warn_about_joiners(before, fleet);
    if (before.access.agent_user.empty() && !fleet.access.agent_user.empty())
      warn("agents take this file only if they run as " + fleet.access.agent_user);
  }
  Table table({"MACHINE", "ADDRESS", "ZONE", "WITNESS", "WORKERS"});
  Json machines = Json::array();
  for (const MachineEntry& machine : fleet.machines) {
    if (machine.retired) continue;
    std::vector<std::string> workers;
    std::vector<std::string> optional;
    std::vector<std::string> shown;
    for (const WorkerEntry& worker : fleet.workers) {
      if (worker.retired || worker.machine != machine.id) continue;
      workers.push_back(worker.name);
      if (worker.optional) optional.push_back(worker.name);
      shown.push_back(worker.optional ? '[' + worker.name + ']' : worker.name);
    }
    table.add({machine.name, machine.address, machine.zone, machine.witness ? "yes" : "",
               fmt::to_string(fmt::join(shown, " "))});
    machines.push_back({{"name", machine.name},
                        {"address", machine.address},
                        {"listen", machine.listen},
                        {"metrics", machine.metrics},
                        {"zone", machine.zone},
                        {"witness", machine.witness},
                        {"short_lived", machine.short_lived},
                        {"workers", workers},
                        {"optional_workers", optional}});
  }
  const LeastBounds least = least_bounds_of(fleet, false);
  const LeastBounds for_all = least_bounds_of(fleet, true);
  Table needs({"SETTING", "IS", "LEAST", "WITH URGENT MESSAGES AND REQUESTS"});
  Json memory = Json::object();
  for (const auto& [setting, bound, part] :
       {std::tuple("agent_memory", fleet.settings.agent_memory, &LeastBounds::agent),
        {"worker_memory", fleet.settings.worker_memory, &LeastBounds::worker}}) {
    needs.add({setting, format_size(bound), format_size(least.*part), format_size(for_all.*part)});
    memory[setting] = {
        {"bytes", bound}, {"least_bytes", least.*part}, {"with_requests_bytes", for_all.*part}};
  }
  if (options.json) {
    print_json({{"id", format_fleet_id(fleet.id)}, {"machines", machines}, {"memory", memory}});
  } else {
    table.print();
    fmt::print("\n");
    needs.print();
  }
  return Exit::ok;
}

CLI::App& add_verb(CLI::App& parent, const std::string& name, const std::string& summary) {
  return make_group(*parent.add_subcommand(name, summary));
}

Command<Options> for_workers(Command<Options> command) {
  command.app.add_option("names", command.options.names, "The workers")->required();
  return command;
}

Command<Options> for_machine(Command<Options> command) {
  command.app.add_option("name", command.options.machine, "The machine")->required();
  return command;
}

void with_home(Command<Options> command, const std::string& flag) {
  command.app.add_option(flag, command.options.machine, "The machine")
      ->type_name("NAME")
      ->required();
}

Command<Options> with_address(Command<Options> command) {
  MachineEntry& entry = command.options.entry;
  command.app.add_option("name", entry.name, "The machine")->required();
  command.app
      .add_option("address", entry.address, "HOST[:PORT], or \"local\" for a free loopback port")
      ->required();
  command.app.add_option("--listen", entry.listen, "Where it listens, if that differs");
  command.app.add_option("--metrics", entry.metrics, "HOST:PORT for its metrics");
  command.app.add_option("--zone", entry.zone, "Its rack or zone");
  return command;
}

}  // namespace

void add_fleet(CLI::App& app) {
  CLI::App& fleet = add_verb(app, "fleet", "Check the fleet file, or change a running fleet");

  auto [command, options] = add_command(fleet, "check", "Check the file and list the fleet", check);
  add_text_option(command, "--after", options.previous,
                  "Also check that it may replace this older file")
      ->type_name("FILE");
  add_json_flag(command, options.json);

  CLI::App& add = add_verb(fleet, "add", "Add workers, a machine or a witness");
  const auto added = for_workers(add_command(add, "worker", "Add workers", edit<add_workers>));
  with_home(added, "--on");
  added.app.add_flag("--optional", added.options.optional, kOptionalHelp);
  added.app.add_option("--group", added.options.group, "Put them in this group");
  const auto host = with_address(add_command(add, "machine", "Add a machine", edit<add_machine>));
  host.app.add_flag("--short-lived", host.options.entry.short_lived, kShortLivedHelp);
  for_machine(add_command(add, "witness", "Make a machine a witness", edit<set_witness<true>>));

  CLI::App& retire = add_verb(fleet, "retire", "Retire workers, a machine or a witness");
  for_workers(add_command(retire, "worker", "Retire workers for good", edit<retire_workers>));
  auto machine = for_machine(
      add_command(retire, "machine", "Retire a machine for good", edit<retire_machine>));
  machine.app.add_flag("--with-workers", machine.options.with_workers, "Retire its workers too");
  for_machine(add_command(retire, "witness", "Keep a machine, but not as a witness",
                          edit<set_witness<false>>));

  const auto lost = for_machine(add_command(
      fleet, "write-off", "Give up the published state on a retired machine", edit<write_off>));
  lost.app.add_flag("--lose-state", lost.options.loses_state,
                    "Even if it may have a worker's last copy, so that fetches then find none");

  CLI::App& move = add_verb(fleet, "move", "Move workers, or change a machine's address");
  const auto moved = for_workers(
      add_command(move, "worker", "Move workers to another machine", edit<move_workers>));
  with_home(moved, "--to");
  moved.app.add_flag("--force", moved.options.force,
                     "State that their old machine is off, so that they need not wait for it");
  with_address(add_command(move, "machine", "Give a machine a new address", edit<move_machine>));

  CLI::App& mark =
      add_verb(fleet, "mark", "Mark workers as optional or grouped, or a machine as short-lived");
  for_workers(add_command(mark, "optional", kOptionalHelp, edit<mark_workers<true>>));
  for_workers(add_command(mark, "required", "They are silent whenever they do not run",
                          edit<mark_workers<false>>));
  const auto grouped =
      for_workers(add_command(mark, "grouped", "They are in a group", edit<group_workers>));
  grouped.app.add_option("--in", grouped.options.group, "The group")->required();
  for_workers(add_command(mark, "ungrouped", "They are in no group", edit<group_workers>));
  for_machine(add_command(mark, "short-lived", kShortLivedHelp, edit<mark_machine<true>>));
  for_machine(add_command(mark, "lasting", "It keeps copies for short-lived machines",
                          edit<mark_machine<false>>));

  add_record_commands(fleet);
  fleet.footer(
      "Examples:\n"
      "  hearsay fleet add machine m3 10.0.0.4 --zone b\n"
      "  hearsay fleet add worker ingest-8 ingest-9 --on m3\n"
      "  hearsay fleet move worker ingest-1 --to m3\n"
      "An edited file need reach only one machine.");
}

}  // namespace hearsay::cli
