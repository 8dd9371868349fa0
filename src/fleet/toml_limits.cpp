#include "fleet/toml_limits.hpp"

#include <algorithm>

#include "base/error.hpp"
#include "fleet/fleet.hpp"
#include "fleet/text.hpp"

namespace hearsay {
namespace {

constexpr std::size_t kMostKeyParts = 64;
// A value is counted at most three times, as in `workers.w0.id = 0`.
constexpr std::size_t kMostValues = 3 * (5 * kMaxWorkers + 8 * kMaxMachines);

// The length of the string, of any of TOML's four kinds, that `text` starts with. If it is
// malformed the parser stops there, so the result does not matter.
std::size_t string_length(std::string_view text) {
  const char quote = text.front();
  const std::string fence(text.starts_with(std::string(3, quote)) ? 3 : 1, quote);
  std::size_t at = fence.size();
  while (at < text.size() && !text.substr(at).starts_with(fence)) {
    at += quote == '"' && text[at] == '\\' ? 2 : 1;
  }
  // A multi-line string may end with quotes of its own.
  if (fence.size() == 3) return std::min(text.find_first_not_of(quote, at), text.size());
  return at + 1;
}

}  // namespace

Result<> check_toml_limits(std::string_view text, const std::filesystem::path& file) {
  std::size_t key_parts = 1;
  std::size_t values = 0;
  for (std::size_t at = 0; at < text.size(); ++at) {
    const char c = text[at];
    if (c == '"' || c == '\'') at += string_length(text.substr(at)) - 1;
    if (c == '#') at = std::min(text.find('\n', at), text.size()) - 1;
    if (c == '=' || c == ',' || c == '\n') key_parts = 1;
    if (c == '.') ++key_parts;
    if (c == '=' || c == ',' || c == '.' || c == '[') ++values;
    if (key_parts <= kMostKeyParts && values <= kMostValues) continue;
    return fail(mistake_at(file, 1 + std::ranges::count(text.substr(0, at), '\n'),
                           values > kMostValues
                               ? "the file has more values than the largest fleet needs"
                               : "this key has too many dots (a name with a dot needs quotes)"));
  }
  return {};
}

}  // namespace hearsay
