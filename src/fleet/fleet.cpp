#include "fleet/fleet.hpp"

#include <algorithm>
#include <map>

#include "base/error.hpp"
#include "fleet/text.hpp"

namespace hearsay {
namespace {

constexpr std::size_t kMaxNameLength = 63;

template <class Entry>
const Entry* find_by_id(const std::vector<Entry>& entries, decltype(Entry::id) id) {
  // Ids seldom have gaps, and a search among thousands misses the cache at most of its steps.
  if (id < entries.size() && entries[id].id == id) return &entries[id];
  const auto found = std::ranges::lower_bound(entries, id, {}, &Entry::id);
  return found != entries.end() && found->id == id ? &*found : nullptr;
}

template <class Entry>
const Entry* find_by_name(const std::vector<Entry>& entries, std::string_view name) {
  const auto found = std::ranges::find(entries, name, &Entry::name);
  return found != entries.end() ? &*found : nullptr;
}

}  // namespace

const MachineEntry* Fleet::machine(MachineId machine_id) const {
  return find_by_id(machines, machine_id);
}

const MachineEntry* Fleet::machine(std::string_view name) const {
  return find_by_name(machines, name);
}

const WorkerEntry* Fleet::worker(WorkerId worker_id) const {
  return find_by_id(workers, worker_id);
}

const WorkerEntry* Fleet::worker(std::string_view name) const {
  return find_by_name(workers, name);
}

Fleet Fleet::with_entries_of(Fleet other) const {
  return {id,
          key_file,
          state_dir,
          run_dir,
          settings,
          std::move(other.machines),
          std::move(other.workers),
          access,
          written,
          may_be_upgraded,
          other.planned_machines};
}

bool Fleet::is_joinable() const {
  const auto has_joined = [](const MachineEntry& one) { return one.joined && !one.retired; };
  return settings.joinable.value_or(machines_in_service() >= 3 ||
                                    std::ranges::any_of(machines, has_joined));
}

std::size_t Fleet::machines_in_service() const {
  return static_cast<std::size_t>(std::ranges::count(machines, false, &MachineEntry::retired));
}

std::filesystem::path Fleet::state_dir_of(const MachineEntry& entry) const {
  return state_dir / entry.name;
}

std::filesystem::path Fleet::run_dir_of(const MachineEntry& entry) const {
  return run_dir / entry.name;
}

void choose_witnesses(std::vector<MachineEntry>& machines) {
  std::map<std::pair<bool, std::string_view>, std::size_t> seen_in_zone;
  std::vector<std::pair<std::size_t, MachineEntry*>> by_turn;
  for (MachineEntry& machine : machines) {
    machine.witness = false;
    if (machine.retired) continue;
    const std::size_t turn = seen_in_zone[{machine.short_lived, machine.zone}]++;
    by_turn.emplace_back(turn + (machine.short_lived ? machines.size() : 0), &machine);
  }
  std::ranges::sort(by_turn);
  by_turn.resize(std::min(by_turn.size(), kDefaultWitnesses));
  for (const auto& [turn, machine] : by_turn) machine->witness = true;
}

Result<> check_name(std::string_view name) {
  const auto allowed = [](char c) {
    return is_alphanumeric(c) || c == '-' || c == '_' || c == '.';
  };
  if (!name.empty() && name.size() <= kMaxNameLength && is_alphanumeric(name.front()) &&
      std::ranges::all_of(name, allowed)) {
    return {};
  }
  return fail(Errc::bad_config, quote(name) + " is not a valid name: use up to " +
                                    std::to_string(kMaxNameLength) +
                                    " letters, digits, '-', '_' and '.', starting with a letter "
                                    "or digit");
}

std::string format_fleet_id(std::uint64_t id) {
  const std::uint64_t high_byte_first = __builtin_bswap64(id);
  return to_hex(std::as_bytes(std::span(&high_byte_first, 1)));
}

std::filesystem::path default_run_dir(std::uint64_t fleet_id) {
  return "/dev/shm/hearsay-" + format_fleet_id(fleet_id);
}

std::string kept_copy_name(const std::filesystem::path& file) {
  return file.filename().native() + ".last";
}

std::filesystem::path run_dir_without_file() {
  constexpr const char* kPackaged = "/run/hearsay";
  std::error_code ignored;
  return std::filesystem::path(std::filesystem::exists(kPackaged, ignored) ? kPackaged
                                                                           : kJoinersRunDir) /
         "";
}

std::filesystem::path folder_of(const std::filesystem::path& file) {
  std::error_code ignored;  // Without a working folder, opening the file fails and says so.
  return std::filesystem::absolute(file, ignored).lexically_normal().parent_path();
}

std::filesystem::path resolve_path(const std::filesystem::path& folder,
                                   const std::filesystem::path& path) {
  const std::filesystem::path whole = (folder / path).lexically_normal();
  return whole.has_filename() ? whole : whole.parent_path();
}

}  // namespace hearsay
