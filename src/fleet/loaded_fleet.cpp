#include "fleet/loaded_fleet.hpp"

#include <fmt/core.h>

#include "base/error.hpp"
#include "fleet/text.hpp"

namespace hearsay {

Result<LoadedFleet> LoadedFleet::load(const std::filesystem::path& file) {
  // Taken first, so that a change during the read shows up as a change later.
  const auto version = os::FileVersion::of(file);
  std::string text;
  return load_fleet_and_text(file, text).map([&](Fleet&& fleet) {
    return LoadedFleet{folder_of(file) / file.filename(), version, std::move(fleet),
                       std::move(text)};
  });
}

Result<const MachineEntry*> LoadedFleet::machine(std::string_view name) const {
  const MachineEntry* entry = fleet.machine(name);
  if (entry != nullptr) return entry;
  return fail(Errc::invalid_argument,
              fmt::format("{} has no machine named {}", file.native(), quote(name)));
}

}  // namespace hearsay
