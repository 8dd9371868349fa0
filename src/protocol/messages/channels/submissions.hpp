// Takes workers' messages out of their rings, as far as the turn has time.
#pragma once

#include "protocol/messages/channels/outbound.hpp"

namespace hearsay {

// Workers take turns. A message that there is no time for stays in its ring, where it costs
// nothing.
class Submissions {
 public:
  Submissions(Context& context, Outbound& outbound) : context_(context), outbound_(outbound) {}

  // Call once a turn, before the others. New messages give way to those that are under way: to any
  // that wait to be written, and to arrivals that are far behind, since outcomes come among those.
  void begin(Time arrivals_delay) {
    Turn& turn = context_.turn;
    turn.begin_slice(Chore::taking, turn.was_cut(Chore::writing)  ? 0
                                    : arrivals_delay > kFarBehind ? turn.slice() / 8
                                                                  : turn.slice());
    outbound_.begin_polls();
  }

  void note(Resident& resident) {
    // First, so that the messages which it waits for are among those that are due.
    std::atomic<std::uint8_t>& flushes = resident.mailbox.header->flushes;
    const bool is_flushing = flushes.load() != 0 && flushes.exchange(0) != 0;
    for (Port* port : resident.ports_in_use()) {
      const std::uint64_t count = port->outbox.due_in_turn();
      if (count == 0 && !is_flushing) continue;
      (port->track() == Track::ordinary ? due_ : side_).push_back({port, count, is_flushing});
    }
  }

  // Calls `on_taken(port, count)` after each batch, and returns how many it took in all. The side
  // tracks are small, and never wait.
  template <class OnTaken>
  std::uint64_t take(OnTaken on_taken) {
    std::uint64_t all = 0;
    const auto take_some = [&](Due& one, std::uint64_t most) {
      const std::uint64_t count = std::min(one.count, most);
      if (count != 0) {
        outbound_.poll(*one.port, count);
        on_taken(*one.port, count);
      }
      all += count;
      one.count -= count;
      if (one.count == 0 && one.is_flushing) outbound_.flush(*one.port);
    };
    for (Due& one : side_) take_some(one, one.count);
    side_.clear();
    const auto is_next = [&](const Due& one) { return one.port->id == next_; };
    std::ranges::rotate(due_, std::ranges::find_if(due_, is_next));
    next_ = kNoReceiver;
    while (!due_.empty() && next_ == kNoReceiver) {
      for (Due& one : due_) {
        if (one.count == 0 || context_.turn.has_time()) {
          take_some(one, kTakenAtOnce);
        } else if (next_ == kNoReceiver) {
          next_ = one.port->id;
        }
      }
      std::erase_if(due_, [](const Due& one) { return one.count == 0; });
    }
    for (const Due& one : due_) {
      if (one.is_flushing) one.port->resident.mailbox.header->flushes.store(1);
    }
    due_.clear();
    outbound_.end_polls();
    return all;
  }

 private:
  static constexpr Time kFarBehind = 400 * kMillisecond;
  static constexpr std::uint64_t kTakenAtOnce = 256;

  struct Due {
    Port* port = nullptr;
    std::uint64_t count = 0;
    bool is_flushing = false;  // The worker waits for all of its outcomes.
  };

  Context& context_;
  Outbound& outbound_;
  std::vector<Due> due_;
  std::vector<Due> side_;
  WorkerId next_ = kNoReceiver;  // The first that the last turn had no time for.
};

}  // namespace hearsay
