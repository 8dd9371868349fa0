#include "protocol/state/log_pages.hpp"

#include <fmt/core.h>

namespace hearsay {

std::string LogFile::name() const {
  return fmt::format("{:016x}-{:016x}-{}", run.owner, run.run, index);
}

LogPages::Ranges::const_iterator LogPages::first_past(RunKey run, PageNumber page) const {
  const auto later = ranges_.upper_bound({run, page});
  if (later == ranges_.begin()) return later;
  const auto earlier = std::prev(later);
  return earlier->first.first == run && earlier->second.end > page ? earlier : later;
}

void LogPages::add(RunKey run, PageRange range, std::uint64_t last_sum) {
  if (range.empty()) return;
  Rest rest{range.end, last_sum};
  auto one = first_past(run, range.first - std::min<PageNumber>(range.first, 1));
  while (one != ranges_.end() && one->first <= Start{run, rest.end}) {
    range.first = std::min(range.first, one->first.second);
    if (one->second.end > rest.end) rest = one->second;
    one = ranges_.erase(one);
  }
  ranges_[{run, range.first}] = rest;
}

void LogPages::add_named(Owner owner, const LogHead& head) {
  for (const NamedPages& named : head.runs) {
    const RunKey run{owner, named.run};
    const auto end = files.upper_bound(file_of(run, named.end - 1));
    for (auto file = files.lower_bound(file_of(run, named.first)); file != end; ++file) {
      const PageNumber start = range_of(file->first).first;
      PageRange there{std::max(named.first, start),
                      std::min(named.end, start + file->second.pages)};
      file->second.is_doomed = false;
      for (const PageRange hole : file->second.holes) {
        add(run, {there.first, std::min(there.end, start + hole.first)}, 0);
        there.first = std::max(there.first, start + hole.end);
      }
      add(run, there, there.end == named.end ? named.last_sum : 0);
    }
  }
}

bool LogPages::remove(RunKey run, PageRange range) {
  bool has_removed = false;
  for (auto one = first_past(run, range.first);
       !range.empty() && one != ranges_.end() && one->first < Start{run, range.end};) {
    const auto [start, rest] = *one;
    one = ranges_.erase(one);
    if (start.second < range.first) ranges_[start] = {range.first, 0};
    if (rest.end > range.end) ranges_[{run, range.end}] = rest;
    has_removed = true;
  }
  return has_removed;
}

PageRange LogPages::first_gap(RunKey run, PageRange range) const {
  auto one = first_past(run, range.first);
  if (one != ranges_.end() && one->first <= Start{run, range.first})
    range.first = one++->second.end;
  if (one != ranges_.end() && one->first.first == run)
    range.end = std::min(range.end, one->first.second);
  return range;
}

std::optional<std::pair<RunKey, PageRange>> LogPages::next(RunKey run, PageNumber from) const {
  const auto one = first_past(run, from);
  if (one == ranges_.end()) return std::nullopt;
  const Start start = std::max(one->first, Start{run, from});
  return {{start.first, {start.second, one->second.end}}};
}

std::uint64_t LogPages::count_lacking(Owner owner, const LogHead& head) const {
  std::uint64_t count = 0;
  for (const NamedPages& named : head.runs) {
    for (PageRange gap{0, named.first}; gap.end < named.end;) {
      gap = first_gap({owner, named.run}, {gap.end, named.end});
      count += gap.size();
    }
  }
  return count;
}

std::optional<std::uint64_t> LogPages::last_sum(RunKey run, PageNumber end) const {
  const auto one = end != 0 ? first_past(run, end - 1) : ranges_.end();
  if (one == ranges_.end() || one->first.first != run || one->second.end != end ||
      one->second.last_sum == 0)
    return std::nullopt;
  return one->second.last_sum;
}

// A slow member skips what its writer has trimmed meanwhile, and so may begin a range each time.
void LogPages::thin_out(const std::function<bool(RunKey, PageRange)>& is_needed) {
  constexpr std::ptrdiff_t kManyRanges = 8;
  for (auto one = ranges_.begin(); one != ranges_.end();) {
    const RunKey run = one->first.first;
    const auto end = ranges_.upper_bound({run, kPageLimit});
    if (std::distance(one, end) < kManyRanges) one = end;
    while (one != end)
      one = is_needed(run, {one->first.second, one->second.end}) ? std::next(one)
                                                                 : ranges_.erase(one);
  }
}

std::uint32_t LogPages::kept_pages(const LogFile& file) const {
  const PageRange range = range_of(file);
  const auto later = ranges_.lower_bound({file.run, range.end});
  if (later == ranges_.begin() || std::prev(later)->first.first != file.run) return 0;
  const PageNumber end = std::clamp(std::prev(later)->second.end, range.first, range.end);
  return static_cast<std::uint32_t>(end - range.first);
}

std::uint64_t LogPages::count_beyond_files(Owner owner, const LogHead& head) const {
  std::uint64_t count = head.pages();
  for (const NamedPages& named : head.runs) {
    const RunKey run{owner, named.run};
    const auto end = files.upper_bound(file_of(run, named.end - 1));
    for (auto file = files.lower_bound(file_of(run, named.first)); file != end; ++file) {
      const PageNumber start = range_of(file->first).first;
      count -=
          PageRange{std::max(named.first, start), std::min(named.end, start + file->second.pages)}
              .size();
    }
  }
  return count;
}

bool LogPages::may_have(RunKey run, PageNumber page) const {
  const auto file = files.find(file_of(run, page));
  return file != files.end() && page % file_pages_ < file->second.pages;
}

}  // namespace hearsay
