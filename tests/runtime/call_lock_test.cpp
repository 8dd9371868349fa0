#include "client/call_lock.hpp"

#include <numeric>

#include "client/waiters.hpp"
#include "watched_thread.hpp"

namespace hearsay::test {
namespace {

TEST(CallLock, GoesToThoseInLineInTheirOrder) {
  CallLock lock;
  std::vector<int> order;
  std::vector<int> expected(16);
  std::iota(expected.begin(), expected.end(), 0);
  std::vector<WatchedThread> threads;
  lock.lock();
  for (const int index : expected) {
    const WatchedThread& thread = threads.emplace_back([&, index] {
      const std::lock_guard held(lock);
      order.push_back(index);
    });
    EXPECT_TRUE(thread.falls_asleep());
  }
  lock.unlock();
  threads.clear();
  EXPECT_EQ(order, expected);
}

TEST(CallLock, CannotBeTakenBackFromOneThatSleepsForIt) {
  for (int round = 0; round < 20; ++round) {
    CallLock lock;
    bool has_had_its_turn = false;
    lock.lock();
    const WatchedThread other([&] {
      const std::lock_guard held(lock);
      has_had_its_turn = true;
    });
    EXPECT_TRUE(eventually([&] { return other.sleeps() > 5; }));
    lock.unlock();
    const std::lock_guard held(lock);
    EXPECT_TRUE(has_had_its_turn);
  }
}

TEST(CallLock, HasOneHolderThroughShortAndLongCalls) {
  constexpr long kThreads = 16;
  constexpr long kCalls = 2000;
  CallLock lock;
  long calls = 0;
  std::vector<std::jthread> threads(kThreads);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      for (long call = 0; call < kCalls; ++call) {
        const std::lock_guard held(lock);
        const long before = calls;
        if (call % 100 == 0) std::this_thread::sleep_for(20us);
        calls = before + 1;
      }
    });
  }
  threads.clear();
  EXPECT_EQ(calls, kThreads * kCalls);
}

// As in a signal handler, during which the outer wait could not look out for it.
TEST(Waiters, OneWithinAnotherOfItsThreadLooksOutForItself) {
  CallLock lock;
  Waiters all(lock);
  const auto nest = [&](bool is_first) {
    Waiters::Waiter outer(all, {kReplies});
    EXPECT_EQ(outer.must_look_out(), is_first);
    EXPECT_TRUE(Waiters::Waiter(all, {kReplies}).must_look_out());
  };
  nest(true);
  Waiters::Waiter lookout(all, {kReplies});
  EXPECT_TRUE(lookout.must_look_out());
  std::jthread([&] {
    nest(false);
    nest(false);
  }).join();
}

}  // namespace
}  // namespace hearsay::test
