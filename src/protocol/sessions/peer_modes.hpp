// Whether each machine can be sent to, and how freely.
#pragma once

#include "protocol/routing/routes.hpp"

namespace hearsay {

enum class PeerMode : std::uint8_t {
  unreachable,  // No route leads there, and only in this mode do messages for it time out.
  // A route has just come, or a new agent. When a third of the fleet comes back, every machine has
  // seconds of messages for each of them. Sent at once, they would keep every agent busy and every
  // link full, ahead of the messages between workers that were never touched.
  resuming,
  open,
};

class PeerModes {
 public:
  explicit PeerModes(const TransportTuning& tuning) : tuning_(tuning) {}

  // Call when routes have changed, and each tick. `hops` gives 0 for a machine with no route.
  void review(std::size_t machines, const std::function<unsigned(MachineId)>& hops, Time now);
  void note_restart(MachineId machine) { entry_for(peers_, machine).mode = PeerMode::unreachable; }
  // More waits for the machine than its session could take.
  void note_backlog(MachineId machine, Time now) { entry_for(peers_, machine).backlog_at = now; }

  [[nodiscard]] PeerMode mode(MachineId machine) const {
    return machine < peers_.size() ? peers_[machine].mode : PeerMode::unreachable;
  }
  [[nodiscard]] std::size_t resuming() const { return resuming_; }
  // Whether it still has the backlog with which it resumed. That can outlast the mode.
  [[nodiscard]] bool lags(MachineId machine) const {
    return machine < peers_.size() && peers_[machine].lags;
  }
  [[nodiscard]] std::size_t lagging() const { return lagging_; }
  [[nodiscard]] std::size_t in_reach() const { return resuming_ + open_; }
  // Whether most of the machines that were lately in reach are now out of it, or resuming.
  [[nodiscard]] bool is_behind() const { return 2 * open_ < known_; }
  // The last time at which the machine is known to have been in reach, or 0.
  [[nodiscard]] Time reachable_at(MachineId machine, Time now) const;

 private:
  struct Peer {
    PeerMode mode = PeerMode::unreachable;
    bool was_open = false;  // When it last had a route.
    bool lags = false;
    Time routed_at = 0;
    Time resumed_at = 0;
    Time backlog_at = 0;
  };

  const TransportTuning& tuning_;
  std::vector<Peer> peers_;
  std::size_t resuming_ = 0;
  std::size_t open_ = 0;
  std::size_t lagging_ = 0;
  std::size_t known_ = 0;
};

}  // namespace hearsay
