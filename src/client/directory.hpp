// The names in the fleet file, which shared memory does not hold.
#pragma once

#include <hearsay/answers.hpp>
#include <mutex>

#include "client/view_reader.hpp"
#include "fleet/loaded_fleet.hpp"

namespace hearsay {

// Keeps about 25 bytes and the name for each worker. Safe to call from any thread.
class Directory {
 public:
  Directory(const LoadedFleet& loaded, const os::RunFolder& folder);

  // Reads the agent's listing if it has taken up a new fleet file, as its `fleet_digest` shows.
  void follow(std::uint64_t digest);
  // The workers known here that the agent's fleet file lacks, in order of id.
  std::vector<WorkerId> left_out(const View& view);

  // In order of id. One that has started after a move that the file lacks is where it started.
  [[nodiscard]] std::vector<Member> members(const ViewReader& reader, WorkerId first,
                                            std::size_t most) const;
  [[nodiscard]] Result<WorkerId> find(std::string_view name) const;
  static tl::unexpected<Error> lacks(const std::filesystem::path& file, std::string_view worker);
  // Whether the worker has been moved since that incarnation started. `digest` is for `follow`.
  bool has_moved_since(WorkerId id, Incarnation incarnation, std::uint64_t digest);
  // Empty if there is none.
  [[nodiscard]] std::string worker_name(WorkerId id) const;
  [[nodiscard]] std::string machine_name(MachineId id) const;

 private:
  struct Entry {
    std::uint32_t name_at;
    std::uint16_t name_length;
    std::uint16_t id;
    MachineId machine;
    std::uint16_t moves;
  };

  void fill(std::string listing);
  [[nodiscard]] std::vector<WorkerId> not_in(const View& view) const;
  [[nodiscard]] std::string_view name_of(const Entry& entry) const;
  [[nodiscard]] std::string name_in(const std::vector<Entry>& entries, std::uint16_t id) const;

  const std::filesystem::path file_;
  const std::filesystem::path listing_file_;
  mutable std::mutex mutex_;
  std::optional<std::uint64_t> digest_;
  std::string listing_;
  std::vector<Entry> workers_;  // These two are in order of id.
  std::vector<Entry> machines_;
  std::vector<std::uint16_t> by_name_;  // Indexes of `workers_`.
};

}  // namespace hearsay
