// The fleet as an agent on this host sees it, in names instead of ids.
#pragma once

#include <hearsay/observer.hpp>
#include <map>

#include "cli/failure.hpp"
#include "fleet/loaded_fleet.hpp"

namespace hearsay::cli {

// Both throw unless the entry exists and is not retired.
const WorkerEntry& active_worker(const Fleet& fleet, std::string_view name);
const MachineEntry& active_machine(const Fleet& fleet, std::string_view name);

class Names {
 public:
  explicit Names(std::filesystem::path file);

  [[nodiscard]] const std::filesystem::path& file() const { return file_; }
  [[nodiscard]] const LoadedFleet& loaded() const { return loaded_; }
  [[nodiscard]] const Fleet& fleet() const { return loaded_.fleet; }
  [[nodiscard]] WorkerId id_of(std::string_view worker) const;
  [[nodiscard]] std::vector<WorkerId> ids_of(const std::vector<std::string>& workers) const;

  // An id that this copy of the fleet file lacks reads as "#id".
  [[nodiscard]] std::string worker(WorkerId id) const;
  [[nodiscard]] std::string machine(MachineId id) const;
  [[nodiscard]] std::vector<std::string> machines(std::span<const MachineId> ids) const;
  [[nodiscard]] std::optional<MachineId> home_id(WorkerId id) const;
  [[nodiscard]] std::string home_of(WorkerId id) const;
  // From now on, a worker's home is where that agent has it now, whatever this file says.
  void take_homes(Queries& agent);

  // Reads the file again if it has changed. Like an agent, keeps the old fleet unless the new one
  // may replace it.
  bool reload();
  // For commands that run long: reads the file again if `id` is new.
  void learn(WorkerId id);

 private:
  std::filesystem::path file_;
  LoadedFleet loaded_;
  std::map<WorkerId, MachineId> homes_;
  os::FileVersion last_read_ = loaded_.version;
  Deadline retry_at_ = kNever;  // A failure may pass, as a lack of descriptors does.
};

// Does not wait for an agent to start. An empty `machine` takes the first on this host.
std::unique_ptr<Observer> observe(const Names& names, const std::string& machine);

// Nothing unless that machine's agent is running on this host.
std::optional<Status> local_status(const Names& names, const MachineEntry& machine);

// "event 7 of incarnation 12", or "nothing".
std::string describe(const Stamp& stamp);

// For a view that is not reliable.
void warn_of(const Coverage& coverage);

// The exit code of a yes-or-no question. Warns on standard error if the view is not reliable.
Exit verdict(bool yes, const Coverage& coverage);
// The same for an answer that can have doubts of its own. `observer` is from `observe`.
Exit verdict(bool yes, const Coverage& coverage, const Names& names, Observer& observer);

}  // namespace hearsay::cli
