// When a worker lately made calls, and how far it had read by then. An agent that looks only once a
// slot can tell from this when a timed message was read, and no message costs anything for it.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>

#include "base/time.hpp"

namespace hearsay {

class RecentCalls {
 public:
  static constexpr Time kLeastRemembered = 15 * kMillisecond;

  // The calls from one sign of life to the next have ended, with so many letters taken in all.
  void note(Time began, std::uint64_t letters_taken) {
    const auto microseconds = static_cast<std::uint64_t>(began / kMicrosecond);
    runs_[microseconds / 1024 % runs_.size()].store(
        microseconds << 32 | static_cast<std::uint32_t>(letters_taken), std::memory_order_relaxed);
  }

  // When the first run of calls began, from `since` on. `life` is when the present one did.
  [[nodiscard]] Time first(Time since, Time life) const {
    return first_that(since, life, [](std::uint32_t) { return true; });
  }
  // The same for the first by whose end so many letters had been taken.
  [[nodiscard]] Time first_to_take(std::uint64_t letters, Time since, Time life) const {
    return first_that(since, life, [&](std::uint32_t taken) {
      return static_cast<std::int32_t>(taken - static_cast<std::uint32_t>(letters)) >= 0;
    });
  }

 private:
  template <class Test>
  [[nodiscard]] Time first_that(Time since, Time life, Test test) const {
    Time first = life;
    for (const auto& run : runs_) {
      const std::uint64_t word = run.load(std::memory_order_relaxed);
      const auto ago = static_cast<std::uint32_t>(life / kMicrosecond - (word >> 32));
      const Time began = life - Time{ago} * kMicrosecond;
      if (word != 0 && began >= since && test(static_cast<std::uint32_t>(word)))
        first = std::min(first, began);
    }
    return first;
  }

  // The low halves of each one's microseconds and letters.
  std::array<std::atomic<std::uint64_t>, 16> runs_;
};

}  // namespace hearsay
