// Pages of a log in the agent's memory, on their way to or from the disk or another machine.
#pragma once

#include "protocol/state/log_pages.hpp"

namespace hearsay {

// Room for neighbouring pages of one file. It is filled from the front, and only with pages that
// are unharmed, in their place, and each the follower of the one before.
class Stretch {
 public:
  // Its bytes count in `held` for as long as it lives.
  Stretch(RunKey run, PageRange range, std::size_t& held)
      : run_(run),
        range_(range),
        held_(held),
        memory_(std::make_unique_for_overwrite<std::byte[]>(range.size() * kPageBytes)) {
    held_ += range_.size() * kPageBytes;
  }
  Stretch(const Stretch&) = delete;
  Stretch& operator=(const Stretch&) = delete;
  ~Stretch() { held_ -= range_.size() * kPageBytes; }

  [[nodiscard]] RunKey run() const { return run_; }
  [[nodiscard]] PageRange range() const { return range_; }
  [[nodiscard]] PageRange filled() const { return {range_.first, filled_end_}; }
  [[nodiscard]] PageRange unfilled() const { return {filled_end_, range_.end}; }
  [[nodiscard]] bool is_full() const { return unfilled().empty(); }
  // Of a part of its range.
  [[nodiscard]] std::span<std::byte> bytes(PageRange part) const {
    return {memory_.get() + (part.first - range_.first) * kPageBytes, part.size() * kPageBytes};
  }
  // Nothing if that page, taken by itself, is not sound.
  [[nodiscard]] std::optional<LogPage> page(PageNumber number) const {
    return LogPage::take(bytes({number, number + 1}), run_.run, number);
  }

  // Takes in as many as it may of the pages that have been put in its memory, up to `end`.
  void accept(PageNumber end) {
    for (; filled_end_ < end; ++filled_end_) {
      const std::optional<LogPage> next = page(filled_end_);
      if (!next || (!filled().empty() && next->previous != last_sum_)) return;
      last_sum_ = next->sum;
    }
  }
  // Copies them in first, so another process may be changing them. False unless it takes all.
  bool add(Bytes pages) {
    const PageRange part{filled_end_, filled_end_ + pages.size() / kPageBytes};
    if (pages.size() % kPageBytes != 0 || part.end > range_.end) return false;
    copy_bytes(pages, bytes(part).data());
    accept(part.end);
    return filled_end_ == part.end;
  }

 private:
  RunKey run_;
  PageRange range_;
  std::size_t& held_;
  std::unique_ptr<std::byte[]> memory_;
  PageNumber filled_end_ = range_.first;
  std::uint64_t last_sum_ = 0;
};

using SharedStretch = std::shared_ptr<Stretch>;

}  // namespace hearsay
