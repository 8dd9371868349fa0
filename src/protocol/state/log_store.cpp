#include "protocol/state/log_store.hpp"

#include <numeric>

#include "base/error.hpp"

namespace hearsay {
namespace {

// How many of the longest stretches each use may hold. One of those is kept for short ones, so that
// a small commit waits behind no repair.
constexpr std::array<std::size_t, 3> kShares{3, 5, 4};
constexpr std::size_t kAllShares = kShares[0] + kShares[1] + kShares[2];
constexpr std::size_t kMostWritesAtOnce = 16;  // Each holds a descriptor.
constexpr Time kBorrowGap = 2 * kSecond;       // Planning is too dear to do often.

}  // namespace

LogStore::LogStore(Context& context, Store& store)
    : context_(context),
      tuning_(context.tuning.logs),
      store_(store),
      pages_(store.pages()),
      disk_(context.host.log_disk()) {
  if (disk_ != nullptr) end_list(disk_->list_at_start());
}

std::size_t LogStore::stretch_pages() const {
  return std::clamp<std::size_t>(store_.lendable_bytes() / kAllShares / kPageBytes, 1,
                                 tuning_.most_stretch_pages);
}

void LogStore::lend() {
  store_.lend(Store::Loan::pages, std::accumulate(held_.begin(), held_.end(), std::size_t{0}));
}

PageRange LogStore::front_of(RunKey run, PageRange range, std::size_t pages) const {
  HEARSAY_ASSERT(!range.empty());
  const PageRange of_file = pages_.range_of(pages_.file_of(run, range.first));
  return {range.first, std::min({range.end, range.first + pages, of_file.end})};
}

SharedStretch LogStore::take_stretch(Use use, RunKey run, PageRange range) {
  const std::size_t longest = stretch_pages();
  range = front_of(run, range, longest);
  const auto index = static_cast<std::size_t>(use);
  // All work on pages begins here. So while messages wait for time, each use moves one long stretch
  // at a time, which a turn hardly notices, and still ends.
  const bool is_long = range.size() > (longest + 7) / 8;
  const std::size_t taken = held_[index] / kPageBytes;
  if (is_long && context_.turn.is_cut_short() && taken > longest / 2) return nullptr;
  const std::size_t share = kShares[index] - (is_long ? 1 : 0);
  if (taken + range.size() > share * longest) return nullptr;
  auto stretch = std::make_shared<Stretch>(run, range, held_[index]);
  lend();
  return stretch;
}

SharedStretch LogStore::take_wide_stretch(RunKey run, PageRange range) {
  if (!is_wide(range) || context_.turn.is_cut_short()) return nullptr;
  range = front_of(run, range, tuning_.most_stretch_pages);
  const std::size_t all = tuning_.wide_stretches * tuning_.most_stretch_pages * kPageBytes;
  if (held_wide_ + range.size() * kPageBytes > all) return nullptr;
  if (!borrowed_at_) {
    if (context_.now < borrow_at_) return nullptr;
    borrow_at_ = context_.now + kBorrowGap;
    if (!borrow(all)) return nullptr;
  }
  borrowed_at_ = context_.now;
  return std::make_shared<Stretch>(run, range, held_wide_);
}

// A no takes a fresher count than a yes, which the next write puts right.
std::optional<bool> LogStore::has_room_for(std::uint64_t pages) {
  const bool fits = pages <= free_pages_ + unnamed_pages_;
  if (counted_at_ < context_.now - (fits ? 2 * tuning_.list_gap : tuning_.review_gap)) {
    list_at_ = std::min(list_at_, context_.now);
    return std::nullopt;
  }
  if (fits) return true;
  if (std::exchange(lacked_room_at_, context_.now) < context_.now - tuning_.list_gap) {
    context_.warn("this disk has no room for the " +
                  std::to_string((pages * kPageBytes >> 20) + 1) + " MiB that it lacks of a log");
  }
  return false;
}

void LogStore::write(SharedStretch stretch, Done done) {
  HEARSAY_ASSERT(stretch->is_full());
  writes_.push_back({LogJob::Kind::write, std::move(stretch), std::move(done)});
}

// It may be asked for after this turn's `serve`.
void LogStore::enqueue_read(LogJob::Kind kind, SharedStretch stretch, Done done) {
  HEARSAY_ASSERT(!stretch->is_full());
  const auto file = pages_.files.find(pages_.file_of(stretch->run(), stretch->range().first));
  if (kind == LogJob::Kind::read && file != pages_.files.end()) file->second.read_at = context_.now;
  const bool is_idle = jobs_.empty() && !has_work();
  reads_.push_back({kind, std::move(stretch), std::move(done)});
  if (is_idle) begin_read();
}

bool LogStore::has_work() const {
  return !reads_.empty() || !writes_.empty() || !removals_.empty() || context_.now >= list_at_;
}

void LogStore::begin(std::vector<LogJob> jobs) {
  jobs_ = std::move(jobs);
  store_.disk().note_step(DiskWatch::Queue::logs);
  if (disk_ != nullptr) disk_->begin(jobs_);
}

void LogStore::begin_read() {
  reads_due_ -= std::min<std::size_t>(reads_due_, 1);
  Task& task = reads_.front();
  const PageRange range = task.job_range = task.stretch->unfilled();
  begin(
      {{task.kind, pages_.file_of(task.stretch->run(), range.first),
        static_cast<std::uint32_t>(range.first % tuning_.file_pages), task.stretch->bytes(range)}});
}

// That of the page before, or the last of a head that it is to mend.
bool LogStore::contradicts_known_sums(const Task& write) const {
  const Stretch& stretch = *write.stretch;
  const PageRange range = write.job_range;
  const std::optional<std::uint64_t> before = pages_.last_sum(stretch.run(), range.first);
  if (before && *before != stretch.page(range.first)->previous) return true;
  return std::ranges::any_of(store_.keys_lacking_pages(), [&](const Store::Key& key) {
    const Store::Version& damaged = store_.versions().at(key);
    return std::ranges::any_of(damaged.written_head->runs, [&](const NamedPages& named) {
      return RunKey{damaged.written.owner, named.run} == stretch.run() && range.first < named.end &&
             named.end <= range.end && stretch.page(named.end - 1)->sum != named.last_sum;
    });
  });
}

// None for an ordinary append.
std::optional<PageNumber> LogStore::neighbour_to_read(const Task& write) const {
  const RunKey run = write.stretch->run();
  const PageRange range = write.job_range;
  const auto is_due = [&](PageNumber page) {
    return pages_.counts(run, page) && std::ranges::count(write.compared, page) == 0;
  };
  if (range.first != 0 && !pages_.last_sum(run, range.first) && is_due(range.first - 1))
    return range.first - 1;
  return is_due(range.end) ? std::optional(range.end) : std::nullopt;
}

// One that cannot be read stops counting, and so is no neighbour.
void LogStore::compare_with(Task& write, PageNumber neighbour) {
  const auto stretch = std::make_shared<Stretch>(
      write.stretch->run(), PageRange{neighbour, neighbour + 1}, held_neighbour_);
  const auto compare = [&write, neighbour, stretch](const Result<>&) {
    if (!stretch->is_full()) return;
    const LogPage read = *stretch->page(neighbour);
    write.compared.push_back(neighbour);
    write.is_of_other_history = neighbour < write.job_range.first
                                    ? read.sum != write.stretch->page(neighbour + 1)->previous
                                    : read.previous != write.stretch->page(neighbour - 1)->sum;
  };
  reads_.push_front({LogJob::Kind::read, stretch, compare});
  begin_read();
}

// The first of each owner. Pages that count are never written again: a failed write could harm
// them.
void LogStore::begin_writes() {
  std::vector<LogJob> jobs;
  writing_.clear();
  for (auto task = writes_.begin(); task != writes_.end() && jobs.size() < kMostWritesAtOnce;
       ++task) {
    const Stretch& stretch = *task->stretch;
    const RunKey run = stretch.run();
    if (std::ranges::any_of(jobs,
                            [&](const LogJob& one) { return one.file.run.owner == run.owner; }))
      continue;
    const PageRange range = task->job_range = pages_.first_gap(run, stretch.range());
    if (range.empty()) return finish(writes_, task, {});
    if (task->is_of_other_history || contradicts_known_sums(*task)) {
      return finish(writes_, task,
                    fail(Errc::incompatible,
                         "this disk has other pages of that log, as when a running worker has "
                         "been cloned"));
    }
    if (const std::optional<PageNumber> neighbour = neighbour_to_read(*task))
      return compare_with(*task, *neighbour);
    const LogFile file = pages_.file_of(run, range.first);
    jobs.push_back({LogJob::Kind::write, file,
                    static_cast<std::uint32_t>(range.first % tuning_.file_pages),
                    stretch.bytes(range), pages_.kept_pages(file)});
    writing_.push_back(task);
  }
  begin(std::move(jobs));
}

void LogStore::begin_next() {
  if (context_.now >= list_at_) return begin({LogJob()});
  // A trim can free hundreds of files at once, and commits must not wait for them all.
  const bool has_just_removed = std::exchange(has_just_removed_, false);
  if (!removals_.empty() && ((reads_.empty() && writes_.empty()) || !has_just_removed)) {
    const auto file = pages_.files.find(removals_.extract(removals_.begin()).value());
    if (file == pages_.files.end() || !file->second.is_doomed) return;
    has_just_removed_ = true;
    return begin({{LogJob::Kind::remove, pages_.files.extract(file).key()}});
  }
  writes_.empty() || (reads_due_ != 0 && !reads_.empty()) ? begin_read() : begin_writes();
}

void LogStore::finish(Tasks& tasks, Tasks::iterator task, const Result<>& outcome) {
  const Done done = std::move(task->done);
  tasks.erase(task);
  has_finished_any_ = true;
  done(outcome);
}

bool LogStore::serve() {
  if (!jobs_.empty() && disk_ != nullptr) {
    const std::uint64_t steps = disk_->steps_done();
    if (std::exchange(steps_seen_, steps) != steps) store_.disk().note_step(DiskWatch::Queue::logs);
  }
  if (const std::vector<LogJobEnd> ends =
          !jobs_.empty() && disk_ != nullptr ? disk_->take_ends() : std::vector<LogJobEnd>();
      !ends.empty()) {
    // `jobs_` stay meanwhile, so that what a `done` asks for waits its turn.
    const LogJob::Kind kind = jobs_.front().kind;
    if (kind == LogJob::Kind::list) {
      end_list(ends.front());
    } else if (kind == LogJob::Kind::write) {
      for (std::size_t one = 0; one < ends.size(); ++one)
        end_write(jobs_[one], writing_[one], ends[one]);
      reads_due_ = reads_.size();
    } else if (kind != LogJob::Kind::remove) {
      end_read(ends.front());
    }
    jobs_.clear();
    store_.disk().note_end(DiskWatch::Queue::logs);
  }
  const std::size_t begun =
      !jobs_.empty() && jobs_[0].kind != LogJob::Kind::write && !jobs_[0].bytes.empty() ? 1 : 0;
  for (std::size_t left = has_given_out() ? reads_.size() - begun : 0; left != 0; --left) {
    finish(reads_, std::next(reads_.begin(), static_cast<std::ptrdiff_t>(begun)),
           fail(Errc::io, "the disk hangs"));
  }
  while (jobs_.empty() && has_work()) begin_next();
  return std::exchange(has_finished_any_, false);
}

void LogStore::forget(const LogFile& file, std::uint32_t pages_left) {
  const PageRange range = pages_.range_of(file);
  has_lost_ |= pages_.remove(file.run, {range.first + pages_left, range.end});
}

// Whatever took these may have taken more, so the folder is listed.
void LogStore::note_loss(const std::string& cause) {
  if (!std::exchange(has_lost_, false)) return;
  ++context_.metrics.copies_damaged;
  context_.warn("pages of a log on this disk are got again: " + cause);
  list_at_ = context_.now;
  store_.follow_lost_pages();
}

void LogStore::end_list(const LogJobEnd& end) {
  list_at_ = end.outcome && end.files.empty() ? kEndOfTime : context_.now + tuning_.list_gap;
  counted_at_ = context_.now;
  if (!end.outcome) {
    ++context_.metrics.copy_disk_failures;
    return context_.warn(end.outcome.error().detail);
  }
  free_pages_ = end.free_pages;
  std::map<LogFile, LogPages::File> before = std::exchange(pages_.files, {});
  for (const auto& [file, pages, holes] : end.files) {
    if (file.index >= kPageLimit / tuning_.file_pages) continue;
    const auto known = before.extract(file);
    LogPages::File& now = pages_.files[file] =
        known ? known.mapped() : LogPages::File{.used_at = context_.now};
    now.pages = std::min(pages, tuning_.file_pages);
    now.holes = holes;
    forget(file, now.pages);
  }
  for (const auto& [file, gone] : before) forget(file, 0);
  note_loss("a file has been removed or cut short");
}

void LogStore::end_read(const LogJobEnd& end) {
  Stretch& stretch = *reads_.front().stretch;
  const PageRange range = reads_.front().job_range;
  stretch.accept(range.end);
  for (PageNumber page = stretch.unfilled().first; page < range.end; ++page) {
    const std::optional<LogPage> read = stretch.page(page);
    if (!read) has_lost_ |= pages_.remove(stretch.run(), {page, page + 1});
    // A head vouches from its last page down, so of two that do not fit the lower one is wrong.
    const std::optional<LogPage> below =
        read && page != range.first ? stretch.page(page - 1) : std::nullopt;
    if (below && below->sum != read->previous && pages_.counts(stretch.run(), page))
      has_lost_ |= pages_.remove(stretch.run(), {page - 1, page});
  }
  context_.metrics.copy_disk_failures += end.outcome ? 0 : 1;
  note_loss(end.outcome ? "they are damaged" : end.outcome.error().detail);
  finish(reads_, reads_.begin(), end.outcome);
}

void LogStore::end_write(const LogJob& job, Tasks::iterator task, const LogJobEnd& end) {
  free_pages_ = end.free_pages;
  list_at_ = std::min(list_at_, context_.now + tuning_.list_gap);
  if (!end.outcome) {
    ++context_.metrics.copy_disk_failures;
    write_failed_at_ = context_.now;
    if (!std::exchange(write_failure_, end.outcome.error().code)) {
      context_.host.log(LogLevel::error,
                        "cannot keep logs on this disk: " + end.outcome.error().detail);
    }
    if (end.is_file_gone) forget(job.file, 0);
    note_loss(end.outcome.error().detail);
    return finish(writes_, task, end.outcome);
  }
  if (std::exchange(write_failure_, std::nullopt))
    context_.host.log(LogLevel::info, "the disk takes logs again");
  const PageRange range = task->job_range;
  context_.metrics.log_bytes_synced += range.size() * kPageBytes;
  LogPages::File& file = pages_.files[job.file];
  file.pages = std::max(file.pages, job.first + static_cast<std::uint32_t>(range.size()));
  file.note_use(context_.now);
  // If it is doomed again, it must wait for the heads that name it by then to be blanked.
  removals_.erase(job.file);
  const Stretch& stretch = *task->stretch;
  pages_.add(stretch.run(), range, stretch.page(range.end - 1)->sum);
  store_.follow_gained_pages();
  if (pages_.first_gap(stretch.run(), stretch.range()).empty()) finish(writes_, task, {});
}

void LogStore::count_files() {
  // With its node, its ranges, and its entry in a listing.
  constexpr std::size_t kFileBytes = 320;
  std::uint64_t pages = 0;
  std::size_t memory = store_.unclaimed_head_bytes();
  for (const auto& [name, file] : pages_.files) {
    pages += file.pages;
    memory += kFileBytes + 2 * file.holes.size() * sizeof(PageRange);
  }
  store_.lend(Store::Loan::index, memory);
  context_.metrics.log_file_bytes = pages * kPageBytes;
  context_.metrics.logs_damaged = store_.keys_lacking_pages().size();
}

void LogStore::tick() {
  if (borrowed_at_ && held_wide_ == 0 && context_.now - *borrowed_at_ > kBorrowGap) {
    borrowed_at_.reset();
    borrow(0);
  }
  if (context_.now < scrub_at_) return;
  scrub_at_ = context_.now + tuning_.review_gap;
  lend();
  count_files();
  auto next = pages_.next(scrubbed_.first, scrubbed_.second);
  if (!next) next = pages_.next({}, 0);
  if (!next || is_hung()) return;
  SharedStretch stretch = take_stretch(Use::giving, next->first, next->second);
  if (!stretch) return;
  scrubbed_ = {next->first, stretch->range().end};
  enqueue_read(LogJob::Kind::scrub, std::move(stretch), [](const Result<>&) {});
}

}  // namespace hearsay
