// Paces the backlogs of sessions that were interrupted. When a third of the fleet comes back, every
// machine has seconds of messages for each of them. Sent at once, they would keep every agent busy
// and every link full, ahead of the messages between workers that were never touched.
#pragma once

#include <vector>

#include "protocol/common/context.hpp"

namespace hearsay {

// The sessions that are catching up share one token bucket. A session's bytes count for half after
// each interval, so that any load is soon outrun. A few sessions are not paced at all.
class CatchUp {
 public:
  explicit CatchUp(const TransportTuning& tuning)
      : tuning_(tuning),
        bucket_(tuning.catch_up_bytes_per_second,
                tuning.catch_up_bytes_per_second * seconds_in(kTick)) {}

  // The machine is out of reach, or its agent is new to this one.
  void note_interrupted(MachineId machine, Time now) {
    entry_for(peers_, machine) = {now, now};
    ends_at_ = now + kDoublings * tuning_.catch_up_doubling;
  }
  void tick(Time now, bool has_ample_cpu) {
    const auto is_paced = [&](const Peer& peer) { return is_behind(peer, now); };
    paces_ =
        now < ends_at_ && !has_ample_cpu && std::ranges::count_if(peers_, is_paced) > kFewSessions;
  }

  [[nodiscard]] bool paces(MachineId machine, Time now) const {
    return paces_ && machine < peers_.size() && is_behind(peers_[machine], now);
  }
  // Whether a paced session may take messages now.
  [[nodiscard]] bool admits(MachineId machine, Time now) {
    const bool allowed = bucket_.allows(now);
    if (!allowed) peers_[machine].waited_at = now;
    return allowed;
  }
  void note_filled(MachineId machine, std::size_t bytes, bool more_wait, Time now) {
    Peer& peer = peers_[machine];
    const Time doublings = (now - peer.interrupted_at) / tuning_.catch_up_doubling;
    bucket_.spend(static_cast<double>(bytes >> doublings));
    if (more_wait) peer.waited_at = now;
  }

 private:
  static constexpr Time kDoublings = 4;
  static constexpr std::ptrdiff_t kFewSessions = 4;
  // A backlog shows only once its receivers have been heard of, and have granted room.
  static constexpr Time kShowsWithin = 500 * kMillisecond;

  struct Peer {
    Time interrupted_at = 0;
    Time waited_at = 0;
  };

  [[nodiscard]] bool is_behind(const Peer& peer, Time now) const {
    return peer.interrupted_at != 0 && now - peer.waited_at < kShowsWithin &&
           now - peer.interrupted_at < kDoublings * tuning_.catch_up_doubling;
  }

  const TransportTuning& tuning_;
  Budget bucket_;
  std::vector<Peer> peers_;
  Time ends_at_ = 0;
  bool paces_ = false;
};

}  // namespace hearsay
