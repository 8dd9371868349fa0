// Refuses text that toml++ would need unbounded stack or memory for, before it is parsed.
#pragma once

#include <filesystem>
#include <hearsay/types.hpp>

namespace hearsay {

// The parser recurses once for each part of a dotted key, and keeps a few hundred bytes for each
// value. Both are limited to well above what any fleet file has. Fails with `bad_config`.
Result<> check_toml_limits(std::string_view text, const std::filesystem::path& file);

}  // namespace hearsay
