// The fleet as an agent on this host sees it, in names instead of ids.
#pragma once

#include <deque>
#include <hearsay/observer.hpp>
#include <map>

#include "cli/failure.hpp"
#include "client/finder.hpp"

namespace hearsay::cli {

// Both throw unless the entry exists and is not retired.
const WorkerEntry& active_worker(const Fleet& fleet, std::string_view name);
const MachineEntry& active_machine(const Fleet& fleet, std::string_view name);

// The fleet that one agent has in force.
class Names {
 public:
  // Does not wait for an agent to start. An empty `machine` takes the first on this host.
  Names(const std::filesystem::path& fleet, const std::string& machine);
  Names(Finder finder, LocalAgent agent);

  [[nodiscard]] const Finder& finder() const { return finder_; }
  [[nodiscard]] const LocalAgent& agent() const { return agent_; }
  // Without paths. Of the settings, it has only the threshold of silence and the two size limits.
  // Its workers have their public ids.
  [[nodiscard]] const Fleet& fleet() const { return fleet_; }
  [[nodiscard]] WorkerId id_of(std::string_view worker) const;
  [[nodiscard]] std::vector<WorkerId> ids_of(const std::vector<std::string>& workers) const;

  // An id that the agent lacks reads as "#id", unless a worker had it before a recent `reload`.
  [[nodiscard]] std::string worker(WorkerId id) const;
  [[nodiscard]] std::string machine(MachineId id) const;
  [[nodiscard]] std::vector<std::string> machines(std::span<const MachineId> ids) const;
  [[nodiscard]] std::optional<MachineId> home_id(WorkerId id) const;
  [[nodiscard]] std::string home_of(WorkerId id) const;
  // Whether the worker has been moved since the incarnation that the entry is about.
  [[nodiscard]] bool has_moved_since(const Presence& presence) const;
  // Its home, marked if that is not where that incarnation ran.
  [[nodiscard]] std::string home_of(const Presence& presence) const;
  // From now on, a worker's home is where it was last heard to start, if that is news.
  void take_homes(Queries& agent);

  // Follows the agent, and says whether its names have changed.
  bool reload();
  // For commands that run long: does so if `id` is new.
  void learn(WorkerId id);

 private:
  [[nodiscard]] Fleet read_fleet() const;

  Finder finder_;
  LocalAgent agent_;
  Fleet fleet_ = read_fleet();
  std::map<WorkerId, MachineId> homes_;
  // Of the workers whose columns have been reused, and those ids in that order.
  std::map<WorkerId, std::string> bygone_;
  std::deque<WorkerId> bygone_order_;
};

std::unique_ptr<Observer> observe(const Names& names);

// Nothing unless that machine's agent is running on this host.
std::optional<Status> local_status(const Finder& finder, const MachineEntry& machine);

// "event 7 of incarnation 12", or "nothing".
std::string describe(const Stamp& stamp);

// "600 of 1,000 machines are unheard".
std::string describe_unheard(std::size_t unheard, std::size_t machines);

// For a view that is not reliable.
void warn_of(const Coverage& coverage);

// The exit code of a yes-or-no question. Warns on standard error if the view is not reliable.
Exit verdict(bool yes, const Coverage& coverage);
// The same for an answer that can have doubts of its own. `observer` is from `observe`.
Exit verdict(bool yes, const Coverage& coverage, const Names& names, Observer& observer);

}  // namespace hearsay::cli
