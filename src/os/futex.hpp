// Sleeping on a word.
#pragma once

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <climits>

#include "os/clock.hpp"

namespace hearsay::os {

// A wake-up reaches only the sleepers with whom it has a bit of its reasons in common.
inline constexpr std::uint32_t kAnyReason = FUTEX_BITSET_MATCH_ANY;

// Returns at once unless the word is still `seen`. It may also return for no reason. False if a
// signal handler ended it.
inline bool futex_wait(const std::atomic<std::uint32_t>& word, std::uint32_t seen, Time until,
                       std::uint32_t reasons = kAnyReason, int flags = 0) {
  // Rounded, so that threads with the same deadline get the same timeout, and so one interrupt.
  const timespec limit =
      to_timespec(std::max<Time>(until - time_suspended() / kMicrosecond * kMicrosecond, 0));
  return syscall(SYS_futex, &word, FUTEX_WAIT_BITSET | flags, seen, &limit, nullptr, reasons) ==
             0 ||
         errno != EINTR;
}

inline void futex_wake_all(const std::atomic<std::uint32_t>& word,
                           std::uint32_t reasons = kAnyReason) {
  syscall(SYS_futex, &word, FUTEX_WAKE_BITSET, INT_MAX, nullptr, nullptr, reasons);
}

// Where one thread sleeps until another of its process calls it.
class Berth {
 public:
  [[nodiscard]] bool is_called() const { return word_.load(std::memory_order_acquire) != 0; }
  void reset() { word_.store(0, std::memory_order_relaxed); }
  // As `futex_wait`. The reasons only tell a tracer what it waits for.
  bool sleep(Time until, std::uint32_t reasons = kAnyReason) const {
    return futex_wait(word_, 0, until, reasons, FUTEX_PRIVATE_FLAG);
  }

  // `wake` must follow. By then the berth may be gone, which does no harm: the kernel only compares
  // addresses, and whoever sleeps there now must allow for waking without a reason.
  void call() { word_.store(1, std::memory_order_release); }
  static void wake(const Berth* berth) { syscall(SYS_futex, berth, FUTEX_WAKE_PRIVATE, 1); }

 private:
  std::atomic<std::uint32_t> word_ = 0;
};

}  // namespace hearsay::os
