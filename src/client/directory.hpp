// A handle's names, which follow those of its agent.
#pragma once

#include <hearsay/answers.hpp>
#include <mutex>

#include "client/groups.hpp"
#include "client/mapped_names.hpp"
#include "client/view_reader.hpp"

namespace hearsay {

// Safe to call from any thread.
class Directory {
 public:
  explicit Directory(const LocalAgent& agent) : site_(agent.view.site()), names_(agent.names) {}

  // Moves on to the names that the view's `fleet_digest` stands for. If they cannot be had just
  // now, the earlier ones stay.
  void follow(std::uint64_t digest);

  // In order of id. One that has started after a move that the agent lacks is where it started.
  [[nodiscard]] std::vector<Member> members(const ViewReader& reader, WorkerId first,
                                            std::size_t most,
                                            std::optional<std::string_view> group = {}) const;
  [[nodiscard]] Result<Owners> owners(std::string_view group, Bytes key, std::size_t count) const;
  [[nodiscard]] Result<WorkerId> find(std::string_view name) const;
  // Whether the worker has been moved since that incarnation started. `digest` is for `follow`.
  bool has_moved_since(WorkerId id, Incarnation incarnation, std::uint64_t digest);
  // Empty if there is none, or it is retired.
  [[nodiscard]] std::string worker_name(WorkerId id) const;
  [[nodiscard]] std::string machine_name(MachineId id) const;
  // The reason and the cure, with the machines' names.
  [[nodiscard]] std::string describe(const Impasse& impasse) const;

 private:
  const Site site_;
  mutable std::mutex mutex_;
  MappedNames names_;
  // By those names, each group that has members and has been asked about.
  mutable std::map<std::string, KeyOwners, std::less<>> groups_;
};

}  // namespace hearsay
