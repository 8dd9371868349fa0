// Writing the fleet file.
#pragma once

#include "fleet/files.hpp"
#include "fleet/fleet.hpp"

namespace hearsay {

// The text of `file` that describes `fleet`. Each path is spelt as in `fleet.written`, or in
// full if that leads elsewhere from this file.
std::string format_fleet(const Fleet& fleet, const std::filesystem::path& file);

// Writes the whole file atomically, unless loading it would fail. Fails with `bad_config` or `io`.
Result<> save_fleet(const Fleet& fleet, const std::filesystem::path& file,
                    Outlasts outlasts = Outlasts::power_loss);

// `text`, the contents of `file`, with only the entries changed that differ in `next`, so that
// comments and order survive. Nothing if more than entries differ, or if the text does not keep
// each on a line of its own.
std::optional<std::string> patch_fleet(std::string_view text, const Fleet& next,
                                       const std::filesystem::path& file);

}  // namespace hearsay
