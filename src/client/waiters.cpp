#include "client/waiters.hpp"

#include <bit>
#include <limits>

namespace hearsay {
namespace {

thread_local bool is_this_thread_waiting = false;

}  // namespace

Waiters::Waiter::Waiter(Waiters& all, const Wish& wish, Attempt attempt)
    : all_(all),
      wish_(wish),
      attempt_(std::move(attempt)),
      is_nested_(std::exchange(is_this_thread_waiting, true)) {
  ++all_.count_;
}

Waiters::Waiter::~Waiter() {
  is_this_thread_waiting = is_nested_;
  --all_.count_;
  if (is_linked()) all_.followers_.erase(all_.followers_.iterator_to(*this));
  Waiter*& lookout = all_.lookout_for(wish_.reason);
  if (lookout != this) return;
  lookout = nullptr;
  const auto next = all_.followers_.lower_bound(Wish{wish_.reason});
  if (next == all_.followers_.end() || next->wish_.reason != wish_.reason) return;
  lookout = &*next;
  all_.call(next);
}

bool Waiters::Waiter::must_look_out() {
  if (is_nested_) return true;
  Waiter*& lookout = all_.lookout_for(wish_.reason);
  if (lookout == nullptr) lookout = this;
  if (lookout == this) return true;
  berth_.reset();
  if (!is_linked()) all_.followers_.insert(*this);
  return false;
}

Waiters::Waiter*& Waiters::lookout_for(std::uint32_t reason) {
  return lookouts_[std::countr_zero(reason)];
}

Waiters::Followers::iterator Waiters::call(const Followers::iterator& follower) {
  lock_.call(follower->berth_);
  return followers_.erase(follower);
}

void Waiters::serve(std::uint32_t reason, Time now) {
  auto next = followers_.lower_bound(Wish{reason});
  while (next != followers_.end() && next->wish_.reason == reason) {
    try {
      next->is_served_ = next->attempt_(now);
    } catch (const std::bad_alloc&) {
      // It tries by itself, so that the exception is thrown in the right thread.
      next = call(next);
      continue;
    }
    constexpr auto kLastPlace = std::numeric_limits<std::uint64_t>::max();
    next = next->is_served_ ? call(next)
                            : followers_.upper_bound(Wish{reason, next->wish_.line, kLastPlace});
  }
}

void Waiters::call(const Wish& wish) {
  for (auto [next, end] = followers_.equal_range(wish); next != end;) next = call(next);
}

void Waiters::dismiss_all() {
  lookouts_ = {};
  while (!followers_.empty()) call(followers_.begin());
}

}  // namespace hearsay
