#include "protocol/links/link_health.hpp"

namespace hearsay {
namespace {

// Each end sends about every 100 ms.
constexpr Time kLateSilence = 260 * kMillisecond;
constexpr Time kDownSilence = 400 * kMillisecond;
constexpr Time kFirstAnswer = 10 * kMillisecond;

}  // namespace

void LinkHealth::start(Time round_trip, Time now) {
  heard_at_ = now;
  answer_ = Delay(round_trip + kFirstAnswer);
}

void LinkHealth::note_frame(Time deaf_for, Time now) {
  peer_deaf_for_ = std::min(deaf_for, now - stalled_until_);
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
  total = std::min(total, sent_);
  if (total <= peer_read_) return;
  peer_read_ = total;
  if (waiting_since_ == 0 || total <= first_awaited_) return;
  answer_.note(now - waiting_since_);
  waiting_since_ = total > last_awaited_ ? 0 : now;
  first_awaited_ = total;
}

// Only the stall itself is forgiven, or a machine that keeps stalling would never see a link die.
// After a long one, the peer also gets time to hear the next heartbeat.
void LinkHealth::forgive(Time stall, Time now) {
  heard_at_ = std::min(heard_at_ + stall, now);
  if (stall >= 200 * kMillisecond) {
    heard_at_ = std::max(heard_at_, now - 100 * kMillisecond);
    stalled_until_ = now;
  }
  if (waiting_since_ != 0) waiting_since_ = std::min(waiting_since_ + stall, now);
  if (blocked_at_ != kEndOfTime) blocked_at_ += stall;
}

// Each direction is timed where it ends, so neither a long path nor a queue on it counts.
Time LinkHealth::silent_for(Time now) const { return std::max(deaf_for(now), peer_deaf_for_); }

// Where packets queue they are also lost, and TCP then stalls for many round trips.
Time LinkHealth::silence_timeout() const {
  const Time queue = network_.smoothed() - network_.least();
  const Time stall =
      std::min(tuning_.stall_in_queues * std::max<Time>(0, queue - tuning_.harmless_queue),
               tuning_.longest_stall);
  return kDownSilence + 2 * answer_.smoothed() + stall;
}

LinkVerdict LinkHealth::judge(Time now, Time answer_within) const {
  if (down_for(now) > 0) return LinkVerdict::down;
  const Time slack = 2 * answer_.smoothed() + 4 * network_.deviation();
  if (silent_for(now) > kLateSilence + slack ||
      (waiting_since_ != 0 && now - waiting_since_ > answer_within + 2 * kMillisecond + slack)) {
    return LinkVerdict::late;
  }
  // A window that is only too small has doubled a round trip later.
  const bool stands = blocked_at_ < now - answer_.smoothed() - tuning_.standing_time;
  return stands ? LinkVerdict::queueing : LinkVerdict::clear;
}

}  // namespace hearsay
