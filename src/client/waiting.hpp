// How a worker's calls sleep. A thread wakes with cold caches, so this is inlined into each call:
// further frames of stack cost a lone waiter more than all else that it does here.
#pragma once

#include <sched.h>

#include "client/seated_worker.hpp"
#include "os/cpu_times.hpp"

namespace hearsay {

// Returns when to stop, which may be at once. A spin saves tens of microseconds, but a quota that
// it uses up stops the whole control group for tens of milliseconds.
inline Time SeatedWorker::start_spinning(Time now) {
  if (!conversation_.lively() || is_under_quota_.load(std::memory_order_relaxed)) return now;
  header().spins_until.store(now + Conversation::kLongestSpin, std::memory_order_relaxed);
  return now + Conversation::kLongestSpin;
}

// Limits can change at any time. Gives up the lock if it looks, which is seldom.
inline bool SeatedWorker::look_for_quota(Call& call) {
  if (!conversation_.lively() || call.now < look_for_quota_at_) return false;
  look_for_quota_at_ = call.now + kSecond;
  call.leave();
  is_under_quota_.store(os::is_under_quota(), std::memory_order_relaxed);
  return true;
}

inline Time SeatedWorker::rounded(Time wake_at) const {
  const ViewHeader& view = *view_.view().header;
  return rounding_.wake_at(wake_at, view.deadline_grain.load(std::memory_order_relaxed),
                           view.deadline_lead.load(std::memory_order_relaxed));
}

// Gives up the lock and sleeps, unless the last look finds the wait over.
template <class Attempt>
[[gnu::always_inline]] inline bool SeatedWorker::look_out(Call& call, std::uint32_t reason,
                                                          Time until, Attempt& attempt) {
  const std::uint32_t seen = header().futex.load();
  const Time wake_at = rounded(std::min(until, call.now + kLifeEvery));
  header().sleeps_until.store(waiters_.count() == 1 ? view_.view().time_at(wake_at) : kEndOfTime,
                              std::memory_order_relaxed);
  header().worker_waits_for.fetch_or(reason | kWakeControl);
  std::atomic_thread_fence(std::memory_order_seq_cst);
  if (attempt()) return true;
  // With no message for the lookout there is none for the others, and replies call their askers.
  if ((reason & kWakeArrivals) == 0) waiters_.serve(reason, call.now);
  call.leave();
  call.was_signalled = !os::futex_wait(header().futex, seen, wake_at, reason | kWakeControl);
  return false;
}

// Repeats `attempt` until it returns true, and sleeps in between. Unless the wish is for an
// arrival, another thread may make an attempt in this one's stead.
template <class Attempt>
[[gnu::always_inline]] inline Result<> SeatedWorker::wait_for(Call& call, const WaitWish& wish,
                                                              Deadline deadline, Attempt attempt) {
  if (attempt()) return {};
  const Stage stage = stage_;
  call.read_clock();
  WaitLimit limit(deadline, &are_waits_short_, call.now);
  const bool is_for_arrival = (wish.reason & kWakeArrivals) != 0;
  Time spin_until = is_for_arrival ? start_spinning(call.now) : 0;
  std::optional<Errc> obstacle;
  Waiters::Waiter own(waiters_, wish);
  do {
    if (limit.has_passed(call.now)) {
      obstacle = Errc::timed_out;
      break;
    }
    const Time until = limit.until();
    if (is_for_arrival) received_in_a_row_ = 0;
    if (is_for_arrival && look_for_quota(call)) {
      if (is_under_quota_.load(std::memory_order_relaxed)) spin_until = 0;
    } else if (call.now < spin_until) {
      call.leave();
      sched_yield();  // The agent may need this very core.
    } else if (own.must_look_out()) {
      if (look_out(call, wish.reason, until, attempt)) break;
    } else {
      // The agent must not count on the lookout's timer for this thread too.
      header().sleeps_until.store(kEndOfTime, std::memory_order_relaxed);
      const Time wake_at = until == kEndOfTime ? until : rounded(until);
      own.follow([&call, &attempt](Time now) {
        call.now = now;
        return attempt();
      });
      call.leave();
      call.was_signalled = !own.berth().sleep(wake_at, wish.reason);
    }
    call.enter();
    if (own.is_served()) break;
    if (call.now >= until) rounding_.on_timeout(call.now);
    obstacle = call.obstacle(stage);
  } while (!obstacle && !attempt());
  // Reasons left standing would cost the agent a system call that wakes nobody.
  if (waiters_.count() == 1 && stage_ != Stage::closed &&
      (header().worker_waits_for.load(std::memory_order_relaxed) & kWakeAll) != 0) {
    header().worker_waits_for.fetch_and(~kWakeAll);
  }
  if (obstacle) return fail(*obstacle);
  return {};
}

}  // namespace hearsay
