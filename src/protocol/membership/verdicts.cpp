#include "protocol/membership/verdicts.hpp"

#include <fmt/core.h>
#include <xxhash.h>

#include <utility>

#include "fleet/text.hpp"

namespace hearsay {
namespace {

std::uint64_t digest_of_retirement(const WorkerEntry& line) {
  const std::string text = fmt::format("{} {} {} {} {} {}", line.name, line.id, line.reuses,
                                       line.edits, line.machine, line.moves);
  return XXH3_64bits_withSeed(text.data(), text.size(), line.lineage);
}

}  // namespace

Verdicts::Verdicts(std::string_view text) {
  while (!text.empty()) {
    std::string_view line = take_until(text, '\n');
    const std::string_view kind = take_until(line, ' ');
    const auto digest = parse_number<std::uint64_t>(line, 16);
    if (digest && kind == "settled") {
      settled_.insert(*digest);
    } else if (digest && kind == "refused") {
      refused_ = digest;
    } else if (digest && kind == "passed") {
      passed_ = digest;
    } else {
      is_lost_ = true;
    }
  }
}

std::optional<std::string> Verdicts::take_news() {
  if (!std::exchange(has_news_, false)) return std::nullopt;
  std::string text = refused_ ? fmt::format("refused {:016x}\n", *refused_) : "";
  if (passed_) text += fmt::format("passed {:016x}\n", *passed_);
  for (const std::uint64_t line : settled_) text += fmt::format("settled {:016x}\n", line);
  return text;
}

void Verdicts::note_settled(const Fleet& file) {
  std::set<std::uint64_t> lines;
  for (const WorkerEntry& line : file.workers) {
    if (line.joined && line.retired) lines.insert(digest_of_retirement(line));
  }
  set(settled_, std::move(lines));
}

bool Verdicts::is_settled(const WorkerEntry& line) const {
  return line.joined && settled_.contains(digest_of_retirement(line));
}

}  // namespace hearsay
