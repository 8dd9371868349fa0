// Files of the run folder that a standby has mapped, so that it need not fault their pages in while
// the machine waits. See journal/standby.md.
#pragma once

#include <map>

#include "ipc/view.hpp"
#include "os/folders.hpp"
#include "os/mapping.hpp"

namespace hearsay::agent {

class WarmFiles {
 public:
  WarmFiles() = default;
  // Leaves out whatever cannot be mapped.
  explicit WarmFiles(const os::RunFolder& folder);

  // Null until an agent has made the view. Only its first words need have this version's layout.
  [[nodiscard]] ViewHeader* header() const;
  // Their mappings would keep their memory.
  void drop_removed();
  std::optional<os::Mapping> take(const std::filesystem::path& file, std::size_t reserve);

 private:
  void add(const std::filesystem::path& file, std::size_t reserve);

  std::filesystem::path view_;
  std::map<std::filesystem::path, os::Mapping> files_;
};

}  // namespace hearsay::agent
