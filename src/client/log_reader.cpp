#include "client/log_reader.hpp"

#include "base/error.hpp"
#include "client/resuming.hpp"
#include "client/versions.hpp"
#include "ipc/state.hpp"

namespace hearsay {
namespace {

// Longer than a reader that waits for a desk sleeps.
constexpr Time kAskAgainAfter = 30 * kMillisecond;
// The agent checks each page by itself, so only a freed area or another history of the run gives
// one that does not follow. The first passes.
constexpr unsigned kMostRefusals = 8;

std::uint64_t lease_ms(Time time) {
  return static_cast<std::uint64_t>(time / kMillisecond) & ((std::uint64_t{1} << 40) - 1);
}

}  // namespace

void LogReader::forget_asks() {
  asks_.clear();
  taken_ = 0;
  unfed_ = {};
}

// With no desk, or a few readers of logs that are out of reach would keep out all others.
void LogReader::ask_again_later(Time now) {
  give_back_desk();
  ask_at_ = now + kAskAgainAfter;
}

bool LogReader::keep_desk(Time now) {
  const auto move_lease = [&](DeskLease from, std::uint64_t number) {
    lease_ = {number & 0xffffff, lease_ms(now + kLease) & 0xff'ffff'ffff};
    return desk().lease.compare_exchange_strong(from, lease_);
  };
  if (desk_ && move_lease(lease_, lease_.number)) return true;
  has_had_pages_ = false;
  forget_asks();
  seated_at_ = now;
  // A lease that has run out may be that of a reader which polls seldom, with its pages waiting.
  for (const bool takes_any : {false, true}) {
    for (desk_ = 0; *desk_ < usable_desks_; ++*desk_) {
      const DeskLease other = desk().lease.load();
      // One that ends too far ahead is from before a step of the clock.
      const bool stands =
          other.until_ms > lease_ms(now) && other.until_ms <= lease_ms(now + 2 * kLease);
      if ((takes_any ? !stands : other.until_ms == 0) && move_lease(other, other.number + 1))
        return true;
    }
  }
  desk_.reset();
  access_.room.header().desk_wanted_at.store(now);
  return false;
}

bool LogReader::is_desk_wanted(Time now) const {
  const Time wanted_at = access_.room.header().desk_wanted_at.load();
  return wanted_at > now - kTurn && wanted_at < now + kTurn;
}

// Pages that it has asked for are pulled whether or not it stays, so it takes them first, unless
// they have all lain there for another turn.
bool LogReader::has_wound_down(Time now) {
  if (asks_.empty()) return true;
  const auto is_answered = [&](const LogAsk& ask) {
    return desk().places[ask.serial % kLogDeskPlaces].answer.load().ask == ask;
  };
  if (!std::ranges::all_of(asks_, is_answered)) awaited_at_ = now;
  return now - awaited_at_ >= kTurn;
}

void LogReader::give_back_desk() {
  if (desk_) desk().lease.compare_exchange_strong(lease_, {lease_.number, 0});
  desk_.reset();
  forget_asks();
}

void LogReader::post(LogAsk ask) {
  ask.lease = lease_.number;
  ask.serial = ++serials_;
  ask.subject = static_cast<std::uint16_t>(column_);
  ask.hint = source_;
  LogDesk::Place& place = desk().places[ask.serial % kLogDeskPlaces];
  // Only a damaged lease repeats a number. An earlier reader's answer would be out of date.
  while (place.ask.load() == ask || place.answer.load().ask == ask)
    ask.serial = serials_ += kLogDeskPlaces;
  place.ask.store(ask);
  asks_.push_back(ask);
  access_.call();
}

// A reader that was paused in `post`, and has lost the desk, may have written over the ask.
std::optional<LogAnswer> LogReader::first_answer() const {
  const LogAsk& ask = asks_.front();
  LogDesk::Place& place = desk().places[ask.serial % kLogDeskPlaces];
  if (const LogAnswer answer = place.answer.load(); answer.ask == ask) return answer;
  if (place.ask.load() != ask) {
    place.ask.store(ask);
    access_.call();
  }
  return std::nullopt;
}

const std::byte* LogReader::first_area() const {
  return access_.room.place_area(*desk_, asks_.front().serial % kLogDeskPlaces).data();
}

// The agent may have memory for one desk alone. All then take turns at the first.
Result<> LogReader::meet_trouble(LogTrouble trouble, Time now) {
  trouble_ = trouble;
  ask_again_later(now);
  if (trouble == LogTrouble::no_memory) usable_desks_ = 1;
  return trouble == LogTrouble::pages_lost ? fail(error_of(trouble)) : fail(Errc::empty);
}

Result<> LogReader::try_open(Time now, Stamp replaced) {
  if (now < ask_at_ || !keep_desk(now)) return fail(Errc::empty);
  if (asks_.empty()) post({.run = incarnation_});
  const std::optional<LogAnswer> answer = first_answer();
  if (!answer) return fail(Errc::empty);
  std::vector<std::byte> bytes(std::min<std::size_t>(answer->length, kPageBytes));
  access_.copy(first_area(), bytes);
  if (answer->trouble != LogTrouble::none) return meet_trouble(answer->trouble, now);
  ask_again_later(now);
  impasse_ = answer->impasse;
  impasse_.obstacle = doubt_about(impasse_.obstacle, answer->newer);
  // Such a log may never be read again, and so must be replaceable unread.
  const bool is_damaged = impasse_.obstacle == StateObstacle::log_damaged;
  replaces_log_ = replaced.known() && (is_damaged || VersionKind::of(answer->kind).is_head);
  if (replaces_log_ && is_damaged) impasse_ = {};
  if (impasse_) return fail(Errc::empty);
  if (replaced.known() && std::max(answer->stamp, answer->newer) != replaced)
    return fail(Errc::superseded, "the version to replace is not the worker's newest");
  stamp_ = replaced.known() ? Stamp() : answer->stamp;
  reached_ = event_behind(stamp_, VersionKind::of(answer->kind).is_event ? 0 : kMostVersionLead);
  head_ = {};
  if (stamp_.known()) {
    if (!VersionKind::of(answer->kind).is_head) {
      return fail(Errc::incompatible,
                  "the worker's state was published, and is no log: `resume` and `fetch` read it");
    }
    if (publication_checksum(bytes) != answer->checksum) return fail(Errc::empty);
    std::optional<LogHead> head = LogHead::take(bytes);
    if (!head) return fail(Errc::incompatible, "a later release wrote this log");
    head_ = std::move(*head);
    if ((answer->kind & LogAnswer::kIsOnAll) != 0) head_.saved = stamp_;
  }
  trouble_ = LogTrouble::none;
  source_ = answer->source;
  read_from(0);
  ask_at_ = kLongAgo;
  return {};
}

void LogReader::read_from(std::size_t run) {
  forget_asks();
  records_.emplace(
      LogHead{{head_.runs.begin() + static_cast<std::ptrdiff_t>(run), head_.runs.end()}});
}

void LogReader::post_page_asks(bool may_pull_ahead) {
  while (asks_.size() < kLogDeskPlaces) {
    const RunId run = asks_.empty() ? records_->wanted().run : asks_.back().run;
    PageNumber first =
        asks_.empty() ? records_->wanted().first : asks_.back().first + asks_.back().pages;
    auto named = std::ranges::find(head_.runs, run, &NamedPages::run);
    if (first == named->end) {
      if (++named == head_.runs.end()) return;
      first = named->first;
    }
    const auto pages = std::min<PageNumber>(named->end - first, access_.room.place_pages());
    const auto following =
        std::min<PageNumber>(named->end - first - pages, may_pull_ahead ? UINT16_MAX : 0);
    post({.pages = static_cast<std::uint16_t>(pages),
          .following = static_cast<std::uint16_t>(following),
          .run = named->run,
          .first = first});
  }
}

Result<> LogReader::copy_pages(Time now) {
  if (now < ask_at_ || !keep_desk(now)) return fail(Errc::empty);
  if (!asks_.empty() && taken_ == asks_.front().pages) {
    asks_.pop_front();
    taken_ = 0;
  }
  // A turn lasts until it has brought pages, so that readers get on however slow their source is.
  const bool is_wanted = is_desk_wanted(now);
  if (!is_wanted || !has_had_pages_ || now - seated_at_ < kTurn) {
    post_page_asks(!is_wanted);
    awaited_at_ = now;
  } else if (has_wound_down(now)) {
    ask_again_later(now);
    return fail(Errc::empty);
  }
  const std::optional<LogAnswer> answer = first_answer();
  if (!answer) return fail(Errc::empty);
  if (answer->trouble != LogTrouble::none) return meet_trouble(answer->trouble, now);
  trouble_ = LogTrouble::none;
  source_ = answer->source;
  const std::uint32_t count = std::min(asks_.front().pages - taken_, kPagesCopiedAtOnce);
  copied_.resize(count * kPageBytes);
  access_.copy(first_area() + taken_ * kPageBytes, copied_);
  taken_ += count;
  has_had_pages_ = true;
  unfed_ = copied_;
  return {};
}

Result<std::optional<Bytes>> LogReader::try_next(Time now) {
  for (;;) {
    if (const std::optional<Bytes> record = records_->next()) return record;
    if (records_->status() != PageReader::Status::reading || refusals_ == kMostRefusals) {
      give_back_desk();
      if (records_->status() == PageReader::Status::done) return std::nullopt;
      return fail(Errc::io, "the log's pages are not those that its head names");
    }
    if (unfed_.empty()) {
      if (const Result<> copied = copy_pages(now); !copied) return fail(copied.error());
    }
    if (records_->feed(unfed_.first(kPageBytes))) {
      unfed_ = unfed_.subspan(kPageBytes);
      refusals_ = 0;
    } else {
      ++refusals_;
      forget_asks();
    }
  }
}

}  // namespace hearsay
