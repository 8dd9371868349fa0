// Which files of logs this disk has, and which of their pages count as synced.
//
// A page counts once this agent has synced it, or if the start finds a head that names it. What
// else the files hold may be torn, or only in the system's cache. Pages are known by ranges, so the
// memory grows by only one entry for each file.
#pragma once

#include <map>

#include "base/time.hpp"
#include "protocol/state/log_disk.hpp"

namespace hearsay {

class LogPages {
 public:
  struct File {
    std::uint32_t pages = 0;            // It is at least so long.
    Time used_at = 0;                   // When it was last written, or seen to be named.
    bool is_doomed = false;             // None of its pages counts, and it is about to be removed.
    std::vector<PageRange> holes = {};  // As it was last listed.
    Time read_at = kLongAgo;            // For a reader, or another machine.

    void note_use(Time now) {
      used_at = now;
      is_doomed = false;
    }
  };

  explicit LogPages(std::uint32_t file_pages) : file_pages_(file_pages) {}

  // ---- Pages.

  // `last_sum` is 0 if it is not known.
  void add(RunKey run, PageRange range, std::uint64_t last_sum);
  // For a head that was synced: counts what it names, as far as the files have it. One that was
  // removed, and has been made again for later pages, is long enough but has holes.
  void add_named(Owner owner, const LogHead& head);
  // Returns whether any of them counted.
  bool remove(RunKey run, PageRange range);

  // The first pages of the range that do not count. Empty if all do.
  [[nodiscard]] PageRange first_gap(RunKey run, PageRange range) const;
  [[nodiscard]] bool counts(RunKey run, PageNumber page) const {
    return first_gap(run, {page, page + 1}).empty();
  }
  // The first that count, at that page or after it, in that run or a later one.
  [[nodiscard]] std::optional<std::pair<RunKey, PageRange>> next(RunKey run, PageNumber from) const;
  [[nodiscard]] std::uint64_t count_lacking(Owner owner, const LogHead& head) const;
  [[nodiscard]] bool has_all(Owner owner, const LogHead& head) const {
    return count_lacking(owner, head) == 0;
  }
  // That of the page before `end`, if it is the last of a range and is known.
  [[nodiscard]] std::optional<std::uint64_t> last_sum(RunKey run, PageNumber end) const;
  // Forgets the ranges for which `is_needed` is false, in each run that has many.
  void thin_out(const std::function<bool(RunKey, PageRange)>& is_needed);

  // ---- Files.

  [[nodiscard]] LogFile file_of(RunKey run, PageNumber page) const {
    return {run, page / file_pages_};
  }
  [[nodiscard]] PageRange range_of(const LogFile& file) const {
    return {file.index * file_pages_, (file.index + 1) * file_pages_};
  }
  // How far into the file the pages that count reach.
  [[nodiscard]] std::uint32_t kept_pages(const LogFile& file) const;
  // How many of those that the head names would make a file longer.
  [[nodiscard]] std::uint64_t count_beyond_files(Owner owner, const LogHead& head) const;
  // Whether a file is long enough to have that page.
  [[nodiscard]] bool may_have(RunKey run, PageNumber page) const;

  std::map<LogFile, File> files;

 private:
  using Start = std::pair<RunKey, PageNumber>;
  struct Rest {
    PageNumber end = 0;
    std::uint64_t last_sum = 0;
  };
  using Ranges = std::map<Start, Rest>;

  // The first range that ends after that page, or else the first of a later run.
  [[nodiscard]] Ranges::const_iterator first_past(RunKey run, PageNumber page) const;

  std::uint32_t file_pages_;
  Ranges ranges_;  // No two of a run touch.
};

}  // namespace hearsay
