// Reads and checks the fleet file.
#include <malloc.h>

#include <algorithm>
#include <unordered_map>

#include "base/error.hpp"
#include "fleet/address.hpp"
#include "fleet/files.hpp"
#include "fleet/fleet.hpp"
#include "fleet/settings.hpp"
#include "fleet/text.hpp"
#include "fleet/toml.hpp"
#include "fleet/toml_limits.hpp"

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

// Finds values that two entries share, and blames the entry that is further down the file.
template <class Value>
class Unique {
 public:
  explicit Unique(std::string_view key) : key_(key) {}

  void add(const Value& value, const Section& entry) {
    const auto [found, is_new] = owners_.try_emplace(value, entry);
    if (is_new) return;
    const auto line = [&](const Section& section) { return section.at(key_).source().begin.line; };
    const auto [first, second] = std::ranges::minmax(found->second, entry, {}, line);
    second.refuse_key(key_, "already taken by " + quote(first.name()) + " on line " +
                                std::to_string(line(first)));
  }

 private:
  std::string_view key_;
  std::unordered_map<Value, Section> owners_;
};

template <class Read>
void for_each_entry(const Section& top, std::string_view key, std::string_view kind, Read read) {
  if (!top.has(key)) return;
  const Section entries(top.at(key), key);
  for (const auto& [name, node] : entries.table()) {
    if (const auto valid = check_name(name.str()); !valid) {
      throw Mistake{node.source().begin.line, valid.error().detail};
    }
    read(Section(node, kind, name.str()));
  }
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
    const std::string text =
        number != nullptr ? std::to_string(number->get()) : std::string(section.text(field.name));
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

MachineEntry read_machine(const Section& entry) {
  static constexpr auto kKeys = std::to_array<std::string_view>(
      {"id", "address", "listen", "metrics", "zone", "witness", "retired"});
  entry.allow_only(kKeys);
  MachineEntry machine{.id = entry.number<MachineId>("id", kMaxMachines - 1),
                       .name = std::string(entry.name()),
                       .witness = entry.flag("witness"),
                       .retired = entry.flag("retired")};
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
  return machine;
}

std::vector<MachineEntry> read_machines(const Section& top) {
  std::vector<MachineEntry> machines;
  Unique<MachineId> ids("id");
  Unique<std::string> addresses("address");
  for_each_entry(top, "machines", "machine", [&](const Section& entry) {
    const MachineEntry& machine = machines.emplace_back(read_machine(entry));
    ids.add(machine.id, entry);
    if (!machine.retired) addresses.add(machine.address, entry);
  });
  if (std::ranges::all_of(machines, &MachineEntry::retired)) {
    top.refuse("[machines] must list at least one machine that is not retired");
  }
  std::ranges::sort(machines, {}, &MachineEntry::id);
  if (std::ranges::none_of(machines, &MachineEntry::witness)) choose_witnesses(machines);
  return machines;
}

std::vector<WorkerEntry> read_workers(const Section& top,
                                      const std::vector<MachineEntry>& machines) {
  static constexpr auto kKeys =
      std::to_array<std::string_view>({"id", "machine", "moves", "optional", "retired"});
  std::unordered_map<std::string_view, const MachineEntry*> machine_named;
  for (const MachineEntry& machine : machines) machine_named[machine.name] = &machine;

  std::vector<WorkerEntry> workers;
  Unique<WorkerId> ids("id");
  for_each_entry(top, "workers", "worker", [&](const Section& entry) {
    entry.allow_only(kKeys);
    const std::string_view home_name = entry.text("machine");
    const MachineEntry* home = machine_named[home_name];
    if (home == nullptr) entry.refuse_key("machine", quote(home_name) + " is not in [machines]");
    workers.push_back({
        .id = entry.number<WorkerId>("id", kMaxWorkers - 1),
        .name = std::string(entry.name()),
        .machine = home->id,
        .moves = entry.has("moves") ? entry.number<std::uint32_t>("moves", kMaxMoves) : 0,
        .retired = entry.flag("retired"),
        .optional = entry.flag("optional"),
    });
    if (home->retired && !workers.back().retired) {
      entry.refuse_key("machine", quote(home_name) + " is retired; move or retire this worker");
    }
    ids.add(workers.back().id, entry);
  });
  std::ranges::sort(workers, {}, &WorkerEntry::id);
  return workers;
}

Fleet read_fleet(const Section& top, const std::filesystem::path& folder) {
  // First, since another format may have other keys.
  if (top.number<std::int64_t>("format", 9999) != kFleetFormat) {
    top.refuse_key("format", "this version reads only format = " + std::to_string(kFleetFormat));
  }
  static constexpr auto kKeys =
      std::to_array<std::string_view>({"format", "id", "key_file", "state_dir", "run_dir",
                                       "settings", "access", "machines", "workers"});
  top.allow_only(kKeys);

  const auto id = parse_number<std::uint64_t>(top.text("id"), 16);
  if (!id) top.refuse_key("id", "expected up to 16 hexadecimal digits");
  const auto path = [&](std::string_view key, const std::filesystem::path& otherwise) {
    if (!top.has(key)) return resolve_path(folder, otherwise);
    const std::string_view text = top.text(key);
    if (text.empty() || text.starts_with('~') || text.find('\0') != std::string_view::npos) {
      top.refuse_key(key, "expected an absolute path, or one relative to this file");
    }
    return resolve_path(folder, text);
  };
  Fleet fleet{.id = *id,
              .key_file = path("key_file", "fleet.key"),
              .state_dir = path("state_dir", "fleet.state"),
              .run_dir = path("run_dir", default_run_dir(*id))};
  // Agents delete what is in their run folder, and that must never include the incarnation record.
  if (fleet.run_dir / "" == fleet.state_dir / "") {
    top.refuse_key(top.has("run_dir") ? "run_dir" : "state_dir",
                   "run_dir and state_dir must be different folders");
  }
  if (top.has("settings")) fleet.settings = read_settings({top.at("settings"), "settings"});
  if (top.has("access")) fleet.access = read_access({top.at("access"), "access"});
  fleet.machines = read_machines(top);
  fleet.workers = read_workers(top, fleet.machines);
  return fleet;
}

}  // namespace

Result<Fleet> parse_fleet(std::string_view text, const std::filesystem::path& file) {
  if (const Result<> small = check_toml_limits(text, file); !small) return fail(small.error());
  try {
    const toml::table document = toml::parse(text);
    return read_fleet({document, ""}, folder_of(file));
  } catch (const toml::parse_error& error) {
    return fail(mistake_at(file, error.source().begin.line, printable(error.description())));
  } catch (const Mistake& mistake) {
    return fail(mistake_at(file, mistake.line, mistake.cause));
  }
}

Result<Fleet> load_fleet(const std::filesystem::path& file) {
  const auto text = read_config(file, Readers::anyone);
  if (!text) return fail(text.error());
  auto fleet = parse_fleet(*text, file);
  // The parse tree of a large fleet is megabytes of small blocks, which glibc would keep resident.
  constexpr std::size_t kLargeFileBytes = 32 << 10;
  if (text->size() > kLargeFileBytes) malloc_trim(0);
  return fleet;
}

}  // namespace hearsay
