#include "protocol/links/link_health.hpp"

#include <utility>

namespace hearsay {
namespace {

constexpr Time kHeartbeat = 100 * kMillisecond;  // Each end sends about this often.
constexpr Time kStallGrowth = 16;
constexpr Time kLateSilence = 260 * kMillisecond;
constexpr Time kDownSilence = 400 * kMillisecond;
constexpr Time kFirstAnswer = 10 * kMillisecond;

}  // namespace

void LinkHealth::start(Time round_trip, Time now) {
  heard_at_ = now;
  first_round_trip_ = round_trip;
  answer_ = Delay(round_trip + kFirstAnswer);
}

void LinkHealth::note_frame(Time held, Time deaf_for, Time now) {
  // A heartbeat may itself be late, by a slot or a short stall.
  if (deaf_for < peer_deaf_for_) held = std::max(held, peer_deaf_for_ - 2 * kHeartbeat);
  peer_deaf_for_ = std::min(deaf_for, now - awake_since_);
  if (held < longest_held_ && now - held_at_ < tuning_.congestion_memory) return;
  longest_held_ = held;
  held_at_ = now;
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

// What came during a short stall is read before the link is judged, so its silence still counts:
// a machine that keeps stalling would otherwise be the last to see its links die. After a long
// stall, the peer gets time to send and to hear the next heartbeat, but only once until it is
// heard.
void LinkHealth::forgive(Time stall, bool starved, Time now) {
  if (starved) heard_at_ = std::min(heard_at_ + stall, now);
  if (stall >= 2 * kHeartbeat) {
    heard_at_ = std::min(heard_at_ + stall, now);
    if (!std::exchange(was_forgiven_, true)) heard_at_ = std::max(heard_at_, now - kHeartbeat);
    awake_since_ = now;
  }
  if (waiting_since_ != 0) waiting_since_ = std::min(waiting_since_ + stall, now);
  if (blocked_at_ != kEndOfTime) blocked_at_ += stall;
}

// Each direction is timed where it ends, so neither a long path nor a queue on it counts.
Time LinkHealth::silent_for(Time now) const { return std::max(deaf_for(now), peer_deaf_for_); }

// TCP stalls when packets are lost, for twice as long with each loss in a row. So a link that has
// lately held frames up and then delivered them is given longer. Mere delay earns it nothing: until
// a dead link is down, all that is sent to the machines behind it gathers at its end.
Time LinkHealth::expected_stall() const {
  // One whose frames wait, or that is too new to tell, most likely shares the other's full queue.
  const bool shares = is_delayed() || network_.least() == 0;
  const Time held = std::max(longest_held_, shares ? held_nearby_ : 0);
  return std::clamp<Time>(kStallGrowth * (held - tuning_.harmless_stall), 0, tuning_.longest_stall);
}

Time LinkHealth::silence_timeout() const {
  // Silence does not grow with a queue, but the first frames of a link need a round trip.
  return kDownSilence + 2 * std::min(answer_.smoothed(), first_round_trip_ + kHeartbeat) +
         expected_stall();
}

// An answer to an earlier frame also ends a wait, so answers can seem quicker than a round trip.
Time LinkHealth::slack() const {
  return std::max(2 * answer_.smoothed(), std::min(network_.smoothed(), kHeartbeat)) +
         4 * network_.deviation() + expected_stall() / 4;
}

LinkVerdict LinkHealth::judge(Time now, Time answer_within) {
  is_given_up_ = is_given_up_ || down_for(now) > 0;
  if (is_given_up_) return LinkVerdict::down;
  if (silent_for(now) > kLateSilence + slack() ||
      overdue_for(now) > answer_within + 2 * kMillisecond)
    return LinkVerdict::late;
  // A window that is only too small has doubled a round trip later.
  const bool stands = blocked_at_ < now - answer_.smoothed() - tuning_.standing_time;
  return stands ? LinkVerdict::queueing : LinkVerdict::clear;
}

}  // namespace hearsay
