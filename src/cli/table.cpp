#include "cli/table.hpp"

#include <fmt/chrono.h>

#include <algorithm>
#include <hearsay/answers.hpp>

#include "cli/count_while.hpp"
#include "fleet/text.hpp"

namespace hearsay::cli {

void Table::print(std::string_view indent) const {
  std::vector<std::size_t> widths(rows_.front().size());
  for (const auto& row : rows_) {
    for (std::size_t column = 0; column < row.size(); ++column) {
      widths[column] = std::max(widths[column], row[column].size());
    }
  }
  for (const auto& row : rows_) {
    std::string line;
    for (std::size_t column = 0; column < row.size(); ++column) {
      line += fmt::format("{:<{}}  ", row[column], widths[column]);
    }
    line.erase(line.find_last_not_of(' ') + 1);
    fmt::print("{}{}\n", indent, line);
  }
}

void Table::print_section() const {
  if (empty()) return;
  fmt::print("\n");
  print();
}

std::string rough(Duration duration) {
  if (duration == kUnknownAge) return "unknown";
  const double seconds = std::chrono::duration<double>(duration).count();
  if (seconds < 0.01) return fmt::format("{:.1f} ms", seconds * 1000);
  if (seconds < 1) return fmt::format("{:.0f} ms", seconds * 1000);
  if (seconds < 120) return fmt::format("{:.1f} s", seconds);
  if (seconds < 7200) return fmt::format("{:.0f} min", seconds / 60);
  return fmt::format("{:.1f} h", seconds / 3600);
}

std::string rough_size(std::uint64_t bytes) {
  if (bytes < 1024) return fmt::format("{} B", bytes);
  double size = static_cast<double>(bytes) / 1024;
  for (const std::string_view unit : {"KiB", "MiB", "GiB"}) {
    if (size < 1024) return fmt::format("{:.1f} {}", size, unit);
    size /= 1024;
  }
  return fmt::format("{:.1f} TiB", size);
}

std::string utc_time(Duration ago) {
  const auto time = std::chrono::system_clock::now() - ago;
  return fmt::format("{:%FT%T}.{:03}Z", fmt::gmtime(std::chrono::system_clock::to_time_t(time)),
                     time.time_since_epoch() / std::chrono::milliseconds(1) % 1000);
}

std::string counted(std::uint64_t count, std::string_view noun) {
  return fmt::format("{} {}{}", count, noun, count == 1 ? "" : "s");
}

std::string one_line(std::string_view text) {
  std::string line;
  const auto is_plain = [](unsigned char byte) {
    return (byte >= ' ') & (byte != 0x7f) & (byte != 0xc2);
  };
  for (;;) {
    const std::size_t plain = count_while(text, is_plain);
    line += text.substr(0, plain);
    text.remove_prefix(plain);
    if (text.empty()) return line;
    const auto byte = [&](std::size_t index) { return static_cast<unsigned char>(text[index]); };
    // U+0080 to U+009F are controls too.
    const bool wide_control = text.size() > 1 && byte(0) == 0xc2 && byte(1) < 0xa0;
    const std::string_view piece = text.substr(0, wide_control ? 2 : 1);
    line += wide_control || byte(0) < 0x80 ? printable(piece) : std::string(piece);
    text.remove_prefix(piece.size());
  }
}

}  // namespace hearsay::cli
