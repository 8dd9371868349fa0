// The store's blocks, and its jobs for the disk, one at a time: group writes, and reads.
#include "protocol/state/store.hpp"

namespace hearsay {

void Store::resize(std::size_t blocks) {
  is_used_.resize(blocks);
  begins_version_.resize(blocks);
}

// The lowest free blocks, so that the end of the file falls free and can be cut off.
BlockList Store::allocate(std::size_t count) {
  BlockList blocks;
  for (std::size_t next = job_blocks_.empty() ? 0 : job_blocks_.back(); blocks.size() < count;
       ++next) {
    if (next == is_used_.size()) resize(next + 1);
    if (is_used_[next]) continue;
    blocks.push_back(static_cast<std::uint32_t>(next));
    begins_version_[next] = false;
  }
  mark(blocks, true);
  job_blocks_.insert(job_blocks_.end(), blocks.begin(), blocks.end());
  return blocks;
}

void Store::mark(const BlockList& blocks, bool is_used) {
  for (const std::uint32_t block : blocks) {
    HEARSAY_ASSERT(is_used_[block] != is_used);
    is_used_[block] = is_used;
  }
}

void Store::release(Version& version) {
  if (version.blocks.empty()) return;
  mark(version.blocks, false);
  const std::size_t bit = version.blocks.front() % Inventory::kBlocks;
  bool is_shared = false;
  for (std::size_t block = bit; block < is_used_.size(); block += Inventory::kBlocks)
    is_shared |= is_used_[block] && begins_version_[block];
  if (!is_shared) inventory().first_blocks.remove(bit);
  inventory().label_sum.fetch_sub(version.written.hash());
  // Where blocks share a bit, the next scan could take what is left here for a kept version.
  is_tidying_due_ |= is_used_.size() > Inventory::kBlocks;
  misnamed_.erase(key_of(version.written));
  version.written = {};
  version.written_head = nullptr;
  version.blocks = {};
  version.is_unreadable = version.lacks_pages = false;
}

// Takes in a version that is synced in blocks that are marked as used.
void Store::adopt(Copy copy) {
  const Key key = key_of(copy.label);
  // Added before the last is taken out, so that no state in between looks whole without either.
  inventory().label_sum.fetch_add(copy.label.hash());
  inventory().first_blocks.add(copy.blocks.front() % Inventory::kBlocks);
  change(key, [&](Version& version) {
    if (version.stamp < copy.label.stamp) {
      version.cached.reset();
      version.take_label(copy.label, copy.head);
    }
    // The next scan would prefer the version that a stand-in replaces.
    is_blanking_due_ |= version.written.stamp > copy.label.stamp;
    // Or it would set aside one that names another history.
    is_blanking_due_ |= !version.blocks.empty() && version.written.history != copy.label.history;
    release(version);
    version.blocks = std::move(copy.blocks);
    version.written = copy.label;
    version.written_head = std::move(copy.head);
  });
  if (is_misnamed(copy.label)) misnamed_.insert(key);
  review_pages(key);
  changed_.push_back(key);
  drop_outlived(key.first);
}

// What is still in memory is written again. The rest must come from other machines.
void Store::lose(Key key) {
  if (versions_.at(key).blocks.empty()) return;
  ++losses_;
  ++context_.metrics.copies_damaged;
  if (!versions_.at(key).cached) return drop(key, Grounds::damaged);
  marks_.doubt(key.first);
  change(key, [&](Version& version) { release(version); });
  changed_.push_back(key);
}

void Store::begin(Job job) {
  using Kind = CopyJob::Kind;
  const Kind kind = job == Job::open ? Kind::open : job == Job::write ? Kind::write : Kind::read;
  if (kind == Kind::read) {
    job_bytes_.prepare(job_blocks_.size() * kCopyBlockBytes);
    job_bytes_.commit(job_blocks_.size() * kCopyBlockBytes);
  }
  job_ = job;
  job_began_at_ = context_.now;
  disk_.note_step(DiskWatch::Queue::copies);
  last_job_wrote_ = job == Job::write;
  context_.host.work_on_copies({kind, job_blocks_, std::span(job_bytes_.data(), job_bytes_.size()),
                                static_cast<std::uint32_t>(is_used_.size())});
}

void Store::serve() {
  // A job that never ends would otherwise leave no trace.
  if (disk_.has_given_out() && !std::exchange(has_told_of_hang_, true))
    context_.warn("this disk has not finished a sync or a read of published state for seconds");
  has_told_of_hang_ &= disk_.is_hung();
  if (std::max(disk_.waiting_since(), hang_counted_at_) <
      context_.now - 10 * tuning_.disk_timeout) {
    hang_counted_at_ = context_.now;
    ++context_.metrics.copy_disk_failures;
  }
  if (job_ != Job::none || context_.failure) return;
  const bool may_try = context_.now >= retry_at_;
  if (!is_open_) {
    if (may_try) scan_ ? begin_scan() : begin(Job::open);
    return;
  }
  const bool rereads = context_.now >= reread_at_;
  const bool wants_write = may_try && (!unsynced_.empty() || has_failed_ || has_blanks_to_write() ||
                                       has_read_enough_to_take_over());
  const bool wants_read = !wanted_.empty() || rereads || !to_take_over_.empty();
  if (wants_write && (!wants_read || !last_job_wrote_)) return begin_write();
  if (rereads && wanted_.empty()) {
    if (!unread_.empty()) return begin_scan();
    reread_at_ = kEndOfTime;
    for (const auto& [key, version] : versions_) {
      if (version.is_unreadable && version.is_missing()) wanted_.push_back(key);
    }
  }
  // Each version is read back now and then, so that damage is found while other copies exist.
  if (wanted_.empty() && context_.now >= scrub_at_ && !versions_.empty()) {
    scrub_at_ = context_.now + tuning_.scrub_gap;
    const auto next = versions_.upper_bound(scrubbed_);
    scrubbed_ = (next != versions_.end() ? next : versions_.begin())->first;
    wanted_.push_back(scrubbed_);
  }
  begin_read();
  if (job_ == Job::none && !has_failed_) read_to_take_over();
  if (job_ == Job::none && wants_write) begin_write();
}

void Store::on_job_done(const CopyJobEnd& end) {
  HEARSAY_ASSERT(job_ != Job::none);
  ++jobs_done_;
  disk_.note_end(DiskWatch::Queue::copies);
  const Job job = std::exchange(job_, Job::none);
  if (!end.outcome) {
    on_failure(end);
  } else if (job == Job::write) {
    end_write();
  } else if (job == Job::read) {
    end_read(!end.unread.empty());
  } else {
    if (job == Job::open) {
      scan_.emplace(context_.fleet.id);
      resize(0);
      resize(end.file_blocks);
    }
    end_scan(end.unread);
  }
  job_blocks_.clear();
  job_bytes_.clear();
  job_bytes_.trim(4 * kCopyBlockBytes);
}

void Store::add_to_group(CopyLabel label, SharedHead head, Bytes state) {
  label.is_head = head != nullptr;
  label.history = history_for(label);
  job_bytes_.prepare(copy_blocks_for(label.length) * kCopyBlockBytes);
  put_copy(job_bytes_, context_.fleet.id, label, state);
  group_.push_back({label, allocate(copy_blocks_for(label.length)), std::move(head)});
  begins_version_[group_.back().blocks.front()] = true;
}

void Store::add_versions() {
  write_taken_over();
  for (; !unsynced_.empty() && job_bytes_.size() <= context_.plan.store_bytes / 8;
       unsynced_.pop_front()) {
    const Version& version = versions_.at(unsynced_.front());
    add_to_group(CopyLabel::of(unsynced_.front().first, version.stamp, version.is_event,
                               *version.cached, version.owner),
                 version.head, *version.cached);
  }
  // A full disk takes an empty group, so only what it refused can show that it works again.
  if (has_failed_ && group_.empty()) blanks_ = allocate(failed_blocks_);
}

// Files of logs go only after a blanking, so that must not wait for room that they would give.
void Store::begin_write() {
  blanks_alone_ = has_failed_ && is_blanking() && may_blank_alone_;
  if (!blanks_alone_) add_versions();
  // A change of length makes the sync dearer, so it waits until it halves the file.
  std::size_t length = is_used_.size();
  while (length != 0 && !is_used_[length - 1]) --length;
  if (has_failed_ || 2 * length + kScanBlocks < is_used_.size()) resize(length);
  add_blanks();
  begin(Job::write);
}

// A few with each group.
void Store::add_blanks() {
  if (!sweep_ && has_blanks_to_write()) {
    sweep_ = {.is_awaited = std::exchange(is_blanking_due_, false)};
    is_tidying_due_ = false;
  }
  std::size_t next = sweep_ ? sweep_->next : is_used_.size();
  for (std::size_t count = 0; next < is_used_.size() && count < kBlanksAtOnce; ++next) {
    if (is_used_[next] || !begins_version_[next]) continue;
    is_used_[next] = true;
    blanks_.push_back(static_cast<std::uint32_t>(next));
    job_blocks_.push_back(blanks_.back());
    ++count;
  }
  if (sweep_) sweep_ = {sweep_->is_awaited, next, next >= is_used_.size()};
  const std::size_t bytes = blanks_.size() * kCopyBlockBytes;
  if (bytes != 0) std::memset(job_bytes_.prepare(bytes), 0, bytes);
  job_bytes_.commit(bytes);
}

void Store::end_write() {
  ++context_.metrics.copy_syncs;
  context_.metrics.copy_sync_microseconds +=
      static_cast<std::uint64_t>((context_.now - job_began_at_) / kMicrosecond);
  if (sweep_ && sweep_->is_over) sweep_.reset();
  may_blank_alone_ = true;
  if (!blanks_alone_ && std::exchange(has_failed_, false))
    context_.host.log(LogLevel::info, "the disk takes published state again");
  for (const std::uint32_t block : blanks_) begins_version_[block] = false;
  mark(std::exchange(blanks_, {}), false);
  for (Copy& copy : std::exchange(group_, {})) {
    const Key key = key_of(copy.label);
    const Version* version = find(key.first, key.second);
    // It may have been erased meanwhile, and even have come again.
    if (version == nullptr || version->stamp < copy.label.stamp) {
      mark(copy.blocks, false);
      is_blanking_due_ = true;
      continue;
    }
    if (version->is_pending() && std::ranges::count(unsynced_, key) == 0) unsynced_.push_back(key);
    adopt(std::move(copy));
  }
  if (!is_blanking()) erasing_.clear();
  follow_lingering();
}

void Store::begin_read() {
  for (; !wanted_.empty() && job_ == Job::none; wanted_.pop_front()) {
    const Version* version = find(wanted_.front().first, wanted_.front().second);
    if (version == nullptr || version->written.stamp != version->stamp) continue;
    reading_ = version->written;
    job_blocks_ = version->blocks;
    begin(Job::read);
  }
}

// A bad sector can take seconds to fail, and must not take all of the disk's time.
void Store::read_again_later() {
  reread_at_ = context_.now + std::max(tuning_.disk_retry_gap, 2 * (context_.now - job_began_at_));
}

void Store::end_read(bool has_failed) {
  const Key key = key_of(reading_);
  const Version* version = find(key.first, key.second);
  if (version == nullptr || version->written != reading_ || version->stamp < reading_.stamp) return;
  if (has_failed) {
    if (reread_at_ == kEndOfTime) read_again_later();
    if (version->is_unreadable) return;
    ++context_.metrics.copy_disk_failures;
    context_.warn("a copy of published state on this disk cannot be read, and is made again");
    change(key, [](Version& one) { one.is_unreadable = true; });
    return changed_.push_back(key);
  }
  std::vector<std::byte> bytes;
  if (!take_copy(job_bytes_.bytes(), context_.fleet.id, reading_, bytes)) {
    context_.warn("a copy of published state on this disk is damaged, and is made again");
    return lose(key);
  }
  if (to_take_over_.contains(key) && !has_read_enough_to_take_over()) {
    to_take_over_.erase(key);
    read_to_take_over_.emplace_back(reading_, bytes);
  }
  const bool is_wanted =
      !version->cached && !version->lacks_pages && version->stamp == reading_.stamp;
  if (!is_wanted && !version->is_unreadable) return;
  if (is_wanted) {
    last_read_ = key;
    trim_cache(bytes.size());
  }
  change(key, [&](Version& one) {
    one.is_unreadable = false;
    if (is_wanted) one.cached = std::move(bytes);
  });
  std::erase(wanted_, key);
  changed_.push_back(key);
}

// A sync that follows a failed one says nothing about the failed one's blocks. So they are given
// up, and their versions are written afresh from memory.
void Store::on_failure(const CopyJobEnd& end) {
  ++context_.metrics.copy_disk_failures;
  if (!std::exchange(has_failed_, true)) {
    failed_blocks_ = 0;
    context_.host.log(LogLevel::error,
                      "cannot keep published state on this disk: " + end.outcome.error().detail);
  }
  retry_at_ = context_.now + tuning_.disk_retry_gap;
  if (!group_.empty()) failed_blocks_ = group_.front().blocks.size();
  if (last_job_wrote_) {
    may_blank_alone_ = !blanks_alone_;
    is_blanking_due_ = is_blanking();
    is_tidying_due_ |= std::exchange(sweep_, std::nullopt).has_value();
  }
  // Any block that was to be written may still begin what it did.
  if (last_job_wrote_) {
    for (const std::uint32_t block : job_blocks_) begins_version_[block] = true;
  }
  mark(std::exchange(blanks_, {}), false);
  for (const Copy& copy : std::exchange(group_, {})) {
    mark(copy.blocks, false);
    const Key key = key_of(copy.label);
    const Version* version = find(key.first, key.second);
    if (version != nullptr && version->is_pending() && std::ranges::count(unsynced_, key) == 0)
      unsynced_.push_back(key);
  }
  if (is_open_ && !end.is_file_gone) return;
  for (auto next = versions_.begin(); next != versions_.end();) lose((next++)->first);
  if (std::exchange(is_open_, false)) closed_at_ = context_.now;
  unclaimed_.clear();
  scan_.reset();
  unread_.clear();
  frozen_.clear();
}

}  // namespace hearsay
