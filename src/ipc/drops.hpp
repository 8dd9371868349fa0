// What a mailbox holds about dropped messages: those that expired or were purged in its queue.
//
// Both sides drop. The worker skips such a letter when it reaches it. The agent, which must not
// wait for a paused worker, voids a channel up to a mark. So what was not handed over is always a
// gap that ends at one of those two marks, and starts after the last message that was.
#pragma once

#include <algorithm>

#include "base/time.hpp"
#include "ipc/latch.hpp"
#include "ipc/mark.hpp"

namespace hearsay {

// A letter, and how many its channel had queued up to it, modulo 2^32. Marks may have gaps.
struct Place {
  Mark mark;
  std::uint32_t ordinal = 0;
};

// The messages after `after`, up to `through`, were never handed over.
struct Gap {
  Mark after;
  Mark through;
  WorkerId sender = 0;
};

// Written by the worker, before it hands over the message that follows a gap. The oldest entries
// are overwritten, so that a sender which is out of reach holds nobody up. They are
// `Mailbox::gaps`.
struct GapLog {
  static constexpr std::uint16_t kCapacity = 1024;  // Fewer in a compact mailbox.

  std::atomic<std::uint64_t> written;
};

// An order to drop the letters of one sender, or of all, that arrived before a time. Any process
// may put one in a free place. The agent frees the place once it has voided all that it covers.
class Purges {
 public:
  static constexpr WorkerId kAnySender = 0xffff;
  using Order = std::uint64_t;  // The time in milliseconds, above the sender's 16 bits. 0 is none.
  using Orders = std::array<Order, 8>;

  static Order order(WorkerId sender, Time before) {
    return static_cast<Order>(std::max<Time>(before / kMillisecond, 1)) << 16 | sender;
  }
  static Time time_of(Order order) { return static_cast<Time>((order >> 16) * kMillisecond); }
  static bool covers(const Orders& orders, WorkerId sender, Time arrived_at) {
    return std::ranges::any_of(orders, [&](Order order) {
      const auto named = static_cast<WorkerId>(order);
      return arrived_at < time_of(order) && (named == sender || named == kAnySender);
    });
  }

  // False if no place is free.
  bool add(Order order) {
    return std::ranges::any_of(places_, [&](std::atomic<Order>& place) {
      Order free = 0;
      return place.compare_exchange_strong(free, order);
    });
  }
  void remove(Orders done) {
    for (std::size_t index = 0; index < done.size(); ++index) {
      if (done[index] != 0) places_[index].compare_exchange_strong(done[index], 0);
    }
  }
  [[nodiscard]] Orders load() const {
    Orders orders;
    std::ranges::transform(places_, orders.begin(), [](const auto& place) { return place.load(); });
    return orders;
  }

 private:
  std::array<std::atomic<Order>, Orders().size()> places_;
};

struct Drops {
  // Set for good, by whoever is about to drop or order a purge. Until then nobody looks further.
  alignas(64) std::atomic<std::uint32_t> any;
  std::atomic<std::uint32_t> may_expire;  // Agent: the queue may hold a letter that expires.
  std::atomic<std::uint64_t> purged;      // Agent: the letters that it has voided for purges.
  // Agent: of the letters that the queue still counts, those that are void.
  std::atomic<std::uint64_t> void_letters;
  alignas(64) Purges purges;
  GapLog log;

  void begin() {
    if (any.load() == 0) any.store(1);
  }
  // False if too many purges are under way.
  bool purge(Purges::Order order) {
    begin();
    return purges.add(order);
  }
};

}  // namespace hearsay
