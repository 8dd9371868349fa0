// The threads that sleep in a worker's calls.
#pragma once

#include <array>
#include <boost/intrusive/set.hpp>
#include <compare>
#include <functional>

#include "client/call_lock.hpp"

namespace hearsay {

// What a thread waits for.
struct Wish {
  std::uint32_t reason = 0;  // One bit of `kWakeAll`.
  // Within a line, no wish comes true before those with a lower place, or an equal but older one.
  std::uint64_t line = 0;
  std::uint64_t place = 0;
  friend auto operator<=>(const Wish&, const Wish&) = default;
};

// The agent can tell only which kind of thing has happened. So for each reason just one thread, the
// lookout, sleeps on the mailbox's futex, and shows life. The others sleep until their own wishes
// come true, or until the lookout leaves and one must take its place. Invariant: a reason that has
// such followers has a lookout. All of this is guarded by the handle's lock.
class Waiters {
 public:
  // Tries to end a wait, on any thread, at that time.
  using Attempt = std::function<bool(Time)>;

  // One wait. Not until its first sleep does it take a part.
  class Waiter : public boost::intrusive::set_base_hook<> {
   public:
    Waiter(Waiters& all, const Wish& wish, Attempt attempt);
    Waiter(const Waiter&) = delete;
    ~Waiter();

    // Before each sleep. If false, it must sleep in its berth.
    [[nodiscard]] bool must_look_out();
    [[nodiscard]] const os::Berth& berth() const { return berth_; }
    // A lookout has made its attempt for it, with success.
    [[nodiscard]] bool is_served() const { return is_served_; }

   private:
    friend Waiters;

    Waiters& all_;
    const Wish wish_;
    const Attempt attempt_;
    // A signal handler makes this wait within another, which could not look out for it.
    const bool is_nested_;
    bool is_served_ = false;
    os::Berth berth_;
  };

  explicit Waiters(CallLock& lock) : lock_(lock) {}

  [[nodiscard]] unsigned count() const { return count_; }
  // For the lookout: makes the attempts of the first in each line, and wakes those that succeed.
  void serve(std::uint32_t reason, Time now);
  // Wakes the followers that have this very wish.
  void call(const Wish& wish);
  // Wakes every follower, and relieves the lookouts, which the caller must wake.
  void dismiss_all();

 private:
  struct WishOf {
    using type = Wish;
    const Wish& operator()(const Waiter& waiter) const { return waiter.wish_; }
  };
  using Followers = boost::intrusive::multiset<Waiter, boost::intrusive::key_of_value<WishOf>>;

  Waiter*& lookout_for(std::uint32_t reason);
  Followers::iterator call(const Followers::iterator& follower);

  CallLock& lock_;
  unsigned count_ = 0;
  std::array<Waiter*, 16> lookouts_{};
  Followers followers_;
};

}  // namespace hearsay
