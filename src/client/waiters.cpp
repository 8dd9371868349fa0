#include "client/waiters.hpp"

#include <limits>

namespace hearsay {
namespace {

// It goes unset in a wait that came alone, which is spared the cache misses.
thread_local bool is_this_thread_waiting = false;

}  // namespace

void Waiters::Waiter::join_others() {
  has_joined_others_ = true;
  was_thread_waiting_ = std::exchange(is_this_thread_waiting, true);
  is_nested_ = was_thread_waiting_ || all_.came_alone_ == __builtin_thread_pointer();
}

void Waiters::Waiter::leave_others() {
  if (has_joined_others_) {
    is_this_thread_waiting = was_thread_waiting_;
  } else {
    all_.came_alone_ = nullptr;
  }
  if (is_linked()) all_.followers_.erase(all_.followers_.iterator_to(*this));
  Waiter*& lookout = all_.lookout_for(wish_.reason);
  if (lookout != this) return;
  lookout = nullptr;
  if (Heads heads = all_.heads_of(wish_.reason); !heads.empty()) lookout = &*heads.begin();
  if (lookout != nullptr) all_.call(all_.followers_.iterator_to(*lookout));
}

void Waiters::Waiter::follow(Attempt attempt) {
  attempt_ = std::move(attempt);
  berth_.reset();
  if (!is_linked()) all_.followers_.insert(*this);
}

Waiters::Followers::iterator Waiters::call(const Followers::iterator& follower) {
  lock_.call(follower->berth_);
  return followers_.erase(follower);
}

Waiters::Heads Waiters::heads_of(std::uint32_t reason) {
  constexpr auto kLastPlace = std::numeric_limits<std::uint64_t>::max();
  Heads heads;
  for (auto next = followers_.lower_bound(WaitWish{reason});
       next != followers_.end() && next->wish_.reason == reason;
       next = followers_.upper_bound(WaitWish{reason, next->wish_.line, kLastPlace})) {
    heads.insert(*next);
  }
  return heads;
}

void Waiters::serve(std::uint32_t reason, Time now) {
  for (Heads heads = heads_of(reason); !heads.empty();) {
    Waiter& head = *heads.begin();
    heads.erase(heads.begin());
    try {
      head.is_served_ = head.attempt_(now);
      if (!head.is_served_) continue;
    } catch (const std::bad_alloc&) {
      // It tries by itself, so that the exception is thrown in the right thread.
      head.is_served_ = false;
    }
    const auto next = call(followers_.iterator_to(head));
    if (next != followers_.end() && next->wish_.reason == reason &&
        next->wish_.line == head.wish_.line)
      heads.insert(*next);
  }
}

void Waiters::call(const WaitWish& wish) {
  for (auto [next, end] = followers_.equal_range(wish); next != end;) next = call(next);
}

void Waiters::dismiss_all() {
  lookouts_ = {};
  while (!followers_.empty()) call(followers_.begin());
}

}  // namespace hearsay
