// The one verdict on a link, and the timers behind it, which follow what the link has measured.
#pragma once

#include "protocol/common/delay.hpp"
#include "protocol/tuning/network.hpp"

namespace hearsay {

enum class LinkVerdict : std::uint8_t {
  clear,
  // Segments have kept waiting for it, so their sources are asked to send less. Delay alone is not
  // that: a slow tunnel or a stalled host does not get faster when less is sent.
  queueing,
  late,  // An answer is overdue, so segments go round it. Only this machine knows.
  down,  // No byte has passed for long, in one direction or both. The fleet is told.
};

class LinkHealth {
 public:
  explicit LinkHealth(const LinkTuning& tuning) : tuning_(tuning) {}

  // `round_trip` is a first guess.
  void start(Time round_trip, Time now);
  // Any byte counts, since on a slow path one frame can take seconds.
  void note_heard(Time now) {
    heard_at_ = now;
    was_forgiven_ = is_given_up_ = false;
  }
  // A frame is read that the network held up for `held`. When the peer wrote it, it had heard
  // nothing for `deaf_for`.
  void note_frame(Time held, Time deaf_for, Time now);
  void note_sent(std::size_t bytes, bool awaits_answer, Time now);
  void note_peer_read(std::uint64_t total, Time now);
  // Less the time that the frames may have waited for either agent.
  void note_round_trip(Time sample) { network_.note(sample); }
  // Another link has lately held a frame up for this long.
  void note_held_nearby(Time held) { held_nearby_ = held; }
  // Segments wait because the link can take no more, until it has sent all of them.
  void note_blocked(Time now) { blocked_at_ = std::min(blocked_at_, now); }
  void note_drained() { blocked_at_ = kEndOfTime; }
  // After a gap of this agent's own, the peer is not to blame. The neighbours of a `starved` one
  // most likely share its host, and were stalled too.
  void forgive(Time stall, bool starved, Time now);

  // One that is down stays so until it is heard, or it would bring back routes to the dead.
  [[nodiscard]] LinkVerdict judge(Time now, Time answer_within);
  // How long it has owed an answer, beyond what its way usually takes.
  [[nodiscard]] Time overdue_for(Time now) const {
    return awaits_answer() ? now - waiting_since_ - slack() : 0;
  }
  // How long it has been down, or less than 0.
  [[nodiscard]] Time down_for(Time now) const { return silent_for(now) - silence_timeout(); }
  // It would be down by now if it had not lately stalled and recovered, and no queue explains that.
  [[nodiscard]] bool is_reprieved(Time now) const {
    return down_for(now) + expected_stall() > 0 && !is_delayed();
  }
  [[nodiscard]] Time silent_for(Time now) const;  // In either direction.
  [[nodiscard]] Time deaf_for(Time now) const { return now - heard_at_; }
  [[nodiscard]] std::uint64_t sent() const { return sent_; }
  [[nodiscard]] std::uint64_t unread() const { return sent_ - peer_read_; }
  [[nodiscard]] bool awaits_answer() const { return waiting_since_ != 0; }
  // How long the peer usually takes to answer.
  [[nodiscard]] Time answer_time() const { return answer_.smoothed(); }
  [[nodiscard]] Time longest_held() const { return longest_held_; }
  // By how much the network's round trip now exceeds its best.
  [[nodiscard]] Time added_delay() const { return network_.smoothed() - network_.least(); }
  // By a queue or by a slow path: there is no telling which.
  [[nodiscard]] bool is_delayed() const { return added_delay() > tuning_.harmless_delay; }

 private:
  [[nodiscard]] Time slack() const;
  [[nodiscard]] Time expected_stall() const;
  [[nodiscard]] Time silence_timeout() const;

  const LinkTuning& tuning_;
  // peer_read_ <= sent_
  std::uint64_t sent_ = 0;
  std::uint64_t peer_read_ = 0;
  std::uint64_t first_awaited_ = 0;  // Where the oldest and newest unanswered frames start.
  std::uint64_t last_awaited_ = 0;
  Time waiting_since_ = 0;
  Time first_round_trip_ = 0;
  Time heard_at_ = 0;
  bool was_forgiven_ = false;  // For a long stall, since then.
  bool is_given_up_ = false;
  Time peer_deaf_for_ = 0;
  Time awake_since_ = 0;   // The end of this agent's last long gap.
  Time longest_held_ = 0;  // Of the frames that got through lately, either way.
  Time held_at_ = 0;
  Time held_nearby_ = 0;
  Time blocked_at_ = kEndOfTime;
  Delay answer_{0};
  Delay network_{0};
};

}  // namespace hearsay
