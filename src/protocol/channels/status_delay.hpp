// Decides how long a status may wait for a message that is going its way.
#pragma once

#include "protocol/channels/channel_wire.hpp"

namespace hearsay {

// Waiting saves frames where they are scarce, or cross relays. But a sender may be waiting too, for
// an outcome or for room, and a machine that hears on only a few channels has few frames to save.
class StatusDelay {
 public:
  [[nodiscard]] Time get() const { return delay_; }

  void note_arrival(ChannelName name) {
    if (heard_on_.size() <= kFewChannels && std::ranges::count(heard_on_, name) == 0)
      heard_on_.push_back(name);
  }

  // A thrifty status waits as long as the acknowledgement of its message, so one segment has both.
  void tick(bool batching, bool relayed, Time ack_delay) {
    const bool thrifty = batching || (relayed && heard_on_.size() > kFewChannels);
    delay_ = thrifty ? ack_delay : kMillisecond;
    heard_on_.clear();
  }

 private:
  static constexpr std::size_t kFewChannels = 4;

  std::vector<ChannelName> heard_on_;  // Since the last tick, until they are more than a few.
  Time delay_ = kMillisecond;
};

}  // namespace hearsay
