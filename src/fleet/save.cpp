#include "fleet/save.hpp"

#include <map>
#include <sstream>

#include "base/error.hpp"
#include "fleet/files.hpp"
#include "fleet/settings.hpp"
#include "fleet/toml.hpp"

namespace hearsay {
namespace {

std::string toml_string(const std::string& text) {
  std::ostringstream out;
  out << toml::toml_formatter(toml::value(text), toml::format_flags::allow_unicode_strings);
  return std::move(out).str();
}

std::string toml_key(const std::string& name) {
  return check_name(name) && name.find('.') == std::string::npos ? name : toml_string(name);
}

std::string toml_path(const std::filesystem::path& path, const std::string& written,
                      const std::filesystem::path& folder) {
  const bool still_leads_there = !written.empty() && resolve_path(folder, written) == path;
  return toml_string(still_leads_there ? written : path.string());
}

std::string format_origin(const auto& entry) {
  return (entry.joined ? ", joined = true" : "") +
         (entry.lineage != 0 ? ", lineage = " + std::to_string(entry.lineage) : "") +
         (entry.reuses != 0 ? ", reuses = " + std::to_string(entry.reuses) : "");
}

std::string format_entry(const Fleet& /*fleet*/, const MachineEntry& machine) {
  std::string line = toml_key(machine.name) + " = { id = " + std::to_string(machine.id) +
                     ", address = " + toml_string(machine.address);
  if (!machine.listen.empty() && machine.listen != machine.address) {
    line += ", listen = " + toml_string(machine.listen);
  }
  if (!machine.metrics.empty()) line += ", metrics = " + toml_string(machine.metrics);
  if (!machine.zone.empty()) line += ", zone = " + toml_string(machine.zone);
  if (machine.witness) line += ", witness = true";
  if (machine.retired) line += ", retired = true";
  if (machine.short_lived) line += ", short_lived = true";
  if (machine.written_off) line += ", written_off = true";
  if (machine.loses_state) line += ", loses_state = true";
  if (machine.removed) line += ", removed = true";
  if (machine.edits != 0) line += ", edits = " + std::to_string(machine.edits);
  return line + format_origin(machine) + " }";
}

std::string format_entry(const Fleet& fleet, const WorkerEntry& worker) {
  const MachineEntry* home = fleet.machine(worker.machine);
  std::string line = toml_key(worker.name) + " = { id = " + std::to_string(worker.id) +
                     ", machine = " + toml_string(home != nullptr ? home->name : "");
  if (worker.moves != 0) line += ", moves = " + std::to_string(worker.moves);
  if (worker.takes_over) line += ", take_over = " + std::to_string(worker.moves);
  if (worker.optional) line += ", optional = true";
  if (!worker.group.empty()) line += ", group = " + toml_string(std::string(worker.group.text()));
  if (worker.edits != 0) line += ", edits = " + std::to_string(worker.edits);
  if (worker.is_new) line += ", upgraded = false";
  if (worker.is_old) line += ", upgraded = true";
  if (worker.retired) line += ", retired = true";
  return line + format_origin(worker) + " }";
}

std::string format_settings(const Settings& settings) {
  std::string text;
  for (const SettingField& field : setting_fields()) {
    const std::string value = field.get(settings);
    if (value.empty()) continue;
    if (value == field.get(Settings{})) text += "# ";
    const bool is_flag = value == "true" || value == "false";
    text += std::string(field.name) + " = " + (is_flag ? value : toml_string(value)) + '\n';
  }
  return text;
}

std::string format_access(const Access& access) {
  std::string text;
  for (const auto& [key, name] : {std::pair{"agent_user", access.agent_user},
                                  {"worker_group", access.worker_group},
                                  {"observer_group", access.observer_group}}) {
    if (!name.empty()) text += std::string(key) + " = " + toml_string(name) + '\n';
  }
  return text.empty() ? "" : "\n[access]\n" + text;
}

// No TOML has this byte.
constexpr char kDeletedLine = '\1';

// Rewrites, deletes and adds the lines of one section. `lines[n - 1]` is line n, without its line
// feed.
template <class Entry>
void patch_section(std::vector<std::string>& lines, const toml::table& section,
                   const std::vector<Entry>& before, const std::vector<Entry>& after,
                   const Fleet& next) {
  std::size_t last_line = section.source().begin.line;
  for (const auto& [name, node] : section) {
    last_line = std::max<std::size_t>(last_line, node.source().begin.line);
  }
  std::map<std::string_view, const Entry*> known;
  for (const Entry& entry : before) known[entry.name] = &entry;

  const std::string_view carriage_return = lines.front().ends_with('\r') ? "\r" : "";
  std::string added;
  for (const Entry& entry : after) {
    const Entry* old = std::exchange(known[entry.name], nullptr);
    if (old == nullptr) {
      added.append("\n").append(format_entry(next, entry)).append(carriage_return);
    } else if (*old != entry) {
      // No value of an entry may hold a brace, so the first one closes it.
      std::string& line = lines.at(section.get(entry.name)->source().begin.line - 1);
      const std::size_t start = line.find_first_not_of(" \t");
      line.replace(start, line.find('}') + 1 - start, format_entry(next, entry));
    }
  }
  for (const auto& [name, gone] : known) {
    if (gone != nullptr) lines.at(section.get(name)->source().begin.line - 1) = kDeletedLine;
  }
  lines.at(last_line - 1) += added;
}

}  // namespace

std::string format_fleet(const Fleet& fleet, const std::filesystem::path& file) {
  const std::filesystem::path folder = folder_of(file);
  std::string text =
      "# A Hearsay fleet. Every machine needs a copy of this file and of the key file.\n"
      "# Ids are never reused: retire an entry instead of deleting it. See `hearsay fleet "
      "--help`.\n";
  text += "format = " + std::to_string(kFleetFormat) + '\n';
  text += "id = " + toml_string(format_fleet_id(fleet.id)) + '\n';
  if (!fleet.may_be_upgraded) text += "upgraded = false\n";
  text += "key_file = " + toml_path(fleet.key_file, fleet.written.key_file, folder) + '\n';
  text += "state_dir = " + toml_path(fleet.state_dir, fleet.written.state_dir, folder) + '\n';
  text += "run_dir = " + toml_path(fleet.run_dir, fleet.written.run_dir, folder) + '\n';
  text += "\n[settings]\n" + format_settings(fleet.settings) + format_access(fleet.access);
  text += "\n[machines]\n";
  for (const MachineEntry& machine : fleet.machines) text += format_entry(fleet, machine) + '\n';
  text += "\n[workers]\n";
  for (const WorkerEntry& worker : fleet.workers) text += format_entry(fleet, worker) + '\n';
  return text;
}

Result<> save_fleet(const Fleet& fleet, const std::filesystem::path& file, Outlasts outlasts) {
  const std::string text = format_fleet(fleet, file);
  if (const auto loaded = parse_fleet(text, file); !loaded) return fail(loaded.error());
  return write_config(file, text, Readers::anyone, outlasts);
}

std::optional<std::string> patch_fleet(std::string_view text, const Fleet& next,
                                       const std::filesystem::path& file) {
  const auto current = parse_fleet(text, file);
  if (!current) return std::nullopt;
  const toml::table document = toml::parse(text);

  // A file that marks no witness leaves them to a choice that more machines would change.
  std::vector<MachineEntry> marked = current->machines;
  for (MachineEntry& machine : marked) {
    if (current->machines != next.machines)
      machine.witness = document["machines"][machine.name]["witness"].value_or(false);
  }

  std::vector<std::string> lines;
  std::istringstream in{std::string(text)};
  for (std::string line; std::getline(in, line);) lines.push_back(line);
  patch_section(lines, *document["machines"].as_table(), marked, next.machines, next);
  if (const toml::table* workers = document["workers"].as_table()) {
    patch_section(lines, *workers, current->workers, next.workers, next);
  } else if (!next.workers.empty()) {
    lines.emplace_back("\n[workers]");
    for (const WorkerEntry& worker : next.workers) lines.push_back(format_entry(next, worker));
  }

  if (!current->settings.joinable && next.settings.joinable == true) {
    const toml::table* settings = document["settings"].as_table();
    std::string& header = settings != nullptr ? lines.at(settings->source().begin.line - 1)
                                              : lines.emplace_back("\n[settings]");
    const std::string_view carriage_return = header.ends_with('\r') ? "\r" : "";
    header
        .append(
            "\njoinable = true  # With false, one or two machines boot without `fleet recover`.")
        .append(carriage_return);
  }

  std::string patched;
  for (const std::string& line : lines) {
    // Lines that were added follow it.
    patched += (line + '\n').substr(line.starts_with(kDeletedLine) ? 2 : 0);
  }
  // TOML has other layouts, for which these edits give nonsense.
  if (parse_fleet(patched, file) != next) return std::nullopt;
  return patched;
}

}  // namespace hearsay
