// The fleet file as plain data.
#pragma once

#include <filesystem>
#include <hearsay/types.hpp>
#include <optional>
#include <vector>

#include "base/moves.hpp"
#include "base/worker_ids.hpp"
#include "fleet/group_name.hpp"

namespace hearsay {

// Ids index arrays, so they are kept small. Workers' ids fill whole blocks of a row, and leave the
// highest values of 16 bits to mean "none".
inline constexpr std::size_t kMaxWorkers = 65024;
inline constexpr std::size_t kMaxMachines = 8192;
inline constexpr std::size_t kDefaultWitnesses = 5;
inline constexpr std::int64_t kFleetFormat = 1;

struct Settings {
  // Unset: chosen from the fleet's size.
  std::optional<Duration> event_resolution;
  Duration delivery_timeout = std::chrono::seconds(5);
  std::optional<Duration> queue_grace;  // Unset: `delivery_timeout`.
  Duration silence_threshold = std::chrono::seconds(1);
  std::uint64_t max_message_bytes = 1 << 20;
  std::uint64_t max_state_bytes = 64 << 10;
  std::uint64_t worker_memory = 32 << 20;
  std::uint64_t agent_memory = 256 << 20;
  std::uint64_t spill_quota = std::uint64_t{8} << 30;  // For each queue.
  std::optional<unsigned> agent_cpu;                   // In percent of one core.
  Duration remove_after = std::chrono::minutes(10);
  std::optional<Duration> state_retention;           // Unset: for ever.
  std::optional<bool> joinable;                      // Unset: as `Fleet::is_joinable` says.
  std::uint64_t log_quota = std::uint64_t{2} << 30;  // For each worker.

  friend bool operator==(const Settings&, const Settings&) = default;
};

// Who may use the run folders, by name or number. If all are empty, only the agent's own user may.
struct Access {
  std::string agent_user;  // Set whenever a group is.
  std::string worker_group;
  std::string observer_group;

  friend bool operator==(const Access&, const Access&) = default;
};

struct MachineEntry {
  MachineId id = 0;
  std::uint32_t lineage = 0;  // Tells one that joined from its namesakes, as namesakes.hpp says.
  std::string name;
  std::string address;  // host:port or [v6]:port, as other machines dial it.
  std::string listen;   // The same form. Filled in from `address` if the file gives none.
  std::string metrics;  // Where to serve metrics and readiness; empty for nowhere.
  std::string zone;
  bool witness = false;  // If the file marks none, loading chooses them.
  bool retired = false;
  bool written_off = false;  // It is retired, and nobody is to wait for what its disk had.
  bool loses_state = false;  // Only in a file: it is written off even if it has a last copy.
  bool short_lived = false;  // It may go with no warning, and together with others.
  std::uint32_t edits = 0;   // Of two copies of the file, the one with more has the later fields.
  bool joined = false;   // By itself. It may then be removed if it stays away, and its id reused.
  bool removed = false;  // It is retired, has nothing to hand on, and is refused.
  std::uint16_t reuses = 0;  // How many machines had its id before.
  // Only in a fleet in force that follows the record. There `witness` is the seat, and this the
  // mark.
  bool marked = false;

  void take_addresses_of(const MachineEntry& other) {
    address = other.address;
    listen = other.listen;
    metrics = other.metrics;
  }

  friend bool operator==(const MachineEntry&, const MachineEntry&) = default;
};

struct WorkerEntry {
  WorkerId id = 0;
  std::uint16_t reuses = 0;  // These two are as for a machine.
  bool joined = false;
  bool is_old = false;  // Only in a file: its line states that it ran under version 0.4.
  std::string name;
  MachineId machine = 0;
  std::uint32_t lineage = 0;  // As for a machine.
  Moves moves = 0;            // Rises whenever `machine` changes.
  bool retired = false;
  bool optional = false;    // It is not silent before it starts, or after it closes.
  bool takes_over = false;  // Only in a file: its last move need not wait for its old machine.
  bool is_new = false;      // It was added after version 0.4, whatever its id. This never changes.
  std::uint32_t edits = 0;  // Of `optional` and `group`, as for a machine.
  GroupName group = {};
  Incarnation drainer = 0;  // Never in a file: the incarnation that has left the group, or 0.

  [[nodiscard]] WorkerId public_id() const { return hearsay::public_id(id, reuses); }
  // Whether the copies that version 0.4 kept under its id are its own.
  [[nodiscard]] bool may_be_upgraded() const { return !joined && !is_new; }

  friend bool operator==(const WorkerEntry&, const WorkerEntry&) = default;
};

// Whether the worker can stay in the fleet, until it opens elsewhere, once that machine is retired.
inline bool may_outlast(const WorkerEntry& worker, const MachineEntry& home) {
  return worker.joined || home.joined;
}

// A fleet file's paths as it spells them. The file is copied to other folders, where a relative
// path means another place and an absolute one does not, so neither may turn into the other.
struct WrittenPaths {
  std::string key_file;
  std::string state_dir;
  std::string run_dir;

  friend bool operator==(const WrittenPaths&, const WrittenPaths&) = default;
};

struct Fleet {
  std::uint64_t id = 0;  // Random; tells fleets apart.
  // All absolute. Each machine uses a subfolder of the two folders.
  std::filesystem::path key_file;
  std::filesystem::path state_dir;  // On disk: incarnations, published state and spilled queues.
  std::filesystem::path run_dir;    // In memory: what the agent shares with its workers.
  Settings settings;
  std::vector<MachineEntry> machines;  // In order of id.
  std::vector<WorkerEntry> workers;    // In order of id.
  Access access = {};
  WrittenPaths written = {};    // With the default for each that the file leaves out.
  bool may_be_upgraded = true;  // From a release that had no fleet record.
  // Only in a fleet in force: as in `FleetRecord`.
  std::size_t planned_machines = 0;

  // Null if there is none. Retired entries are found too.
  [[nodiscard]] const MachineEntry* machine(MachineId machine_id) const;
  [[nodiscard]] const MachineEntry* machine(std::string_view name) const;
  [[nodiscard]] const WorkerEntry* worker(WorkerId worker_id) const;
  [[nodiscard]] const WorkerEntry* worker(std::string_view name) const;

  // These paths and settings, with the machines and workers of `other`.
  [[nodiscard]] Fleet with_entries_of(Fleet other) const;

  // How many are not retired.
  [[nodiscard]] std::size_t machines_in_service() const;
  // Of a file: whether machines that it lacks may join. If not, it shows how large the fleet can
  // be.
  [[nodiscard]] bool is_joinable() const;

  [[nodiscard]] std::filesystem::path state_dir_of(const MachineEntry& entry) const;
  [[nodiscard]] std::filesystem::path run_dir_of(const MachineEntry& entry) const;

  friend bool operator==(const Fleet&, const Fleet&) = default;
};

// Fails with `bad_config`, naming the file, line and cause.
Result<Fleet> load_fleet(const std::filesystem::path& file);
Result<Fleet> load_fleet_and_text(const std::filesystem::path& file, std::string& text);

// The same for text that stands in for the contents of `file`.
Result<Fleet> parse_fleet(std::string_view text, const std::filesystem::path& file);

// What comes of an entry in force once a file has proposed its own. Each field is the one with the
// higher count, or the file's if the counts are equal. The exception is a worker's machine.
MachineEntry later_of(const MachineEntry& in_force, const MachineEntry& listed);
WorkerEntry later_of(const WorkerEntry& in_force, const WorkerEntry& listed);

// Whether the line retires the worker on a machine that it has left. That may be meant only for the
// workers of that machine, and a retirement deletes saved state.
bool retires_at_old_home(const WorkerEntry& in_force, const WorkerEntry& listed);

// For a person, of an added worker that may be the one which saved state under that id in version
// 0.4.
std::string why_new_worker_is_unsure(const WorkerEntry& added, WorkerId old_id);

// Whether a running agent can take the id, paths and settings of `next`. Fails with `bad_config`.
Result<> check_same_setup(const Fleet& current, const Fleet& next);
// Whether each id that both have keeps its name, unless it was reused. Likewise.
enum class Age : std::uint8_t { later, any };
Result<> check_same_names(const Fleet& current, const Fleet& next, Age age = Age::later);
// Whether `next` also has all that `current` has come to. Fails with `bad_config`.
Result<> check_successor(const Fleet& current, const Fleet& next);

// The same wherever the two files are installed, and for a file that is meant to follow `current`
// directly. An agent cannot ask for as much, since it may have skipped a file.
Result<> check_next_step(const Fleet& current, const Fleet& next);

// Marks `kDefaultWitnesses` machines, taking the zones in turn and the lowest ids first, and
// short-lived ones last.
void choose_witnesses(std::vector<MachineEntry>& machines);

// Names become folder names and metric labels, so they keep to characters that need no escaping.
// Fails with `bad_config`.
Result<> check_name(std::string_view name);

// Sixteen hexadecimal digits.
std::string format_fleet_id(std::uint64_t id);
std::filesystem::path default_run_dir(std::uint64_t fleet_id);
// What an agent calls its copy of the fleet file, in its state folder.
std::string kept_copy_name(const std::filesystem::path& file);
// Of a machine that joins, and so where a process looks that is given no fleet.
inline constexpr const char* kJoinersRunDir = "/dev/shm/hearsay";
std::filesystem::path run_dir_without_file();
// The absolute folder that the file's relative paths start from. Links are not followed.
std::filesystem::path folder_of(const std::filesystem::path& file);
// `path` as seen from `folder`, in the one spelling that lets two of them be compared.
std::filesystem::path resolve_path(const std::filesystem::path& folder,
                                   const std::filesystem::path& path);

}  // namespace hearsay
