// Opens the run folder to the groups that the fleet file names.
//
// Access control lists give the two groups different rights to one file, and need no change of
// owner, so the agent need belong to neither. Nobody else may make or remove a file in the folder.
#pragma once

#include <sys/types.h>

#include <optional>

#include "fleet/fleet.hpp"
#include "os/folders.hpp"

namespace hearsay::agent {

class Sharing {
 public:
  // Shares with nobody.
  Sharing() = default;
  // Fails with `bad_config` if a name is unknown, or if this process is not the `agent_user`.
  static Result<Sharing> of(const Access& access);

  // Sets who may use the folder and each file in it. Both fail with `io`.
  [[nodiscard]] Result<> apply(const os::RunFolder& folder) const;
  [[nodiscard]] Result<> apply(const os::RunFolder& folder,
                               const std::filesystem::path& file) const;

 private:
  // Each of the three is a string such as "rw-".
  struct Rights {
    std::string_view owner;
    std::string_view workers;
    std::string_view observers;
  };

  [[nodiscard]] Result<> allow(const std::filesystem::path& path, const Rights& rights) const;

  std::optional<gid_t> workers_;
  std::optional<gid_t> observers_;
};

}  // namespace hearsay::agent
