#include "protocol/links/link.hpp"

namespace hearsay {

void LinkClock::observe(Time sent_at, Time now) {
  if (now - window_began_ >= kSecond) {
    windows_ = {kEndOfTime, now - window_began_ < 2 * kSecond ? windows_[0] : kEndOfTime};
    window_began_ = now;
  }
  windows_[0] = std::min(windows_[0], now - sent_at);
}

void LinkHealth::note_sent(std::size_t bytes, bool awaits_answer, Time now) {
  if (awaits_answer) {
    if (waiting_since_ == 0) {
      waiting_since_ = now;
      first_awaited_ = sent_;
    }
    last_awaited_ = sent_;
  }
  sent_ += bytes;
}

void LinkHealth::note_peer_read(std::uint64_t total, Time now) {
  if (total <= peer_read_) return;
  peer_read_ = total;
  progress_at_ = now;
  if (waiting_since_ == 0 || total <= first_awaited_) return;
  answer_time_ += (std::min(now - waiting_since_, 200 * kMillisecond) - answer_time_) / 16;
  waiting_since_ = total > last_awaited_ ? 0 : now;
  first_awaited_ = total;
}

// Only the stall itself is forgiven, or a machine that keeps stalling would never see a link die.
// After a long one, the peer also gets time to answer the next heartbeat.
void LinkHealth::forgive(Time stall, Time now) {
  progress_at_ = std::min(progress_at_ + stall, now);
  if (stall >= 200 * kMillisecond) progress_at_ = std::max(progress_at_, now - 100 * kMillisecond);
  if (waiting_since_ != 0) waiting_since_ = std::min(waiting_since_ + stall, now);
}

LinkState LinkHealth::state(Time now, Time answer_within) const {
  // Each end sends at least every 100 ms, so progress is at most about 200 ms apart.
  const Time slack = 2 * answer_time_;
  if (silent_for(now) > 400 * kMillisecond + slack) return LinkState::down;
  const bool late = waiting_since_ != 0 && now - waiting_since_ > answer_within + 2 * kMillisecond +
                                                                      slack + excused_lateness_;
  return late || silent_for(now) > 260 * kMillisecond + slack ? LinkState::suspect : LinkState::up;
}

}  // namespace hearsay
