#include "fleet/text.hpp"

#include <algorithm>
#include <array>

namespace hearsay {

std::string lower_case(std::string_view text) {
  std::string lowered(text);
  for (char& c : lowered) {
    if (c >= 'A' && c <= 'Z') c = static_cast<char>(c - 'A' + 'a');
  }
  return lowered;
}

std::string_view trim(std::string_view text) {
  constexpr std::string_view kSpaces = " \t\r\n";
  const std::size_t first = text.find_first_not_of(kSpaces);
  if (first == std::string_view::npos) return {};
  return text.substr(first, text.find_last_not_of(kSpaces) - first + 1);
}

std::string_view take_until(std::string_view& text, char separator) {
  const std::string_view taken = text.substr(0, text.find(separator));
  text.remove_prefix(std::min(text.size(), taken.size() + 1));
  return taken;
}

std::string printable(std::string_view text) {
  std::string shown;
  for (const char& c : text) {
    if (c >= ' ' && c <= '~') {
      shown += c;
    } else {
      shown += "\\x" + to_hex(as_bytes(std::string_view(&c, 1)));
    }
  }
  return shown;
}

std::string quote(std::string_view text) {
  constexpr std::size_t kLongest = 80;
  return '"' + printable(text.substr(0, kLongest)) + (text.size() > kLongest ? "...\"" : "\"");
}

std::string to_hex(Bytes bytes) {
  constexpr std::string_view kDigits = "0123456789abcdef";
  std::string hex;
  for (const std::byte byte : bytes) {
    hex += kDigits[std::to_integer<std::size_t>(byte) / 16];
    hex += kDigits[std::to_integer<std::size_t>(byte) % 16];
  }
  return hex;
}

std::optional<std::string> why_not_plain_text(std::string_view start) {
  if (start.starts_with("\xFF\xFE") || start.starts_with("\xFE\xFF"))
    return "this is UTF-16; convert it with `iconv -f UTF-16 -t UTF-8`";
  constexpr auto kPackers = std::to_array<std::pair<std::string_view, std::string_view>>(
      {{"\x1F\x8B", "gunzip"},
       {"\x28\xB5\x2F\xFD", "unzstd"},
       {"\xFD\x37\x7A\x58\x5A", "unxz"},
       {"BZh91AY&SY", "bunzip2"},
       {"PK\x03\x04", "unzip"}});
  for (const auto& [magic, command] : kPackers) {
    if (start.starts_with(magic))
      return "this is compressed; unpack it with `" + std::string(command) + "`";
  }
  return std::nullopt;
}

std::vector<Line> content_lines(std::string_view text) {
  if (text.starts_with(kByteOrderMark)) text.remove_prefix(kByteOrderMark.size());
  std::vector<Line> lines;
  for (std::size_t number = 1; !text.empty(); ++number) {
    const std::string_view line = text.substr(0, text.find_first_of("\r\n"));
    text.remove_prefix(line.size());
    text.remove_prefix(text.starts_with("\r\n") ? 2 : std::min<std::size_t>(text.size(), 1));
    const std::string_view content = trim(line.substr(0, line.find('#')));
    if (!content.empty()) lines.push_back({number, content});
  }
  return lines;
}

Error mistake_at(const std::filesystem::path& file, std::size_t line, std::string_view cause) {
  return {Errc::bad_config, file.string() + ':' + std::to_string(line) + ": " + std::string(cause)};
}

}  // namespace hearsay
