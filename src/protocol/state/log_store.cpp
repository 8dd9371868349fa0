#include "protocol/state/log_store.hpp"

#include <numeric>

#include "base/error.hpp"

namespace hearsay {
namespace {

// How many of the longest stretches each use may hold. One of those is kept for short ones, so that
// a small commit waits behind no repair.
constexpr std::array<std::size_t, 3> kShares{3, 4, 5};
constexpr std::size_t kAllShares = kShares[0] + kShares[1] + kShares[2];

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

SharedStretch LogStore::take_stretch(Use use, RunKey run, PageRange range) {
  HEARSAY_ASSERT(!range.empty());
  const std::size_t longest = stretch_pages();
  range.end = std::min(
      {range.end, range.first + longest, pages_.range_of(pages_.file_of(run, range.first)).end});
  const auto index = static_cast<std::size_t>(use);
  const std::size_t share = kShares[index] - (range.size() > (longest + 7) / 8 ? 1 : 0);
  if (held_[index] / kPageBytes + range.size() > share * longest) return nullptr;
  auto stretch = std::make_shared<Stretch>(run, range, held_[index]);
  lend();
  return stretch;
}

void LogStore::write(SharedStretch stretch, Done done) {
  HEARSAY_ASSERT(stretch->is_full());
  tasks_.push_back({LogJob::Kind::write, std::move(stretch), std::move(done)});
}

// It may be asked for after this turn's `serve`.
void LogStore::enqueue_read(LogJob::Kind kind, SharedStretch stretch, Done done) {
  HEARSAY_ASSERT(!stretch->is_full());
  tasks_.push_back({kind, std::move(stretch), std::move(done)});
  if (!job_ && tasks_.size() == 1 && removals_.empty() && context_.now < list_at_) begin_read();
}

void LogStore::begin(const LogJob& job) {
  job_ = job;
  job_began_at_ = context_.now;
  if (disk_ != nullptr) disk_->begin(job);
}

void LogStore::begin_read() {
  const Stretch& stretch = *tasks_.front().stretch;
  job_range_ = stretch.unfilled();
  begin({tasks_.front().kind, pages_.file_of(stretch.run(), job_range_.first),
         static_cast<std::uint32_t>(job_range_.first % tuning_.file_pages),
         stretch.bytes(job_range_)});
}

// Pages that count are never written again: a failed write could harm them.
void LogStore::go_on_writing(const Stretch& stretch) {
  job_range_ = pages_.first_gap(stretch.run(), stretch.range());
  if (job_range_.empty()) return finish_task({});
  const std::optional<std::uint64_t> before = pages_.last_sum(stretch.run(), job_range_.first);
  if (before && *before != stretch.page(job_range_.first)->previous) {
    return finish_task(fail(Errc::incompatible,
                            "this disk has other pages of that log, as when a "
                            "running worker has been cloned"));
  }
  const LogFile file = pages_.file_of(stretch.run(), job_range_.first);
  begin({LogJob::Kind::write, file,
         static_cast<std::uint32_t>(job_range_.first % tuning_.file_pages),
         stretch.bytes(job_range_), pages_.kept_pages(file)});
}

void LogStore::begin_next() {
  if (context_.now >= list_at_) return begin({});
  // A trim can free hundreds of files at once, and commits must not wait for them all.
  const bool has_just_removed = std::exchange(has_just_removed_, false);
  if (!removals_.empty() && (tasks_.empty() || !has_just_removed)) {
    const auto file = pages_.files.find(removals_.extract(removals_.begin()).value());
    if (file == pages_.files.end() || !file->second.is_doomed) return;
    has_just_removed_ = true;
    return begin({LogJob::Kind::remove, pages_.files.extract(file).key()});
  }
  const Task& task = tasks_.front();
  task.kind == LogJob::Kind::write ? go_on_writing(*task.stretch) : begin_read();
}

void LogStore::finish_task(const Result<>& outcome) {
  const Done done = std::move(tasks_.front().done);
  tasks_.pop_front();
  has_finished_any_ = true;
  done(outcome);
}

bool LogStore::serve() {
  if (const std::optional<LogJobEnd> end =
          job_ && disk_ != nullptr ? disk_->take_end() : std::nullopt) {
    // `job_` stays set meanwhile, so that what a `done` asks for waits its turn.
    if (job_->kind == LogJob::Kind::list) {
      end_list(*end);
    } else if (job_->kind == LogJob::Kind::write) {
      end_write(*end);
    } else if (job_->kind != LogJob::Kind::remove) {
      end_read(*end);
    }
    job_.reset();
  }
  while (!job_ && (!tasks_.empty() || !removals_.empty() || context_.now >= list_at_)) begin_next();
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
  if (!end.outcome) {
    ++context_.metrics.copy_disk_failures;
    return context_.warn(end.outcome.error().detail);
  }
  free_pages_ = end.free_pages;
  std::map<LogFile, LogPages::File> before = std::exchange(pages_.files, {});
  for (const auto& [file, pages] : end.files) {
    if (file.index >= kPageLimit / tuning_.file_pages) continue;
    const auto known = before.extract(file);
    LogPages::File& now = pages_.files[file] =
        known ? known.mapped() : LogPages::File{.used_at = context_.now};
    now.pages = std::min(pages, tuning_.file_pages);
    forget(file, now.pages);
  }
  for (const auto& [file, gone] : before) forget(file, 0);
  note_loss("a file has been removed or cut short");
}

void LogStore::end_read(const LogJobEnd& end) {
  Stretch& stretch = *tasks_.front().stretch;
  stretch.accept(job_range_.end);
  for (PageNumber page = stretch.unfilled().first; page < job_range_.end; ++page) {
    if (!stretch.page(page)) has_lost_ |= pages_.remove(stretch.run(), {page, page + 1});
  }
  context_.metrics.copy_disk_failures += end.outcome ? 0 : 1;
  note_loss(end.outcome ? "they are damaged" : end.outcome.error().detail);
  finish_task(end.outcome);
}

void LogStore::end_write(const LogJobEnd& end) {
  free_pages_ = end.free_pages;
  list_at_ = std::min(list_at_, context_.now + tuning_.list_gap);
  if (!end.outcome) {
    ++context_.metrics.copy_disk_failures;
    if (!std::exchange(has_failed_, true)) {
      context_.host.log(LogLevel::error,
                        "cannot keep logs on this disk: " + end.outcome.error().detail);
    }
    if (end.is_file_gone) forget(job_->file, 0);
    note_loss(end.outcome.error().detail);
    return finish_task(end.outcome);
  }
  if (std::exchange(has_failed_, false))
    context_.host.log(LogLevel::info, "the disk takes logs again");
  LogPages::File& file = pages_.files[job_->file];
  file = {std::max(file.pages, job_->first + static_cast<std::uint32_t>(job_range_.size())),
          context_.now};
  const Stretch& stretch = *tasks_.front().stretch;
  pages_.add(stretch.run(), job_range_, stretch.page(job_range_.end - 1)->sum);
  store_.follow_gained_pages();
  if (pages_.first_gap(stretch.run(), stretch.range()).empty()) finish_task({});
}

void LogStore::tick() {
  if (context_.now < scrub_at_) return;
  scrub_at_ = context_.now + tuning_.review_gap;
  lend();
  auto next = pages_.next(scrubbed_.first, scrubbed_.second);
  if (!next) next = pages_.next({}, 0);
  if (!next || is_hung()) return;
  SharedStretch stretch = take_stretch(Use::giving, next->first, next->second);
  if (!stretch) return;
  scrubbed_ = {next->first, stretch->range().end};
  enqueue_read(LogJob::Kind::scrub, std::move(stretch), [](const Result<>&) {});
}

}  // namespace hearsay
