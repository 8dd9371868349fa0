// What the readers of the fleet file, the key file, host lists and other text share.
#pragma once

#include <charconv>
#include <filesystem>
#include <hearsay/types.hpp>
#include <optional>
#include <vector>

namespace hearsay {

// Unlike <cctype>, these ignore the host program's locale.
constexpr bool is_digit(char c) { return c >= '0' && c <= '9'; }
constexpr bool is_alphanumeric(char c) {
  return is_digit(c) || (c >= 'a' && c <= 'z') || (c >= 'A' && c <= 'Z');
}
std::string lower_case(std::string_view text);

std::string_view trim(std::string_view text);
// Returns the text before the first `separator`, and leaves what follows it.
std::string_view take_until(std::string_view& text, char separator);

// Text made safe for a terminal or a log: every byte outside printable ASCII becomes \xNN.
std::string printable(std::string_view text);
// The same in double quotes, and cut short if it is long.
std::string quote(std::string_view text);

std::string to_hex(Bytes bytes);

// Nothing unless all of `text` is a number that fits.
template <class T>
std::optional<T> parse_number(std::string_view text, int base = 10) {
  T value{};
  const char* const end = text.data() + text.size();
  const auto [stop, error] = std::from_chars(text.data(), end, value, base);
  if (error != std::errc{} || stop != end) return std::nullopt;
  return value;
}

inline constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";

// If input that starts so is UTF-16 or compressed, says so and what to do. Otherwise nothing.
std::optional<std::string> why_not_plain_text(std::string_view start);

struct Line {
  std::size_t number = 0;  // From 1.
  std::string_view text;
};

// The lines that say something, without a byte order mark, # comments or outer spaces.
std::vector<Line> content_lines(std::string_view text);

// A `bad_config` error that reads "file:line: cause".
Error mistake_at(const std::filesystem::path& file, std::size_t line, std::string_view cause);

}  // namespace hearsay
