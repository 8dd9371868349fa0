// The sends that wait for room, in the order in which they began to.
#pragma once

#include <algorithm>
#include <array>
#include <hearsay/types.hpp>
#include <span>

#include "base/time.hpp"

namespace hearsay {

// Room is freed a little at a time, so small sends could take it all, for ever. They therefore give
// way to a larger one that has waited longer on their channel, once they have overtaken it by its
// own size. That is more than it leaves unused of a channel that stands still, whose moving again
// may depend on them. Busy channels likewise give way to a send on an idle one. A claim is known by
// its channel and size, and lasts for a stated time, so a binding's wait can span many calls and
// end unannounced.
class RoomClaims {
 public:
  [[nodiscard]] bool empty() const { return count_ == 0; }

  // One that is there already keeps its place. Past the capacity, a send takes its chances.
  void claim(WorkerId receiver, std::size_t blocks, Time until) {
    for (Entry& entry : entries()) {
      if (entry.receiver != receiver || entry.blocks != blocks) continue;
      entry.until = std::max(entry.until, until);
      return;
    }
    if (count_ < entries_.size()) entries_[count_++] = {receiver, blocks, until};
  }
  // Such a send has been accepted.
  void settle(WorkerId receiver, std::size_t blocks) {
    for (Entry& entry : entries()) {
      if (entry.receiver == receiver && entry.blocks > blocks) entry.overtaken += blocks;
      if (entry.receiver != receiver) entry.passed += blocks;
    }
    erase_if([&](const Entry& one) { return one.receiver == receiver && one.blocks == blocks; });
  }
  void expire(Time now) {
    erase_if([&](const Entry& one) { return one.until <= now; });
  }

  // Claims of more than `most` blocks do not count, since no giving way would make room for them.
  [[nodiscard]] bool must_give_way(WorkerId receiver, std::size_t blocks, std::size_t most) {
    for (const Entry& entry : entries()) {
      if (entry.receiver != receiver) continue;
      if (entry.blocks == blocks) return false;
      if (entry.blocks > blocks && entry.blocks <= most && entry.overtaken >= entry.blocks)
        return true;
    }
    return false;
  }
  // Whether other channels have passed a claim by so many blocks, and `is_owed(its receiver)`.
  template <class IsOwed>
  [[nodiscard]] bool has_passed_over(std::size_t blocks, IsOwed is_owed) {
    return std::ranges::any_of(entries(), [&](const Entry& entry) {
      return entry.passed >= blocks && is_owed(entry.receiver);
    });
  }
  // Those that even so have no room, by `has_room(its receiver, its blocks)`, may be passed again.
  template <class HasRoom>
  void forgive(std::size_t blocks, HasRoom has_room) {
    for (Entry& entry : entries()) {
      if (entry.passed >= blocks && !has_room(entry.receiver, entry.blocks)) entry.passed = 0;
    }
  }

 private:
  struct Entry {
    WorkerId receiver = 0;
    std::size_t blocks = 0;
    Time until = 0;
    std::size_t overtaken = 0;  // By this many blocks of smaller sends.
    std::size_t passed = 0;     // And by this many on other channels.
  };

  std::span<Entry> entries() { return std::span(entries_).first(count_); }
  template <class Predicate>
  void erase_if(Predicate is_over) {
    const std::span<Entry> all = entries();
    count_ = std::remove_if(all.begin(), all.end(), is_over) - all.begin();
  }

  std::size_t count_ = 0;
  std::array<Entry, 64> entries_;
};

}  // namespace hearsay
