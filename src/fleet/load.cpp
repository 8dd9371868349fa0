// Reads and checks the fleet file.
#include <malloc.h>

#include <algorithm>
#include <numeric>
#include <unordered_map>

#include "base/error.hpp"
#include "fleet/address.hpp"
#include "fleet/files.hpp"
#include "fleet/fleet.hpp"
#include "fleet/settings.hpp"
#include "fleet/text.hpp"
#include "fleet/toml.hpp"
#include "fleet/toml_pieces.hpp"

namespace hearsay {
namespace {

// toml++ reports by exception, so the checks do too. None leaves this file.
struct Mistake {
  std::size_t line;
  std::string cause;
};

// One table of the file, which knows how to name itself in an error.
class Section {
 public:
  Section(const toml::node& node, std::string_view kind, std::string_view name = {})
      : node_(node), kind_(kind), name_(name) {
    if (!node.is_table()) refuse(node, "expected a table of name = value pairs");
  }

  [[nodiscard]] const toml::table& table() const { return *node_.as_table(); }
  [[nodiscard]] std::string_view name() const { return name_; }
  [[nodiscard]] std::size_t line_of(std::string_view key) const {
    return at(key).source().begin.line;
  }
  [[nodiscard]] bool has(std::string_view key) const { return table().contains(key); }

  [[noreturn]] void refuse(const std::string& cause) const { refuse(node_, cause); }
  [[noreturn]] void refuse_key(std::string_view key, const std::string& cause) const {
    refuse(at(key), std::string(key) + ": " + cause);
  }
  template <class T>
  void check(std::string_view key, const Result<T>& result) const {
    if (!result) refuse_key(key, result.error().detail);
  }

  void allow_only(std::span<const std::string_view> known) const {
    for (const auto& [key, value] : table()) {
      if (std::ranges::find(known, key.str()) != known.end()) continue;
      std::string cause = "unknown key " + quote(key.str()) + "; the keys here are";
      for (const std::string_view name : known) {
        cause += (name == known.front() ? " " : ", ") + std::string(name);
      }
      if (!name_.empty() && value.is_table()) cause += " (a name with a dot needs quotes)";
      refuse(value, cause);
    }
  }

  [[nodiscard]] const toml::node& at(std::string_view key) const {
    const toml::node* value = table().get(key);
    if (value == nullptr) refuse(quote(key) + " is missing");
    return *value;
  }

  [[nodiscard]] std::string_view text(std::string_view key) const {
    const auto* value = at(key).as_string();
    if (value == nullptr) refuse_key(key, "expected text in quotes");
    return trim(value->get());
  }

  [[nodiscard]] bool flag(std::string_view key) const {
    if (!has(key)) return false;
    const auto* value = at(key).as_boolean();
    if (value == nullptr) refuse_key(key, "expected true or false, without quotes");
    return value->get();
  }

  template <class T>
  [[nodiscard]] T number(std::string_view key, std::size_t most) const {
    const auto* value = at(key).as_integer();
    if (value == nullptr || value->get() < 0 || std::cmp_greater(value->get(), most)) {
      refuse_key(key, "expected a whole number from 0 to " + std::to_string(most) +
                          (at(key).is_string() ? ", without quotes" : ""));
    }
    return static_cast<T>(value->get());
  }
  // 0 if it is left out.
  [[nodiscard]] std::uint32_t count(std::string_view key, std::size_t most) const {
    return has(key) ? number<std::uint32_t>(key, most) : 0;
  }

 private:
  [[noreturn]] void refuse(const toml::node& where, const std::string& cause) const {
    std::string subject(kind_);
    if (!name_.empty()) subject += ' ' + quote(name_);
    throw Mistake{where.source().begin.line, subject.empty() ? cause : subject + ": " + cause};
  }

  const toml::node& node_;
  std::string_view kind_;
  std::string_view name_;
};

// Refuses a value that two entries share, and blames the one that is further down the file.
// `lines` has the line of each entry's value, or 0 if that entry is exempt.
template <class Entry, class Value>
void require_unique(const std::vector<Entry>& entries, const std::vector<std::size_t>& lines,
                    std::string_view kind, std::string_view key, Value Entry::*value) {
  std::vector<std::size_t> order(entries.size());
  std::iota(order.begin(), order.end(), 0);
  std::erase_if(order, [&](std::size_t index) { return lines[index] == 0; });
  std::ranges::sort(
      order, {}, [&](std::size_t index) { return std::tie(entries[index].*value, lines[index]); });
  const auto first = std::ranges::adjacent_find(
      order, [&](std::size_t a, std::size_t b) { return entries[a].*value == entries[b].*value; });
  if (first == order.end()) return;
  throw Mistake{lines[first[1]], std::string(kind) + ' ' + quote(entries[first[1]].name) + ": " +
                                     std::string(key) + ": already taken by " +
                                     quote(entries[*first].name) + " on line " +
                                     std::to_string(lines[*first])};
}

template <class Read>
void for_each_entry(const Section& entries, std::string_view kind, Read read) {
  for (const auto& [name, node] : entries.table()) {
    if (const auto valid = check_name(name.str()); !valid) {
      throw Mistake{node.source().begin.line, valid.error().detail};
    }
    read(Section(node, kind, name.str()));
  }
}

// Calls `read` on the document. Lines in what either of them throws count from the file's start.
template <class Read>
void parse_piece(std::string_view text, std::size_t lines_before, Read read) {
  try {
    const toml::table document = toml::parse(text);
    read(Section(document, ""));
  } catch (const toml::parse_error& error) {
    throw Mistake{lines_before + error.source().begin.line, printable(error.description())};
  } catch (Mistake& mistake) {
    mistake.line += lines_before;
    throw;
  }
}

// An unclosed quote or brace misplaces the cuts after it, so the first such mistake comes before
// any that follows from it.
std::optional<Mistake> first_mistake_of_syntax(const TomlPieces& pieces) {
  std::optional<Mistake> first;
  const auto try_piece = [&](std::string_view text, std::size_t lines_before) {
    try {
      parse_piece(text, lines_before, [](const Section&) {});
    } catch (const Mistake& mistake) {
      if (!first || mistake.line < first->line) first = mistake;
    }
  };
  try_piece(pieces.rest, 0);
  for (const WorkerBatch& batch : pieces.batches) try_piece(batch.text, batch.lines_before);
  return first;
}

Settings read_settings(const Section& section) {
  std::vector<std::string_view> names;
  for (const SettingField& field : setting_fields()) names.push_back(field.name);
  section.allow_only(names);

  Settings settings;
  for (const SettingField& field : setting_fields()) {
    if (!section.has(field.name)) continue;
    // A bare number is passed on as text, so that the error explains the missing unit.
    const auto* number = section.at(field.name).as_integer();
    const auto* flag = section.at(field.name).as_boolean();
    const std::string text = number != nullptr ? std::to_string(number->get())
                             : flag != nullptr ? std::string(flag->get() ? "true" : "false")
                                               : std::string(section.text(field.name));
    section.check(field.name, field.set(settings, text));
  }
  if (const auto valid = check_settings(settings); !valid) section.refuse(valid.error().detail);
  return settings;
}

Access read_access(const Section& section) {
  static constexpr auto kKeys =
      std::to_array<std::string_view>({"agent_user", "worker_group", "observer_group"});
  section.allow_only(kKeys);
  const auto account = [&](std::string_view key) -> std::string {
    if (!section.has(key)) return "";
    if (section.at(key).is_integer()) return std::to_string(section.number<uid_t>(key, INT32_MAX));
    const std::string_view name = section.text(key);
    if (name.empty() || printable(name) != name)
      section.refuse_key(key, "expected a name or a number");
    return std::string(name);
  };
  Access access{account("agent_user"), account("worker_group"), account("observer_group")};
  if (access.agent_user.empty() && access != Access{}) {
    section.refuse("a group needs agent_user too, so that its members know whose agent to trust");
  }
  return access;
}

Address read_address(const Section& entry, std::string_view key) {
  auto address = parse_address(entry.text(key));
  entry.check(key, address);
  return *address;
}

// No file can add one that joined, so none brings this key into a fleet of level 7.
std::uint32_t read_lineage(const Section& entry) {
  if (entry.has("lineage") && !entry.flag("joined"))
    entry.refuse_key("lineage", "only one that has joined by itself has that");
  return entry.count("lineage", UINT32_MAX);
}

MachineEntry read_machine(const Section& entry) {
  static constexpr auto kKeys = std::to_array<std::string_view>(
      {"id", "address", "listen", "metrics", "zone", "witness", "retired", "written_off",
       "loses_state", "short_lived", "removed", "edits", "joined", "lineage", "reuses"});
  entry.allow_only(kKeys);
  MachineEntry machine{.id = entry.number<MachineId>("id", kMaxMachines - 1),
                       .lineage = read_lineage(entry),
                       .name = std::string(entry.name()),
                       .witness = entry.flag("witness"),
                       .retired = entry.flag("retired"),
                       .written_off = entry.flag("written_off"),
                       .loses_state = entry.flag("loses_state"),
                       .short_lived = entry.flag("short_lived"),
                       .edits = entry.count("edits", INT32_MAX),
                       .joined = entry.flag("joined"),
                       .removed = entry.flag("removed"),
                       .reuses = static_cast<std::uint16_t>(entry.count("reuses", UINT16_MAX))};
  const Address address = read_address(entry, "address");
  if (address.is_wildcard()) {
    entry.refuse_key("address",
                     "other machines cannot dial " + address.host + "; give it as listen");
  }
  machine.address = address.to_string();
  machine.listen =
      entry.has("listen") ? read_address(entry, "listen").to_string() : machine.address;
  if (entry.has("metrics")) machine.metrics = read_address(entry, "metrics").to_string();
  if (machine.metrics == machine.listen) entry.refuse_key("metrics", "it needs a port of its own");
  if (entry.has("zone")) {
    machine.zone = entry.text("zone");
    entry.check("zone", check_name(machine.zone));
  }
  if (machine.witness && machine.retired) entry.refuse("a retired machine cannot be a witness");
  if (machine.removed && !machine.retired) entry.refuse("only a retired machine can be removed");
  if (machine.written_off && !machine.retired)
    entry.refuse("only a retired machine can be written off");
  if (machine.loses_state && !machine.written_off)
    entry.refuse_key("loses_state", "it needs written_off = true");
  return machine;
}

std::vector<MachineEntry> read_machines(const Section& top) {
  std::vector<MachineEntry> machines;
  std::vector<std::size_t> id_lines;
  std::vector<std::size_t> address_lines;
  if (top.has("machines")) {
    for_each_entry({top.at("machines"), "machines"}, "machine", [&](const Section& entry) {
      const MachineEntry& machine = machines.emplace_back(read_machine(entry));
      id_lines.push_back(entry.line_of("id"));
      address_lines.push_back(machine.retired || machine.joined ? 0 : entry.line_of("address"));
    });
  }
  require_unique(machines, id_lines, "machine", "id", &MachineEntry::id);
  require_unique(machines, address_lines, "machine", "address", &MachineEntry::address);
  if (std::ranges::all_of(machines, &MachineEntry::retired)) {
    top.refuse("[machines] must list at least one machine that is not retired");
  }
  std::ranges::sort(machines, {}, &MachineEntry::id);
  // Machines that have joined a fleet must never found one.
  if (std::ranges::none_of(machines, &MachineEntry::witness) &&
      !std::ranges::all_of(machines, &MachineEntry::joined))
    choose_witnesses(machines);
  return machines;
}

using MachinesByName = std::unordered_map<std::string_view, const MachineEntry*>;

WorkerEntry read_worker(const Section& entry, const MachinesByName& machines) {
  static constexpr auto kKeys = std::to_array<std::string_view>(
      {"id", "machine", "moves", "take_over", "optional", "group", "edits", "retired", "joined",
       "lineage", "reuses", "upgraded"});
  entry.allow_only(kKeys);
  const std::string_view home_name = entry.text("machine");
  const auto home = machines.find(home_name);
  if (home == machines.end())
    entry.refuse_key("machine", quote(home_name) + " is not in [machines]");
  WorkerEntry worker{
      .id = entry.number<WorkerId>("id", kMaxWorkers - 1),
      .reuses = static_cast<std::uint16_t>(entry.count("reuses", UINT16_MAX)),
      .joined = entry.flag("joined"),
      .is_old = entry.flag("upgraded"),
      .name = std::string(entry.name()),
      .machine = home->second->id,
      .lineage = read_lineage(entry),
      .moves = entry.has("moves") ? entry.number<Moves>("moves", kMovesLimit - 1) : 0,
      .retired = entry.flag("retired"),
      .optional = entry.flag("optional"),
      .is_new = entry.has("upgraded") && !entry.flag("upgraded"),
      .edits = entry.count("edits", INT32_MAX),
  };
  if (entry.has("group")) {
    entry.check("group", check_name(entry.text("group")));
    worker.group = GroupName(entry.text("group"));
  }
  // It names its move, so that it cannot be left standing for the next.
  worker.takes_over =
      entry.has("take_over") && entry.number<Moves>("take_over", worker.moves) == worker.moves;
  if (home->second->retired && !worker.retired && !may_outlast(worker, *home->second)) {
    entry.refuse_key("machine", quote(home_name) + " is retired; move or retire this worker");
  }
  return worker;
}

// Appends the workers of one piece, and the lines of their ids.
void read_workers(const Section& entries, std::size_t lines_before, Fleet& fleet,
                  const MachinesByName& machines, std::vector<std::size_t>& lines) {
  for_each_entry(entries, "worker", [&](const Section& entry) {
    fleet.workers.push_back(read_worker(entry, machines));
    lines.push_back(lines_before + entry.line_of("id"));
  });
}

// All but the workers.
Fleet read_head(const Section& top, const std::filesystem::path& folder) {
  // First, since another format may have other keys.
  if (top.number<std::int64_t>("format", 9999) != kFleetFormat) {
    top.refuse_key("format", "this version reads only format = " + std::to_string(kFleetFormat));
  }
  static constexpr auto kKeys =
      std::to_array<std::string_view>({"format", "id", "upgraded", "key_file", "state_dir",
                                       "run_dir", "settings", "access", "machines", "workers"});
  top.allow_only(kKeys);

  const auto id = parse_number<std::uint64_t>(top.text("id"), 16);
  if (!id) top.refuse_key("id", "expected up to 16 hexadecimal digits");
  const auto path = [&](std::string_view key, const std::string& otherwise) {
    if (!top.has(key)) return otherwise;
    const std::string_view text = top.text(key);
    if (text.empty() || text.starts_with('~') || text.find('\0') != std::string_view::npos) {
      top.refuse_key(key, "expected an absolute path, or one relative to this file");
    }
    return std::string(text);
  };
  const WrittenPaths written{path("key_file", "fleet.key"), path("state_dir", "fleet.state"),
                             path("run_dir", default_run_dir(*id))};
  Fleet fleet{.id = *id,
              .key_file = resolve_path(folder, written.key_file),
              .state_dir = resolve_path(folder, written.state_dir),
              .run_dir = resolve_path(folder, written.run_dir),
              .written = written,
              .may_be_upgraded = !top.has("upgraded") || top.flag("upgraded")};
  // Agents delete what is in their run folder, and that must never include the incarnation record.
  if (fleet.run_dir / "" == fleet.state_dir / "") {
    top.refuse_key(top.has("run_dir") ? "run_dir" : "state_dir",
                   "run_dir and state_dir must be different folders");
  }
  if (top.has("settings")) fleet.settings = read_settings({top.at("settings"), "settings"});
  if (top.has("access")) fleet.access = read_access({top.at("access"), "access"});
  fleet.machines = read_machines(top);
  return fleet;
}

Fleet read_fleet(const TomlPieces& pieces, const std::filesystem::path& folder) {
  Fleet fleet;
  MachinesByName machines;
  std::vector<std::size_t> lines;
  parse_piece(pieces.rest, 0, [&](const Section& top) {
    fleet = read_head(top, folder);
    for (const MachineEntry& machine : fleet.machines) machines[machine.name] = &machine;
    if (top.has("workers")) read_workers({top.at("workers"), "workers"}, 0, fleet, machines, lines);
  });
  for (const WorkerBatch& batch : pieces.batches) {
    parse_piece(batch.text, batch.lines_before, [&](const Section& top) {
      read_workers(batch.has_headers ? Section(top.at("workers"), "workers") : top,
                   batch.lines_before, fleet, machines, lines);
    });
  }
  require_unique(fleet.workers, lines, "worker", "name", &WorkerEntry::name);
  require_unique(fleet.workers, lines, "worker", "id", &WorkerEntry::id);
  std::ranges::sort(fleet.workers, {}, &WorkerEntry::id);
  return fleet;
}

}  // namespace

Result<Fleet> parse_fleet(std::string_view text, const std::filesystem::path& file) {
  if (const auto cause = why_not_plain_text(text)) return fail(mistake_at(file, 1, *cause));
  const Result<TomlPieces> pieces = cut_into_pieces(text, file);
  if (!pieces) return fail(pieces.error());
  try {
    return read_fleet(*pieces, folder_of(file));
  } catch (const Mistake& found) {
    const Mistake mistake = first_mistake_of_syntax(*pieces).value_or(found);
    return fail(mistake_at(file, mistake.line, mistake.cause));
  }
}

Result<Fleet> load_fleet(const std::filesystem::path& file) {
  std::string text;
  return load_fleet_and_text(file, text);
}

Result<Fleet> load_fleet_and_text(const std::filesystem::path& file, std::string& text) {
  auto read = read_fleet_text(file);
  if (!read) return fail(read.error());
  text = std::move(*read);
  if (text.empty()) {
    return fail(mistake_at(
        file, 1,
        "the file is empty; each agent that has read it has a copy in its state folder, named " +
            kept_copy_name(file)));
  }
  auto fleet = parse_fleet(text, file);
  // The parse tree of a large fleet is megabytes of small blocks, which glibc would keep resident.
  constexpr std::size_t kLargeFileBytes = 32 << 10;
  if (text.size() > kLargeFileBytes) malloc_trim(0);
  return fleet;
}

}  // namespace hearsay
