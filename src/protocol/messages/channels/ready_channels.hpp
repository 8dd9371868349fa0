// The channels that have messages to write for one machine, in the order of their turns.
#pragma once

#include "protocol/messages/channels/channel_wire.hpp"

namespace hearsay {

// Thousands may wait while there is room or time for a few, so a round costs only what it visits.
class ReadyChannels {
 public:
  [[nodiscard]] bool empty() const { return names_.empty(); }
  // A round may overwrite those that it has visited.
  [[nodiscard]] std::span<ChannelName> all() {
    return {names_.data() + passed_, names_.size() - passed_};
  }

  void push_back(ChannelName name) { names_.push_back(name); }
  // A round has `visited` the first so many, and has left those that it `kept` at the front. Of
  // those, the first that were `served` go to the back.
  void end_round(std::size_t visited, std::size_t kept, std::size_t served) {
    for (std::size_t index = 0; index < served; ++index) push_back(names_[passed_ + index]);
    const std::span<ChannelName> round = all();
    std::ranges::move_backward(round.subspan(served, kept - served), round.begin() + visited);
    passed_ += static_cast<std::uint32_t>(visited - (kept - served));
    if (2 * std::size_t{passed_} >= names_.size())
      names_.erase(names_.begin(), names_.begin() + std::exchange(passed_, 0));
  }

 private:
  ChannelList<2> names_;
  std::uint32_t passed_ = 0;  // So many at the front no longer count. It is less than half.
};

}  // namespace hearsay
