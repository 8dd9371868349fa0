// The store's jobs for the disk, one at a time: the scan at the start, group writes, and reads.
#include <numeric>

#include "protocol/state/store.hpp"

namespace hearsay {
namespace {

constexpr std::size_t kScanBlocks = 32;

Store::Key key_of(const CopyLabel& label) { return {label.subject, label.stamp.incarnation}; }

}  // namespace

void Store::mark(const BlockList& blocks, bool is_used) {
  for (const std::uint32_t block : blocks) {
    HEARSAY_ASSERT(is_used_[block] != is_used);
    is_used_[block] = is_used;
  }
}

void Store::release(Version& version) {
  if (version.blocks.empty()) return;
  inventory().first_blocks.remove(version.blocks.front());
  inventory().label_sum.fetch_sub(version.synced.hash());
  version.synced = {};
  mark(std::exchange(version.blocks, {}), false);
}

void Store::begin(CopyJob::Kind kind) {
  if (kind == CopyJob::Kind::read) {
    job_bytes_.prepare(job_blocks_.size() * kCopyBlockBytes);
    job_bytes_.commit(job_blocks_.size() * kCopyBlockBytes);
  }
  job_ = kind;
  job_began_at_ = context_.now;
  last_job_wrote_ = kind == CopyJob::Kind::write;
  context_.host.work_on_copies({kind, job_blocks_, std::span(job_bytes_.data(), job_bytes_.size()),
                                static_cast<std::uint32_t>(is_used_.size())});
}

void Store::serve() {
  if (job_ || context_.failure) return;
  const bool may_try = context_.now >= retry_at_;
  if (!is_open_) {
    if (may_try) scan_ ? begin_scan() : begin(CopyJob::Kind::open);
    return;
  }
  // After a failure even an empty group is written, to learn when the disk works again.
  const bool wants_write = may_try && (!unsynced_.empty() || has_failed_);
  if (wants_write && (wanted_.empty() || !last_job_wrote_)) return begin_write();
  // Each version is read back now and then, so that damage is found while other copies exist.
  if (wanted_.empty() && context_.now >= scrub_at_ && !versions_.empty()) {
    scrub_at_ = context_.now + tuning_.scrub_gap;
    const auto next = versions_.upper_bound(scrubbed_);
    scrubbed_ = (next != versions_.end() ? next : versions_.begin())->first;
    wanted_.push_back(scrubbed_);
  }
  begin_read();
}

void Store::on_job_done(const CopyJobEnd& end) {
  HEARSAY_ASSERT(job_.has_value());
  ++jobs_done_;
  const CopyJob::Kind kind = *std::exchange(job_, std::nullopt);
  if (!end.outcome) {
    on_failure(end);
  } else if (kind == CopyJob::Kind::write) {
    end_write();
  } else if (is_open_) {
    end_read();
  } else {
    if (kind == CopyJob::Kind::open) {
      scan_.emplace(context_.fleet.id);
      is_used_.assign(end.file_blocks, false);
    }
    end_scan();
  }
  job_blocks_.clear();
  job_bytes_.clear();
  job_bytes_.trim(4 * kCopyBlockBytes);
}

void Store::begin_scan() {
  job_blocks_.resize(std::min(kScanBlocks, is_used_.size() - scan_->blocks_fed()));
  std::iota(job_blocks_.begin(), job_blocks_.end(), scan_->blocks_fed());
  begin(CopyJob::Kind::read);
}

void Store::end_scan() {
  if (const Result<> fed = scan_->feed(job_bytes_.bytes()); !fed) {
    context_.failure = fed.error();
    return;
  }
  if (scan_->blocks_fed() < is_used_.size()) return;
  std::uint64_t sum = 0;
  std::vector<Copy> copies = scan_->finish([&](const CopyLabel& label, std::uint32_t block) {
    sum += inventory().first_blocks.has(block) ? label.hash() : 0;
  });
  scan_.reset();
  const bool is_intact = inventory().is_caught_up.exchange(false) && sum == inventory().label_sum;
  inventory().first_blocks.clear();
  inventory().label_sum.store(0);
  WorkerId later = kMaxWorkers;
  for (Copy& copy : copies | std::views::reverse) {
    const CopyLabel label = copy.label;
    const bool is_newest = std::exchange(later, label.subject) != label.subject;
    const WorkerEntry* entry = context_.fleet.worker(label.subject);
    if (label.length <= context_.plan.geometry.state.max_state_bytes) {
      mark(copy.blocks, true);
      adopt(std::move(copy));
    } else if (is_newest && entry != nullptr && !entry->retired) {
      context_.failure = {Errc::bad_config, "this disk keeps a state of " + entry->name +
                                                ", for which max_state_bytes must be at least " +
                                                std::to_string(label.length)};
      return;
    }
  }
  inventory().is_caught_up.store(is_intact);
  is_open_ = true;
  has_failed_ = false;
}

// Takes in a version that is synced in blocks that are marked as used.
void Store::adopt(Copy copy) {
  const Key key = key_of(copy.label);
  Version& version = versions_[key];
  if (version.stamp < copy.label.stamp) {
    uncache(version);
    version.stamp = copy.label.stamp;
    version.length = copy.label.length;
    version.is_event = copy.label.is_event;
  }
  // Added before the last is taken out, so that no state in between looks whole without either.
  inventory().label_sum.fetch_add(copy.label.hash());
  inventory().first_blocks.add(copy.blocks.front());
  release(version);
  version.blocks = std::move(copy.blocks);
  version.synced = copy.label;
  if (version.is_synced()) std::erase(unsynced_, key);
  if (version.is_synced() && version.cached) {
    unsynced_bytes_ -= version.length;
    if (std::ranges::find(evictable_, key) == evictable_.end()) evictable_.push_back(key);
  }
  changed_.push_back(key);
  drop_obsolete(key.first);
}

void Store::begin_write() {
  // The lowest free blocks are taken, so that the end of the file falls free and can be cut off.
  std::size_t free = 0;
  for (; !unsynced_.empty() && job_bytes_.size() <= context_.plan.store_bytes / 8;
       unsynced_.pop_front()) {
    const Version& version = versions_.at(unsynced_.front());
    Copy& copy = group_.emplace_back();
    copy.label =
        CopyLabel::of(unsynced_.front().first, version.stamp, version.is_event, *version.cached);
    job_bytes_.prepare(copy_blocks_for(version.length) * kCopyBlockBytes);
    put_copy(job_bytes_, context_.fleet.id, copy.label, *version.cached);
    for (; copy.blocks.size() < copy_blocks_for(version.length); ++free) {
      if (free == is_used_.size()) is_used_.push_back(false);
      if (!is_used_[free]) copy.blocks.push_back(static_cast<std::uint32_t>(free));
    }
    mark(copy.blocks, true);
    job_blocks_.insert(job_blocks_.end(), copy.blocks.begin(), copy.blocks.end());
  }
  // A change of length makes the sync dearer, so it waits until it halves the file.
  std::size_t length = is_used_.size();
  while (length != 0 && !is_used_[length - 1]) --length;
  if (has_failed_ || 2 * length + kScanBlocks < is_used_.size()) is_used_.resize(length);
  begin(CopyJob::Kind::write);
}

void Store::end_write() {
  ++context_.metrics.copy_syncs;
  context_.metrics.copy_sync_microseconds +=
      static_cast<std::uint64_t>((context_.now - job_began_at_) / kMicrosecond);
  if (std::exchange(has_failed_, false))
    context_.host.log(LogLevel::info, "the disk takes published state again");
  for (Copy& copy : std::exchange(group_, {})) {
    const Key key = key_of(copy.label);
    const Version* version = find(key.first, key.second);
    // It may have been erased meanwhile, and even have come again.
    if (version == nullptr || version->stamp < copy.label.stamp) {
      mark(copy.blocks, false);
      continue;
    }
    if (version->stamp > copy.label.stamp && std::ranges::count(unsynced_, key) == 0)
      unsynced_.push_back(key);
    adopt(std::move(copy));
  }
}

void Store::begin_read() {
  for (; !wanted_.empty() && !job_; wanted_.pop_front()) {
    const Version* version = find(wanted_.front().first, wanted_.front().second);
    if (version == nullptr || !version->is_synced()) continue;
    reading_ = version->synced;
    job_blocks_ = version->blocks;
    begin(CopyJob::Kind::read);
  }
}

void Store::end_read() {
  const Key key = key_of(reading_);
  const auto found = versions_.find(key);
  if (found == versions_.end() || found->second.synced != reading_) return;
  std::vector<std::byte> bytes;
  if (!take_copy(job_bytes_.bytes(), context_.fleet.id, reading_, bytes)) {
    context_.warn("a copy of published state on this disk is damaged, and is made again");
    return lose(key);
  }
  if (found->second.cached) return;
  trim_cache(bytes.size());
  cached_bytes_ += bytes.size();
  found->second.cached = std::move(bytes);
  evictable_.push_back(key);
  std::erase(wanted_, key);
  changed_.push_back(key);
}

// What is still in memory is written again. The rest must come from other machines.
void Store::lose(Key key) {
  Version& version = versions_.at(key);
  if (!version.synced.stamp.known()) return;
  ++losses_;
  inventory().is_caught_up.store(false);
  ++context_.metrics.copies_damaged;
  if (!version.cached) return erase(key);
  if (version.is_synced()) {
    unsynced_bytes_ += version.length;
    unsynced_.push_back(key);
  }
  release(version);
  changed_.push_back(key);
}

// A sync that follows a failed one says nothing about the failed one's blocks. So they are given
// up, and their versions are written afresh from memory.
void Store::on_failure(const CopyJobEnd& end) {
  ++context_.metrics.copy_disk_failures;
  if (!std::exchange(has_failed_, true)) {
    context_.host.log(LogLevel::error,
                      "cannot keep published state on this disk: " + end.outcome.error().detail);
  }
  retry_at_ = context_.now + tuning_.disk_retry_gap;
  for (const Copy& copy : std::exchange(group_, {})) {
    mark(copy.blocks, false);
    const Key key = key_of(copy.label);
    if (versions_.contains(key) && std::ranges::count(unsynced_, key) == 0)
      unsynced_.push_back(key);
  }
  if (is_open_ && !end.is_file_gone) return;
  for (auto next = versions_.begin(); next != versions_.end();) lose((next++)->first);
  is_open_ = false;
  scan_.reset();
}

}  // namespace hearsay
