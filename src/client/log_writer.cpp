#include "client/log_writer.hpp"

#include <fmt/core.h>

#include "base/error.hpp"

namespace hearsay {
namespace {

constexpr std::size_t kRunsWorthRewriting = 32;

}  // namespace

LogLimits LogLimits::within(std::size_t max_state_bytes) {
  LogLimits limits;
  while (limits.most_runs != 0 && LogHead::bytes_for(limits.most_runs) > max_state_bytes)
    --limits.most_runs;
  return limits;
}

Result<std::size_t> claim_ring(const LogAccess& access, WorkerId column, Incarnation incarnation) {
  auto& rings = access.room.header().rings;
  const RingClaim claim = RingClaim::of(column, incarnation);
  // The claim is read last: only this worker makes it, so it has stood since before the others.
  const auto is_own = [&](const LogRing& ring) {
    return (ring.run.load() == 0 || ring.incarnation.load() == incarnation) &&
           ring.claim.load() == claim;
  };
  if (const auto own = std::ranges::find_if(rings, is_own); own != rings.end()) {
    if (own->run.load() != 0) return own - rings.begin();
    const LogTrouble trouble = own->trouble.load();
    return trouble != LogTrouble::none ? fail(error_of(trouble)) : fail(Errc::empty);
  }
  for (LogRing& ring : rings) {
    if (RingClaim free; !ring.claim.compare_exchange_strong(free, claim)) continue;
    access.call();
    return fail(Errc::empty);
  }
  return fail(Errc::no_room, fmt::format("a machine has at most {} logs open", kLogRings));
}

LogWriter::LogWriter(LogAccess access, std::size_t ring, LogHead resumed, LogLimits limits)
    : access_(std::move(access)),
      ring_(ring),
      limits_(limits),
      pages_(this->ring().run.load()),
      earlier_{.runs = std::move(resumed.runs), .saved = resumed.saved},
      earlier_pages_(earlier_.pages()),
      pages_when_tidy_(earlier_pages_) {}

// A record must fit an empty ring, behind a page that is all but full.
std::size_t LogWriter::max_record_bytes() const {
  return std::min(kMostLogRecordBytes, (access_.room.area_pages - 2) * kPagePayloadBytes);
}

LogTrouble RingGauge::read() const {
  const LogTrouble trouble = ring->trouble.load();
  return ring->run.load() != run ? LogTrouble::ring_spoilt
                                 : std::min(trouble, LogTrouble::ring_spoilt);
}

void LogWriter::follow_quota() {
  const std::uint64_t posted = access_.room.header().quota_pages.load(std::memory_order_relaxed);
  if (posted != 0) limits_.quota_pages = std::min(posted, kPageLimit / 4);
}

Result<> LogWriter::check_ring() const {
  if (const LogTrouble trouble = gauge().read(); is_for_good(trouble))
    return fail(error_of(trouble));
  return {};
}

PageWriter::Emit LogWriter::into_ring() const {
  return [this](PageNumber number, Bytes page) {
    copy_bytes(page, access_.ring_page(ring_, number));
    ring().written.store(number + 1, std::memory_order_release);
  };
}

Result<> LogWriter::try_append(Bytes record) {
  if (record.size() > max_record_bytes())
    return fail(Errc::too_large, fmt::format("a record has at most {} bytes", max_record_bytes()));
  if (Result<> sound = check_ring(); !sound) return sound;
  const std::size_t needed = pages_.pages_to_commit(record.size());
  // A rewrite has a quota of its own, however many unfinished ones the log holds.
  const std::uint64_t counted = marked_ ? pages_.end() - *marked_ : pages();
  if (counted + needed > limits_.quota_pages ||
      pages_.end() - first_ + needed > 3 * limits_.quota_pages + folded_pages_) {
    return fail(
        Errc::too_large,
        fmt::format("the log would pass its {} bytes of log_quota: rewrite it, or raise that",
                    limits_.quota_pages * kPageBytes));
  }
  return try_put(record);
}

Result<> LogWriter::try_put(Bytes record) {
  // With the page that a commit or a mark would pad, so that neither has to wait.
  const std::size_t needed = pages_.pages_to_commit(record.size());
  const std::uint32_t room = access_.room.area_pages;
  const bool fits = pages_.end() + needed <= ring().synced.load() + room;
  if (fits) pages_.append(record, into_ring());
  if (pages_.end() - called_at_ >= (fits ? room / 4 : 1)) {
    called_at_ = pages_.end();
    access_.call();
  }
  if (!fits) return fail(error_of(ring().trouble.load()));
  return {};
}

// Half, so that a log which is resumed again and again is seldom copied.
Result<> LogWriter::try_fold(LogReader& reader, Time now) {
  if (earlier_.runs.empty() || earlier_.runs.size() < limits_.most_runs) return {};
  const std::size_t kept = limits_.most_runs / 2;
  if (!std::exchange(is_folding_, true)) reader.read_from(kept);
  for (;; unfolded_.reset()) {
    if (Result<> sound = check_ring(); !sound) return sound;
    if (!unfolded_) {
      const Result<std::optional<Bytes>> record = reader.try_next(now);
      if (!record) return fail(record.error());
      if (unfolded_ = *record; !unfolded_) break;
    }
    if (Result<> put = try_put(*unfolded_); !put)
      return fail(Errc::empty, std::move(put.error().detail));
  }
  reader.read_from(0);
  earlier_.runs.resize(kept);
  earlier_pages_ = earlier_.pages();
  folded_pages_ = pages_.end();
  return {};
}

Result<Bytes> LogWriter::head_to_commit(Stamp saved) {
  if (const Result<> sound = check_ring(); !sound) return fail(sound.error());
  pages_.pad(into_ring());
  LogHead head = earlier_;
  head.saved = std::max(head.saved, saved);
  if (first_ < pages_.end())
    head.runs.push_back({pages_.run(), first_, pages_.end(), pages_.last_sum()});
  if (head.runs.size() > limits_.most_runs)
    return fail(Errc::too_large, "max_state_bytes has no room for the head of this log");
  head_.drop_front(head_.size());
  head.put(head_);
  return head_.bytes();
}

Result<LogMark> LogWriter::mark() {
  if (const Result<> sound = check_ring(); !sound) return fail(sound.error());
  pages_.pad(into_ring());
  marked_ = pages_.end();
  return LogMark{pages_.run(), pages_.end()};
}

Result<> LogWriter::trim(LogMark mark) {
  if (mark.run != pages_.run() || mark.page < first_ || mark.page > pages_.end())
    return fail(Errc::invalid_argument, "that mark is not in this log, or has been trimmed away");
  // One that began empty may lack what an earlier incarnation has, and so outlives none.
  earlier_.outlives_earlier |= !earlier_.runs.empty() || is_folding_;
  earlier_.runs.clear();
  earlier_pages_ = folded_pages_ = 0;
  first_ = mark.page;
  if (marked_ == mark.page) marked_.reset();
  pages_when_tidy_ = pages();
  has_trimmed_ = true;
  return {};
}

bool LogWriter::wants_rewrite() const {
  const std::uint64_t doubled = std::max(2 * pages_when_tidy_, limits_.least_rewritten_pages);
  // Nothing says how little of a resumed log is state. Taking it all for that would let restarts
  // lead up to the quota with no rewrite.
  const std::uint64_t half_way_to_quota =
      ((has_trimmed_ ? pages_when_tidy_ : 0) + limits_.quota_pages) / 2;
  return !marked_ && (pages() >= std::min(doubled, half_way_to_quota) ||
                      earlier_.runs.size() >= std::min(kRunsWorthRewriting, limits_.most_runs));
}

}  // namespace hearsay
