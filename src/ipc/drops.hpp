// What a mailbox holds about dropped messages: those that expired or were purged in its queue.
//
// Both sides drop. The worker skips such a letter when it reaches it. The agent, which must not
// wait for a paused worker, voids a channel up to a mark. So what was not handed over is always a
// gap that ends at one of those two marks, and starts after the last message that was. A message
// that was handed over and then rejected is a gap too, whose fate is `unknown`.
#pragma once

#include <algorithm>
#include <optional>

#include "base/time.hpp"
#include "base/worker_ids.hpp"
#include "ipc/latch.hpp"
#include "ipc/mark.hpp"

namespace hearsay {

// A letter, and how many its channel had queued up to it, modulo 2^32. Marks may have gaps.
struct Place {
  Mark mark;
  std::uint32_t ordinal = 0;
};

// Counts the entries of a ring, `Mailbox::gaps`. The worker adds one before it hands over the
// message that follows a gap, and before it confirms past a rejected one. The agent moves them to
// its table.
struct GapLog {
  static constexpr std::uint16_t kCapacity = 1024;  // Fewer in a compact mailbox.

  std::atomic<std::uint64_t> written;  // Worker.
  std::atomic<std::uint64_t> taken;    // Agent: the places of these may be used again.
};

// A range of one channel that holds every rejection which found that ring full.
struct Unlogged {
  static constexpr std::uint32_t kAll = 0xffffffff;

  Mark through;
  std::uint32_t count = 0;

  static Unlogged of(Mark after, Mark through) {
    const bool fits =
        after.incarnation == through.incarnation && through.number - after.number < kAll;
    return {through, fits ? static_cast<std::uint32_t>(through.number - after.number) : kAll};
  }
  [[nodiscard]] Mark after() const {
    if (count == kAll || count > through.number) return {};
    return {through.incarnation, through.number - count};
  }
};

// An order to drop the letters of one sender, or of all, that arrived before a time. Any process
// may put one in a free place. The agent frees the place once it has voided all that it covers.
class Purges {
 public:
  static constexpr WorkerId kAnySender = 0xffff;
  // The time in milliseconds, above the low bits of the sender's public id. 0 is none.
  using Order = std::uint64_t;
  static constexpr Order kSenders = 1 << 24;
  using Orders = std::array<Order, 8>;
  struct Ticket {
    std::size_t place = 0;
    std::uint64_t count_before = 0;
  };

  static Order order(WorkerId sender, Time before) {
    return static_cast<Order>(std::max<Time>(before / kMillisecond, 1)) * kSenders +
           sender % kSenders;
  }
  static Time time_of(Order order) { return static_cast<Time>(order / kSenders * kMillisecond); }
  // The place of the first order that covers the letter.
  static std::optional<std::size_t> covering(const Orders& orders, WorkerId sender,
                                             Time arrived_at) {
    for (std::size_t place = 0; place < orders.size(); ++place) {
      const Order named = orders[place] % kSenders;
      if (arrived_at < time_of(orders[place]) &&
          (named == sender % kSenders || named == kAnySender))
        return place;
    }
    return std::nullopt;
  }

  // Nothing if no place is free. Places are taken in turn, so that a count stays as it is for a
  // while after its order is done.
  std::optional<Ticket> add(Order order) {
    for (std::size_t tries = 0; tries < places_.size(); ++tries) {
      const std::size_t place = turn_.fetch_add(1) % places_.size();
      const Ticket ticket{place, counts_[place].load()};
      if (Order free = 0; places_[place].compare_exchange_strong(free, order)) return ticket;
    }
    return std::nullopt;
  }
  // Call once for each letter that the order in that place drops.
  void count(std::size_t place) { counts_[place].fetch_add(1, std::memory_order_relaxed); }
  [[nodiscard]] std::uint64_t dropped(Ticket ticket) const {
    return counts_[ticket.place].load() - ticket.count_before;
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
  std::array<std::atomic<std::uint64_t>, Orders().size()> counts_;
  std::atomic<std::uint64_t> turn_;
};

struct Drops {
  // Set for good, by whoever is about to drop or order a purge. Until then nobody looks further.
  alignas(64) std::atomic<std::uint32_t> any;
  std::atomic<std::uint32_t> may_expire;  // Agent: the queue may hold a letter that expires.
  // Set by whoever drops a letter that names third parties. The worker clears it, and says so with
  // its next message.
  std::atomic<bool> entries_dropped;
  // Agent: of the letters that the queue still counts, those that are void.
  std::atomic<std::uint64_t> void_letters;
  alignas(64) Purges purges;
  alignas(64) GapLog log;

  void begin() {
    if (any.load() == 0) any.store(1);
  }
  // Nothing if too many purges are under way.
  std::optional<Purges::Ticket> purge(Purges::Order order) {
    begin();
    return purges.add(order);
  }
};

}  // namespace hearsay
