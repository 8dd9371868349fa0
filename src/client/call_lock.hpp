// The lock around each call on a handle.
#pragma once

#include <atomic>

#include "base/time.hpp"

namespace hearsay {

// A call takes some tens of nanoseconds if its thread made the last one, and ten times as long if
// the handle's state must come from another core. So when threads together keep the handle busy,
// passing the lock from one to the next at each call would make them slower than one alone. Those
// that find it taken then sleep for a moment, and the holder runs on. Nobody is ever woken, so
// unlocking is a plain store.
class CallLock {
 public:
  void lock() {
    if (!try_lock()) contend();
  }
  void unlock() { holder_.store(nullptr, std::memory_order_release); }
  // Then a signal handler has broken into a call, which cannot end before the handler does.
  [[nodiscard]] bool is_held_by_caller() const {
    return holder_.load(std::memory_order_relaxed) == __builtin_thread_pointer();
  }
  // For the holder: it has sent or received a message.
  void note_message() { ++messages_; }

 private:
  bool try_lock() {
    void* nobody = nullptr;
    return holder_.compare_exchange_strong(nobody, __builtin_thread_pointer(),
                                           std::memory_order_acquire, std::memory_order_relaxed);
  }
  void contend();
  bool spin();

  std::atomic<void*> holder_ = nullptr;
  std::atomic<Time> busy_until_ = 0;
  // Guarded by the lock. The rate of messages is measured only while there is contention.
  std::uint64_t messages_ = 0;
  Time counted_since_ = 0;
};

}  // namespace hearsay
