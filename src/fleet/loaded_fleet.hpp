// A fleet file as it was when it was read.
#pragma once

#include "fleet/fleet.hpp"
#include "os/folders.hpp"

namespace hearsay {

struct LoadedFleet {
  std::filesystem::path file;  // Absolute.
  os::FileVersion version;
  Fleet fleet;
  std::string text;

  static Result<LoadedFleet> load(const std::filesystem::path& file);
  // Fails with `invalid_argument` if the machine is missing or retired.
  [[nodiscard]] Result<const MachineEntry*> machine(std::string_view name) const;
};

}  // namespace hearsay
