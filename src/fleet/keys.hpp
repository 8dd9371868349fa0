// The fleet's shared secret. The key file has one key a line, as 64 hexadecimal digits.
#pragma once

#include <array>
#include <filesystem>
#include <hearsay/types.hpp>
#include <vector>

#include "fleet/files.hpp"

namespace hearsay {

using Key = std::array<std::uint8_t, 32>;

inline constexpr std::size_t kMaxKeys = 8;

// At least one key: the first is used to dial, and all are accepted. Fails with `bad_config`,
// also if the file is not private, as `read_config` has it. Errors never quote the file's contents.
Result<std::vector<Key>> load_keys(const std::filesystem::path& file);

// `comment` is a first line that starts with #.
std::string format_keys(std::span<const Key> keys, std::string_view comment);
// Atomically, and private to the owner. Fails with `io`.
Result<> save_keys(const std::filesystem::path& file, std::span<const Key> keys,
                   std::string_view comment = {}, Outlasts outlasts = Outlasts::power_loss);

// From the kernel's generator. Both fail with `io`.
Result<Key> random_key();
Result<std::uint64_t> random_number();

}  // namespace hearsay
