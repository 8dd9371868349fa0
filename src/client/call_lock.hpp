// The lock around each call on a handle.
#pragma once

#include <atomic>
#include <boost/container/static_vector.hpp>
#include <mutex>

#include "base/time.hpp"
#include "os/futex.hpp"

namespace hearsay {

// A call takes some tens of nanoseconds if its thread made the last one, and ten times as long if
// the handle's state must come from another core. So when threads together keep the handle busy,
// passing the lock from one to the next at each call would make them slower than one alone. Those
// that find it taken then sleep for a moment, and the holder runs on.
//
// A thread that cannot get it by a short spin joins a line, and gets it in that order. Others may
// slip in while the first is being woken, or the lock would stand idle for each wake-up. But once
// the first has had to sleep, it is the heir: the lock passes straight to it.
class CallLock {
 public:
  [[gnu::always_inline]] void lock() {
    if (!try_lock()) contend();
  }
  [[gnu::always_inline]] void unlock() {
    if (has_duties_.load(std::memory_order_relaxed)) [[unlikely]]
      return unlock_and_wake();
    holder_.store(nullptr, std::memory_order_release);
  }
  // Whether it holds the lock or stands in line. Then a signal handler has broken into a call,
  // which cannot end before the handler does.
  [[nodiscard]] bool is_in_use_by_caller() const;

  // For the holder: it has sent or received a message.
  void note_message() { ++messages_; }
  // For the holder. That thread will want the lock, so it is woken only once that is free.
  void call(os::Berth& berth);

 private:
  struct Place {
    os::Berth berth;
    void* const thread = __builtin_thread_pointer();
    Place* next = nullptr;
  };

  bool try_lock() {
    void* nobody = nullptr;
    return holder_.compare_exchange_strong(nobody, __builtin_thread_pointer(),
                                           std::memory_order_acquire, std::memory_order_relaxed);
  }
  void contend();
  bool spin(const Place* heir = nullptr);
  void wait_in_line();
  void inherit(Place& own);
  void unlock_and_wake();

  std::atomic<void*> holder_ = nullptr;
  std::atomic<bool> has_duties_ = false;  // There may be an heir, or somebody in `called_`.
  std::atomic<Place*> heir_ = nullptr;
  std::atomic<Time> busy_until_ = 0;
  // Guarded by the lock. The rate of messages is measured only while there is contention.
  std::uint64_t messages_ = 0;
  Time counted_since_ = 0;
  boost::container::static_vector<const os::Berth*, 32> called_;

  std::mutex line_mutex_;
  Place* last_in_line_ = nullptr;  // Guarded by that, as each `next` is.
};

}  // namespace hearsay
