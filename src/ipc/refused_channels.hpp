// The channels on which a worker's sends are refused because it has not read their outcomes. Such
// a channel may have no message under way, so its agent could not tell that it is stuck.
#pragma once

#include "base/time.hpp"
#include "fleet/fleet.hpp"
#include "ipc/latch.hpp"

namespace hearsay {

// Written by the worker. All-zero memory is an empty set.
class RefusedChannels {
 public:
  void add(WorkerId receiver, Time now) {
    words_[receiver / 64].fetch_or(bit_of(receiver), std::memory_order_relaxed);
    if (since() == 0) since_.store(now, std::memory_order_relaxed);
  }
  // Reading the outcomes frees every channel at once.
  void clear() {
    if (since() == 0) return;
    for (auto& word : words_) word.store(0, std::memory_order_relaxed);
    since_.store(0, std::memory_order_relaxed);
  }

  // When the first of them was refused, or 0 if there is none.
  [[nodiscard]] Time since() const { return since_.load(std::memory_order_relaxed); }
  [[nodiscard]] bool has(WorkerId receiver) const {
    return (words_[receiver / 64].load(std::memory_order_relaxed) & bit_of(receiver)) != 0;
  }

 private:
  std::atomic<Time> since_;
  std::array<std::atomic<std::uint64_t>, blocks_for(kMaxWorkers)> words_;
};

}  // namespace hearsay
