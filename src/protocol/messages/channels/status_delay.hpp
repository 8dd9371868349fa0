// Decides how long a status may wait for a message that is going its way.
#pragma once

#include "protocol/messages/channels/channel_wire.hpp"

namespace hearsay {

// Waiting saves frames and wake-ups. But a sender may be waiting too, for an outcome or for room,
// and a machine that hears on only a few channels has few frames to save. In a fleet without
// relays, a machine whose workers wait tells its neighbours so.
class StatusDelay {
 public:
  // The least time between two such words. Each holds for twice as long.
  static constexpr Time kAwaitingGap = 500 * kMillisecond;

  [[nodiscard]] Time get(Time now) const {
    return is_hurried_ ? 0 : now < awaited_until_ ? if_awaited_ : otherwise_;
  }

  void note_arrival(ChannelName name) {
    if (heard_on_.size() <= kFewChannels && std::ranges::count(heard_on_, name) == 0)
      heard_on_.push_back(name);
  }
  // For good, since the agent is stopping.
  void hurry() { is_hurried_ = true; }
  void note_awaited(Time now) { awaited_until_ = now + 2 * kAwaitingGap; }

  // A thrifty status waits as long as the acknowledgement of its message, so one segment has both.
  void tick(bool batching, bool relayed, Time ack_delay) {
    otherwise_ = batching || heard_on_.size() > kFewChannels ? ack_delay : kPrompt;
    if_awaited_ = batching || relayed ? otherwise_ : kPrompt;
    heard_on_.clear();
  }

 private:
  static constexpr std::size_t kFewChannels = 4;
  static constexpr Time kPrompt = kMillisecond;

  std::vector<ChannelName> heard_on_;  // Since the last tick, until they are more than a few.
  bool is_hurried_ = false;
  Time awaited_until_ = 0;
  Time if_awaited_ = kPrompt;
  Time otherwise_ = kPrompt;
};

}  // namespace hearsay
