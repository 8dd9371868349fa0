// The rule for all that is shared: a floor, a line and a recall.
#include "base/pool.hpp"

#include <gtest/gtest.h>

#include <deque>
#include <random>

namespace hearsay::sim::pool_test {
namespace {

struct Waiter {
  int user = 0;
  std::size_t units = 1;
};
using Two = Pool<Waiter, 2>;
using Users = std::vector<int>;

Two make_pool(std::size_t capacity, PoolShare first = {}, PoolShare second = {}) {
  Two pool({first, second}, kSecond);
  pool.set_capacity(capacity);
  return pool;
}

Users serve(Two& pool, Time now = 0) {
  Users served;
  pool.serve(now, [&](std::size_t, const Waiter& waiter) {
    served.push_back(waiter.user);
    return Two::Grant::taken;
  });
  return served;
}

TEST(Pool, KeepsEachFloorFromTheOtherKind) {
  Two pool = make_pool(10, {.floor = 2}, {.floor = 3});
  EXPECT_FALSE(pool.take(0, 8));
  EXPECT_TRUE(pool.take(0, 7));
  pool.wait(0, {1}, 0);
  EXPECT_TRUE(pool.take(1, 3));
  EXPECT_FALSE(pool.take(1, 1));
  EXPECT_EQ(serve(pool), Users{});
}

TEST(Pool, GathersFreeUnitsForTheFirstWaiter) {
  Two pool = make_pool(4);
  ASSERT_TRUE(pool.take(0, 4));
  pool.wait(0, {1, 3}, 0);
  pool.wait(0, {2}, 0);
  pool.give_back(0, 2);
  EXPECT_FALSE(pool.take(0, 1) || pool.take(1, 1));
  EXPECT_EQ(serve(pool), Users{});
  pool.give_back(0, 2);
  EXPECT_EQ(serve(pool), (Users{1, 2}));
}

TEST(Pool, KeepsAPlaceUntilItIsServedOrWithdrawn) {
  Two pool = make_pool(1);
  for (int user = 1; user <= 4; ++user) pool.wait(0, {user}, 0);
  pool.serve(0, [](std::size_t, const Waiter& waiter) {
    return waiter.user == 1 ? Two::Grant::declined : Two::Grant::not_yet;
  });
  pool.withdraw(0, [](const Waiter& waiter) { return waiter.user == 3; });
  EXPECT_EQ(serve(pool), Users{2});
  pool.give_back(0, 1);
  EXPECT_EQ(serve(pool), Users{4});
  pool.give_back(0, 1);
  EXPECT_TRUE(!pool.has_waiters() && pool.take(1, 1));
}

TEST(Pool, ServesKindsByWeight) {
  Two pool = make_pool(400, {.weight = 3}, {.weight = 1});
  for (int count = 0; count < 400; ++count) {
    pool.wait(0, {0}, 0);
    pool.wait(1, {1}, 0);
  }
  EXPECT_NEAR(std::ranges::count(serve(pool), 1), 100, 1);
}

TEST(Pool, RecallsOnlyAfterALeaseAndFromWhoeverHasMore) {
  Two pool = make_pool(10);
  ASSERT_TRUE(pool.take(0, 3) && pool.take(1, 7));
  pool.wait(1, {1}, 0);
  EXPECT_FALSE(pool.recalls(1, kSecond - 1));
  EXPECT_TRUE(pool.recalls(1, kSecond));
  EXPECT_FALSE(pool.recalls(0, kSecond));
  pool.give_back(1, 1);
  pool.wait(0, {2, 2}, kSecond);
  pool.withdraw(1, [](const Waiter&) { return true; });
  EXPECT_FALSE(pool.recalls(1, kSecond));
  EXPECT_TRUE(pool.recalls(1, 2 * kSecond));
}

TEST(Pool, GoesOnRecallingForThoseBehindALateWaiter) {
  Two pool = make_pool(2);
  ASSERT_TRUE(pool.take(0, 2));
  for (int user = 1; user <= 2; ++user) pool.wait(0, {user}, 0);
  pool.give_back(0, 1);
  ASSERT_EQ(serve(pool, kSecond), Users{1});
  EXPECT_TRUE(pool.recalls(0, kSecond));
  pool.give_back(0, 1);
  ASSERT_EQ(serve(pool, kSecond), Users{2});
  EXPECT_FALSE(pool.recalls(0, kSecond));
}

// Every user asks again as soon as it has given back.
TEST(Pool, PassesNobodyOver) {
  constexpr std::size_t kCapacity = 16;
  constexpr int kUsers = 20;
  std::mt19937 random(1);
  Two pool = make_pool(kCapacity, {.floor = 4, .weight = 4}, {.floor = 4});
  std::deque<Waiter> holders;
  std::array<std::size_t, kUsers> asked_at{};
  std::size_t granted = 0;
  const auto grant = [&](std::size_t, const Waiter& waiter) {
    EXPECT_LE(granted - asked_at[waiter.user], 5 * 4 * kUsers) << waiter.user;
    granted += waiter.units;
    holders.push_back(waiter);
    return Two::Grant::taken;
  };
  const auto ask = [&](int user) {
    const Waiter waiter{user, user < 2 ? 4 : 1 + random() % 2};
    asked_at[user] = granted;
    pool.take(user % 2, waiter.units) ? void(grant(0, waiter)) : pool.wait(user % 2, waiter, 0);
  };
  for (int user = 0; user < kUsers; ++user) ask(user);
  while (granted < 100'000) {
    ASSERT_LE(pool.spoken_for(), kCapacity);
    ASSERT_FALSE(holders.empty());
    const Waiter done = holders.front();
    holders.pop_front();
    pool.give_back(done.user % 2, done.units);
    ask(done.user);
    pool.serve(0, grant);
  }
  EXPECT_LE(granted - std::ranges::min(asked_at), 5 * 4 * kUsers);
}

TEST(Recall, IsLiftedEverMoreSeldom) {
  Recall recall;
  std::vector<int> lifted;
  for (int look = 1; look <= 33; ++look) {
    recall.note(true);
    if (!recall.is_due()) lifted.push_back(look);
  }
  EXPECT_EQ(lifted, (std::vector{14, 15, 28, 29, 30, 31}));
  recall.note(false);
  EXPECT_FALSE(recall.is_due());
}

}  // namespace
}  // namespace hearsay::sim::pool_test
