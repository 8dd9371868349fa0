#include "protocol/state/page_pace.hpp"

#include "ipc/log_format.hpp"

namespace hearsay {
namespace {

// So that a record is one piece of its lane, and any receiver has room for it.
constexpr std::size_t kMostPagesInARecord = 7;
constexpr std::size_t kLeastWindow = 8 * kPageBytes;
constexpr std::size_t kMostWindow = 8 << 20;
// Waking more often would cost more than it smooths.
constexpr Time kLeastGap = 100 * kMicrosecond;
// Over a shorter time, the agents' own turns would pass for a queue.
constexpr Time kLeastRound = 2 * kMillisecond;
// Over this, pages yield even to a delay that is not theirs. Less is excused for a while.
constexpr Time kMostExcused = 2 * kMillisecond;
constexpr Time kRoundsExcused = 128;
// A queue lasts, where a busy host's delay mostly passes.
constexpr unsigned kLateRoundsToCut = 2;
// Cuts have not helped, unless so many rounds in between were on time.
constexpr unsigned kFruitlessCuts = 2;
constexpr unsigned kRoundsOfRelief = 4;
// A long delay that outlasts several cuts is the way's own.
constexpr unsigned kMostLateRounds = 4;
// What a cut takes is back by then. If no queue has come, there may be much more room.
constexpr unsigned kRoundsToRegain = 24;

}  // namespace

void PagePace::follow(const Lane& lane, Time now) {
  due_ = kEndOfTime;
  Time sent_at = kLongAgo;
  for (; !sent_.empty() && sent_.front().end <= lane.acked(); sent_.pop_front()) {
    in_flight_ -= sent_.front().bytes;
    if (sent_.front().end > untimed_until_) sent_at = sent_.front().at;
  }
  if (sent_at <= cut_at_) return;
  const Time sample = std::max(now - sent_at, kMicrosecond);
  least_ = std::min(least_, sample);
  if (!round_) round_ = {now, sample, sample};
  round_->quickest = std::min(round_->quickest, sample);
  round_->slowest = std::max(round_->slowest, sample);
  if (now - round_->began_at >= std::max(least_, kLeastRound)) end_round(now);
}

void PagePace::end_round(Time now) {
  const auto [began_at, quickest, slowest] = *std::exchange(round_, std::nullopt);
  const bool was_limit = std::exchange(has_held_back_, false);
  const bool is_starting = cut_at_ == 0;
  if (!is_starting)
    spread_ += (std::min(slowest - quickest, 4 * std::max(least_, kLeastRound)) - spread_) / 16;
  const Time queued = quickest - least_;
  excused_ -= excused_ / kRoundsExcused;
  // Busy hosts answer unevenly, and a queue that is lost in that holds up nobody.
  const Time allowed = std::max({tuning_.queueing_allowed, least_ / 8, spread_, excused_});
  if (queued <= allowed) {
    late_rounds_ = 0;
    if (calm_rounds_ >= kRoundsOfRelief) cuts_ = 0;
    // A careful step adds a sixth of the queue that is allowed.
    const auto careful = static_cast<std::size_t>(std::clamp<Time>(6 * least_ / allowed, 8, 64));
    const std::size_t share = is_starting ? 4 : ++calm_rounds_ > kRoundsToRegain ? 8 : careful;
    if (was_limit) window_ += window_ / share;
  } else if (cuts_ >= kFruitlessCuts && queued < kMostExcused) {
    // They have not helped, so the delay is another's: a relay's, or that of agents that work in
    // slots.
    window_ = uncut_window_;
    excused_ = std::min((slowest - least_) * 3 / 2, kMostExcused);
    late_rounds_ = cuts_ = 0;
  } else if (++late_rounds_ > kMostLateRounds) {
    least_ = quickest;
  } else if (late_rounds_ >= kLateRoundsToCut || is_starting) {
    if (cuts_++ == 0) uncut_window_ = window_;
    // What was queued, and a little more.
    const auto in_transit =
        static_cast<std::size_t>(static_cast<Time>(window_) * least_ / quickest);
    window_ = std::max(in_transit / 16 * 15, window_ / 2);
    calm_rounds_ = 0;
    cut_at_ = now;
  }
  window_ = std::clamp(window_, kLeastWindow, kMostWindow);
}

std::size_t PagePace::take_pages(Time now) {
  if (in_flight_ < window_ + window_ / 8 && free_at_ <= now) {
    // A message waits for the record before it, so that has only what one gap pays for.
    const auto gaps = static_cast<std::size_t>(std::max<Time>(least() / kLeastGap, 4));
    return std::min(window_ / gaps / kPageBytes + 1, kMostPagesInARecord);
  }
  has_held_back_ = true;
  if (free_at_ > now) due_ = std::max(free_at_, now + kLeastGap);
  return 0;
}

// A late turn makes up for a little of the time that it has lost.
void PagePace::note_sent(Lane& lane, std::size_t pages, Time now) {
  free_at_ = std::max(free_at_, now - std::max(least() / 8, 2 * kLeastGap)) +
             static_cast<Time>(pages * kPageBytes) * least() / static_cast<Time>(window_);
  sent_.push_back({lane.end(), now, pages * kPageBytes});
  in_flight_ += pages * kPageBytes;
  // It is then answered at once.
  lane.probe();
}

}  // namespace hearsay
