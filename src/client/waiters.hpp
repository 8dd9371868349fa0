// The threads that sleep in a worker's calls.
#pragma once

#include <array>
#include <bit>
#include <boost/intrusive/set.hpp>
#include <compare>
#include <functional>

#include "client/call_lock.hpp"

namespace hearsay {

// What a thread waits for.
struct WaitWish {
  std::uint32_t reason = 0;  // One bit of `kWakeAll`.
  // Within a line, no wish comes true before those with a lower place, or an equal but older one.
  // Among lines, the lowest place is tried first.
  std::uint64_t line = 0;
  std::uint64_t place = 0;
  friend auto operator<=>(const WaitWish&, const WaitWish&) = default;
};

// The agent can tell only which kind of thing has happened. So for each reason just one thread, the
// lookout, sleeps on the mailbox's futex, and shows life. The others sleep until their own wishes
// come true, or until the lookout leaves and one must take its place. Invariant: a reason that has
// such followers has a lookout. All of this is guarded by the handle's lock.
class Waiters {
  using HeadHook = boost::intrusive::set_member_hook<>;

 public:
  // Tries to end a wait, on any thread, at that time.
  using Attempt = std::function<bool(Time)>;

  // One wait. Not until its first sleep does it take a part.
  class Waiter : public boost::intrusive::set_base_hook<> {
   public:
    [[gnu::always_inline]] Waiter(Waiters& all, const WaitWish& wish) : all_(all), wish_(wish) {
      if (all_.count_++ != 0) [[unlikely]] {
        join_others();
      } else {
        all_.came_alone_ = __builtin_thread_pointer();
      }
    }
    Waiter(const Waiter&) = delete;
    [[gnu::always_inline]] ~Waiter() {
      if (has_joined_others_ || all_.count_ != 1) [[unlikely]] {
        leave_others();
      } else {
        all_.came_alone_ = nullptr;
        all_.lookout_for(wish_.reason) = nullptr;
      }
      --all_.count_;
    }

    // Before each sleep. If false, it must `follow`, and sleep in its berth.
    [[nodiscard]] bool must_look_out() {
      if (is_nested_) return true;
      Waiter*& lookout = all_.lookout_for(wish_.reason);
      if (lookout == nullptr) lookout = this;
      return lookout == this;
    }
    void follow(Attempt attempt);
    [[nodiscard]] const os::Berth& berth() const { return berth_; }
    // A lookout has made its attempt for it, with success.
    [[nodiscard]] bool is_served() const { return is_served_; }

   private:
    friend Waiters;

    void join_others();
    void leave_others();

    Waiters& all_;
    const WaitWish wish_;
    Attempt attempt_;
    bool has_joined_others_ = false;
    bool was_thread_waiting_ = false;
    // A signal handler makes this wait within another, which could not look out for it.
    bool is_nested_ = false;
    bool is_served_ = false;
    os::Berth berth_;
    HeadHook as_head_;
  };

  explicit Waiters(CallLock& lock) : lock_(lock) {}

  [[nodiscard]] unsigned count() const { return count_; }
  // For the lookout: makes the attempts of the first in each line, and wakes those that succeed.
  void serve(std::uint32_t reason, Time now);
  // Wakes the followers that have this very wish.
  void call(const WaitWish& wish);
  // Wakes every follower, and relieves the lookouts, which the caller must wake.
  void dismiss_all();

 private:
  struct WishOf {
    using type = WaitWish;
    const WaitWish& operator()(const Waiter& waiter) const { return waiter.wish_; }
  };
  using Followers = boost::intrusive::multiset<Waiter, boost::intrusive::key_of_value<WishOf>>;
  struct PlaceOf {
    using type = std::uint64_t;
    const std::uint64_t& operator()(const Waiter& waiter) const { return waiter.wish_.place; }
  };
  using Heads =
      boost::intrusive::multiset<Waiter,
                                 boost::intrusive::member_hook<Waiter, HeadHook, &Waiter::as_head_>,
                                 boost::intrusive::key_of_value<PlaceOf>>;

  // The first follower in each of that reason's lines.
  Heads heads_of(std::uint32_t reason);
  Waiter*& lookout_for(std::uint32_t reason) { return lookouts_[std::countr_zero(reason)]; }
  Followers::iterator call(const Followers::iterator& follower);

  unsigned count_ = 0;
  void* came_alone_ = nullptr;  // The thread whose wait began when there was no other.
  std::array<Waiter*, 16> lookouts_{};
  Followers followers_;
  CallLock& lock_;
};

}  // namespace hearsay
