// Whole-file reads and writes for configuration.
#pragma once

#include <filesystem>
#include <functional>
#include <hearsay/types.hpp>

namespace hearsay {

enum class Readers : std::uint8_t { anyone, owner };

// With `Readers::owner`, refuses a file that others have any access to, except that the group of
// a file that root owns may read it. Fails with `bad_config`.
Result<std::string> read_config(const std::filesystem::path& file, Readers readers);
// The same for a fleet file, whose default may be a run folder.
Result<std::string> read_fleet_text(const std::filesystem::path& file);
// The same, a part at a time. `size` is what the whole file is expected to have.
using TakePart = std::function<void(std::string_view part, std::size_t size)>;
Result<> scan_config(const std::filesystem::path& file, Readers readers, const TakePart& take);

// A sync can take seconds on a busy disk, so a file that is void after a boot should have none.
enum class Outlasts : std::uint8_t { power_loss, process };

// Readers see the old contents or the new, also after what the file outlasts. An existing file
// keeps its mode, and its owner if root writes it. A link to it stays a link. Fails with `io`.
Result<> write_config(const std::filesystem::path& file, std::string_view text, Readers readers,
                      Outlasts outlasts = Outlasts::power_loss);

// For a file that other users depend on: it gets the owner, group, mode and access control list of
// `model`, which may be the file itself. If this user cannot give it those, it is written only
// if nobody loses the right to read it.
Result<> write_config_like(const std::filesystem::path& model, const std::filesystem::path& file,
                           std::string_view text, Outlasts outlasts = Outlasts::power_loss);

}  // namespace hearsay
