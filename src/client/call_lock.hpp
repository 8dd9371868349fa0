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
    if (taken_.exchange(true, std::memory_order_acquire)) contend();
  }
  void unlock() { taken_.store(false, std::memory_order_release); }
  // For the holder: it has sent or received a message.
  void note_message() { ++messages_; }

 private:
  void contend();
  bool spin();

  std::atomic<bool> taken_ = false;
  std::atomic<Time> busy_until_ = 0;
  // Guarded by the lock. The rate of messages is measured only while there is contention.
  std::uint64_t messages_ = 0;
  Time counted_since_ = 0;
};

}  // namespace hearsay
