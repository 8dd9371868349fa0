// Sleeping on a word that processes share.
#pragma once

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <climits>

#include "os/clock.hpp"

namespace hearsay::os {

// Returns at once unless the word is still `seen`. It may also return for no reason. False if a
// signal handler ended it.
inline bool futex_wait(const std::atomic<std::uint32_t>& word, std::uint32_t seen, Time until) {
  // Rounded, so that threads with the same deadline get the same timeout, and so one interrupt.
  const timespec limit =
      to_timespec(std::max<Time>(until - time_suspended() / kMicrosecond * kMicrosecond, 0));
  return syscall(SYS_futex, &word, FUTEX_WAIT_BITSET, seen, &limit, nullptr,
                 FUTEX_BITSET_MATCH_ANY) == 0 ||
         errno != EINTR;
}

inline void futex_wake_all(const std::atomic<std::uint32_t>& word) {
  syscall(SYS_futex, &word, FUTEX_WAKE, INT_MAX, nullptr, nullptr, 0);
}

}  // namespace hearsay::os
