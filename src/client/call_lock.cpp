#include "client/call_lock.hpp"

#include "os/clock.hpp"

namespace hearsay {
namespace {

// Longer than any call that moves a small message, and a small part of a sleep's cost.
constexpr Time kLongestSpin = 3 * kMicrosecond;
// While the holder copies a large payload, answers a long question, or has lost its core.
constexpr Time kShortSleep = 10 * kMicrosecond;
constexpr Time kLongestSleep = kMillisecond;
// With a message this often, the handle counts as busy, and queues hide a thread's sleep.
constexpr Time kBusyGap = kMicrosecond;
constexpr Time kBusySleep = 300 * kMicrosecond;
constexpr Time kCountingTime = 50 * kMicrosecond;

void relax() {
#if defined(__x86_64__)
  __builtin_ia32_pause();
#elif defined(__aarch64__)
  asm volatile("isb");
#endif
}

}  // namespace

bool CallLock::spin() {
  const Time until = os::now() + kLongestSpin;
  do {
    for (int tries = 0; tries < 8; ++tries) {
      if (holder_.load(std::memory_order_relaxed) == nullptr && try_lock()) return true;
      relax();
    }
  } while (os::now() < until);
  return false;
}

void CallLock::contend() {
  if (const Time now = os::now(); now < busy_until_.load(std::memory_order_relaxed)) {
    os::sleep_until(now + kBusySleep);
  }
  for (Time pause = kShortSleep; !spin(); pause = std::min(pause + pause / 2, kLongestSleep)) {
    os::sleep_until(os::now() + pause);
  }
  const Time now = os::now();
  if (const Time span = now - counted_since_; span >= kCountingTime) {
    const bool busy = std::cmp_greater(messages_, span / kBusyGap);
    busy_until_.store(busy ? now + 2 * kBusySleep : 0, std::memory_order_relaxed);
    messages_ = 0;
    counted_since_ = now;
  }
}

}  // namespace hearsay
