// Loads the backlogs of several channels together.
#pragma once

#include <boost/container/static_vector.hpp>

#include "protocol/residents/outbox.hpp"

namespace hearsay {

// A channel's messages are a chain, which among many channels has a cache miss at each link. Walked
// in step, the chains' misses overlap, so a message costs less the longer they are.
class BacklogHints {
 public:
  enum class Use : std::uint8_t { departure, release };
  explicit BacklogHints(Use use) : use_(use) {}

  // The messages from `first` up to the mark. A lone one is left to the other hints.
  void add(const Outbox& outbox, const Channel& channel, std::uint32_t first, Mark through) {
    if (first != kNoMessage && first != channel.tail && walks_.size() < walks_.capacity())
      walks_.push_back({&outbox, through, first});
  }
  // Call before each channel's turn.
  void advance() {
    if (turns_++ % kLookaheadSpacing != 0) return;
    for (std::size_t step = 0; step < kMostSteps && walks_.size() > 1; ++step) take_step();
    walks_.clear();
  }

 private:
  static constexpr std::size_t kMostSteps = 32;

  struct Walk {
    const Outbox* outbox = nullptr;
    Mark through;
    std::uint32_t at = 0;
  };

  void take_step() {
    std::size_t kept = 0;
    for (Walk walk : walks_) {
      const Outbox& outbox = *walk.outbox;
      const Waiting& message = outbox.message(walk.at);
      if (use_ == Use::departure) outbox.expect_blocks(walk.at);
      if (message.next == kNoMessage || message.envelope.mark >= walk.through) continue;
      walk.at = message.next;
      use_ == Use::departure ? outbox.expect_message(walk.at) : outbox.expect_ticket(walk.at);
      walks_[kept++] = walk;
    }
    walks_.resize(kept);
  }

  Use use_;
  std::size_t turns_ = 0;
  boost::container::static_vector<Walk, kLookaheadSpacing + 1> walks_;
};

}  // namespace hearsay
