// The scan of the file at the start, and again of what it could not read.
#include <numeric>

#include "protocol/state/store.hpp"

namespace hearsay {

void Store::begin_scan() {
  if (is_open_) {
    job_blocks_.assign(unread_.begin(), unread_.begin() + static_cast<std::ptrdiff_t>(std::min(
                                                              kScanBlocks, unread_.size())));
  } else {
    job_blocks_.resize(std::min(kScanBlocks, is_used_.size() - scan_->blocks_fed()));
    std::iota(job_blocks_.begin(), job_blocks_.end(), scan_->blocks_fed());
  }
  begin(Job::scan);
}

void Store::end_scan(const BlockList& unread) {
  const Result<> fed = is_open_ ? scan_->feed_again(job_bytes_.bytes(), job_blocks_)
                                : scan_->feed(job_bytes_.bytes());
  if (!fed) {
    context_.failure = fed.error();
    return;
  }
  if (is_open_) unread_.erase(unread_.begin(), unread_.begin() + std::ssize(job_blocks_));
  unread_.insert(unread_.end(), unread.begin(), unread.end());
  const bool goes_on = is_open_ ? !unread_.empty() && unread.size() < job_blocks_.size()
                                : scan_->blocks_fed() < is_used_.size();
  if (goes_on) return;

  mark(std::exchange(frozen_, {}), false);
  std::uint64_t sum = 0;
  std::vector<Copy> copies = scan_->finish([&](const CopyLabel& label, std::uint32_t block) {
    begins_version_[block] = true;
    sum += inventory().first_blocks.has(block % Inventory::kBlocks) ? label.hash() : 0;
  });
  if (is_open_) return adopt_scanned(std::move(copies));

  const bool is_intact = inventory().is_complete.exchange(false) && sum == inventory().label_sum;
  if (!is_intact) marks_.doubt_all();
  inventory().first_blocks.clear();
  inventory().label_sum.store(0);
  adopt_scanned(std::move(copies));
  if (context_.failure) return;
  inventory().is_complete.store(true);
  is_open_ = true;
  has_failed_ = false;
  if (is_intact || unread_.empty()) return;
  ++context_.metrics.copy_disk_failures;
  context_.host.log(LogLevel::error,
                    "cannot read " + std::to_string(unread_.size()) +
                        " blocks of the published state on this disk: they are tried again until "
                        "other machines make up for them, or the file `copies` is removed");
}

void Store::adopt_scanned(std::vector<Copy> copies) {
  for (Copy& copy : copies | std::views::reverse) {
    if (copy.head) pages_.add_named(copy.label.owner, *copy.head);
    if (belongs_to(copy.label.owner, copy.label.subject)) {
      const CopyLabel label = copy.label;
      const bool is_late = is_open_ && !has(label.subject, label.stamp);
      claim(std::move(copy));
      // Its set may have been made without it. A doubt has that read again, and so spreads it.
      if (is_late && has(label.subject, label.stamp)) marks_.doubt(label.subject);
    } else if (has_column_outlived(copy.label, false)) {
      is_blanking_due_ = true;
    } else {
      set_aside(std::move(copy));
    }
    if (context_.failure) return;
  }
  if (!unclaimed_.empty()) follow_owners({.is_all_new = true});
  if (unread_.empty()) return scan_.reset();
  frozen_ = scan_->loose_blocks();
  frozen_.insert(frozen_.end(), unread_.begin(), unread_.end());
  mark(frozen_, true);
  read_again_later();
}

void Store::give_up_unread() {
  if (!is_open_ || unread_.empty() || job_ == Job::scan) return;
  mark(std::exchange(frozen_, {}), false);
  for (const std::uint32_t block : unread_) begins_version_[block] = true;
  unread_.clear();
  scan_.reset();
}

}  // namespace hearsay
