#include "client/call_lock.hpp"

#include <sched.h>

#include "os/clock.hpp"

namespace hearsay {
namespace {

// Longer than any call that moves a small message, and a small part of a sleep's cost.
constexpr Time kLongestSpin = 3 * kMicrosecond;
// Unlocking has no fence, so a holder that loses its core just then can overlook the heir.
constexpr Time kHeirsSleep = kMillisecond;
// With a message this often, the handle counts as busy, and queues hide a thread's sleep.
constexpr Time kBusyGap = kMicrosecond;
constexpr Time kBusySleep = 300 * kMicrosecond;
constexpr Time kCountingTime = 50 * kMicrosecond;

thread_local const CallLock* lined_up_for = nullptr;

void relax() {
#if defined(__x86_64__)
  __builtin_ia32_pause();
#elif defined(__aarch64__)
  asm volatile("isb");
#endif
}

}  // namespace

bool CallLock::is_in_use_by_caller() const {
  return holder_.load(std::memory_order_relaxed) == __builtin_thread_pointer() ||
         lined_up_for == this;
}

bool CallLock::spin(const Place* heir) {
  const Time until = os::now() + kLongestSpin;
  do {
    for (int tries = 0; tries < 8; ++tries) {
      const void* const holder = holder_.load(std::memory_order_acquire);
      if (holder == nullptr ? try_lock() : heir != nullptr && holder == heir->thread) return true;
      relax();
    }
  } while (os::now() < until);
  return false;
}

void CallLock::inherit(Place& own) {
  own.berth.reset();
  heir_.store(&own);
  has_duties_.store(true);
  while (!spin(&own)) {
    if (!own.berth.is_called()) {
      own.berth.sleep(os::now() + kHeirsSleep);
    } else {
      sched_yield();  // The holder has lost its core in the middle of passing the lock on.
    }
  }
  heir_.store(nullptr);
}

void CallLock::wait_in_line() {
  const CallLock* const outer = std::exchange(lined_up_for, this);
  Place own;
  std::unique_lock guard(line_mutex_);
  Place* const ahead = std::exchange(last_in_line_, &own);
  if (ahead != nullptr) ahead->next = &own;
  guard.unlock();
  while (ahead != nullptr && !own.berth.is_called()) own.berth.sleep(kEndOfTime);
  if (!spin()) inherit(own);
  guard.lock();
  if (own.next == nullptr) last_in_line_ = nullptr;
  guard.unlock();
  if (own.next != nullptr) call(own.next->berth);
  lined_up_for = outer;
}

void CallLock::call(os::Berth& berth) {
  berth.call();
  if (called_.size() == called_.capacity()) return os::Berth::wake(&berth);
  called_.push_back(&berth);
  has_duties_.store(true, std::memory_order_relaxed);
}

// The heir cannot leave without the lock, so its place stays until that is given up. The lock
// itself may be destroyed from then on.
void CallLock::unlock_and_wake() {
  const auto called = std::exchange(called_, {});
  has_duties_.store(false);
  Place* const heir = heir_.load();
  const os::Berth* const heirs_berth = heir != nullptr ? &heir->berth : nullptr;
  if (heir != nullptr) heir->berth.call();
  holder_.store(heir != nullptr ? heir->thread : nullptr, std::memory_order_release);
  if (heirs_berth != nullptr) os::Berth::wake(heirs_berth);
  for (const os::Berth* berth : called) os::Berth::wake(berth);
}

void CallLock::contend() {
  if (const Time now = os::now(); now < busy_until_.load(std::memory_order_relaxed)) {
    os::sleep_until(now + kBusySleep);
  }
  if (!spin()) wait_in_line();
  const Time now = os::now();
  if (const Time span = now - counted_since_; span >= kCountingTime) {
    const bool busy = std::cmp_greater(messages_, span / kBusyGap);
    busy_until_.store(busy ? now + 2 * kBusySleep : 0, std::memory_order_relaxed);
    messages_ = 0;
    counted_since_ = now;
  }
}

}  // namespace hearsay
