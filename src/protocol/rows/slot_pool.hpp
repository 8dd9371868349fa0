#pragma once

#include <cstdint>
#include <numeric>
#include <vector>

#include "base/assert.hpp"

namespace hearsay {

using Slot = std::uint32_t;
inline constexpr Slot kNoSlot = 0xffffffff;

// Equal places, and how many users each has.
class SlotPool {
 public:
  void reset(std::size_t count) {
    users_.assign(count, 0);
    free_.resize(count);
    std::iota(free_.rbegin(), free_.rend(), 0);
  }

  // There must be a free one. It comes with no user, so `hold` it.
  Slot take() {
    HEARSAY_ASSERT(!free_.empty() && users_[free_.back()] == 0);
    const Slot slot = free_.back();
    free_.pop_back();
    return slot;
  }
  void hold(Slot slot) { ++users_[slot]; }
  // Returns whether that was its last user.
  bool drop(Slot slot) {
    HEARSAY_ASSERT(users_[slot] != 0);
    if (--users_[slot] != 0) return false;
    free_.push_back(slot);
    return true;
  }

  [[nodiscard]] std::size_t size() const { return users_.size(); }
  [[nodiscard]] std::size_t unused() const { return free_.size(); }
  [[nodiscard]] std::size_t users(Slot slot) const { return users_[slot]; }

 private:
  std::vector<std::uint32_t> users_;
  std::vector<Slot> free_;
};

}  // namespace hearsay
