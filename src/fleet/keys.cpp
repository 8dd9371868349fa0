#include "fleet/keys.hpp"

#include <sys/random.h>

#include <algorithm>

#include "base/error.hpp"
#include "fleet/files.hpp"
#include "fleet/text.hpp"
#include "os/descriptor.hpp"

namespace hearsay {
namespace {

// Once the generator is seeded, getrandom never cuts a request of up to 256 bytes short.
template <class T>
Result<T> draw() {
  static_assert(sizeof(T) <= 256);
  T value{};
  while (getrandom(&value, sizeof value, 0) < 0) {
    if (errno != EINTR) return os::refused("get", "random bytes");
  }
  return value;
}

std::optional<Key> parse_key(std::string_view hex) {
  Key key{};
  if (hex.size() != 2 * key.size()) return std::nullopt;
  for (std::size_t index = 0; index < key.size(); ++index) {
    const auto byte = parse_number<std::uint8_t>(hex.substr(2 * index, 2), 16);
    if (!byte) return std::nullopt;
    key[index] = *byte;
  }
  return key;
}

}  // namespace

Result<std::vector<Key>> load_keys(const std::filesystem::path& file) {
  const auto text = read_config(file, Readers::owner);
  if (!text) return fail(text.error());
  if (const auto cause = why_not_plain_text(*text)) return fail(mistake_at(file, 1, *cause));
  std::vector<Key> keys;
  for (const Line& line : content_lines(*text)) {
    const auto key = parse_key(line.text);
    if (!key) return fail(mistake_at(file, line.number, "a key must be 64 hexadecimal digits"));
    if (std::ranges::count(keys, *key) != 0) {
      return fail(mistake_at(file, line.number, "this key is listed twice"));
    }
    if (keys.size() == kMaxKeys) {
      return fail(mistake_at(file, line.number, "more than " + std::to_string(kMaxKeys) + " keys"));
    }
    keys.push_back(*key);
  }
  if (keys.empty()) return fail(Errc::bad_config, file.string() + " holds no key");
  return keys;
}

std::string format_keys(std::span<const Key> keys, std::string_view comment) {
  std::string text = comment.empty() ? "" : std::string(comment) + '\n';
  for (const Key& key : keys) text += to_hex(std::as_bytes(std::span(key))) + '\n';
  return text;
}

Result<> save_keys(const std::filesystem::path& file, std::span<const Key> keys,
                   std::string_view comment, Outlasts outlasts) {
  return write_config(file, format_keys(keys, comment), Readers::owner, outlasts);
}

Result<Key> random_key() { return draw<Key>(); }

Result<std::uint64_t> random_number() { return draw<std::uint64_t>(); }

}  // namespace hearsay
