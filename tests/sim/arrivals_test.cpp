// The segments that wait for an agent which is behind.
#include "protocol/routing/arrivals.hpp"

#include <gtest/gtest.h>

#include "sim/world/lone_context.hpp"

namespace hearsay::sim::arrivals_test {
namespace {

// The clock stands, so a slice of no length has time for one segment, and any other for all.
class WaitingArrivals : public testing::Test, Arrivals::User {
 protected:
  static constexpr std::size_t kRoom = 1 << 20;

  WaitingArrivals() {
    context->plan.arrival_bytes = kRoom;
    context->plan.link_bytes = 0;
    context->level = kLevel8;
  }

  bool add(MachineId source, unsigned name, std::size_t bytes = 1000,
           std::size_t lane = kSmallLane) {
    return arrivals.add_to_backlog(source, lane, std::vector(bytes, static_cast<std::byte>(name)));
  }
  void turn(Time slice) {
    context->turn.begin_slice(Chore::arrivals, slice);
    arrivals.release();
    arrivals.end_turn();
  }

  LoneContext context;
  Arrivals arrivals{*context, *this};
  std::vector<unsigned> names;
  std::size_t queued = 0;

 private:
  void expect_segment(Reader /*in*/) override {}
  void on_segment(Reader in, bool has_queued) override {
    names.push_back(in.byte());
    queued += has_queued ? 1 : 0;
  }
};

TEST_F(WaitingArrivals, OfOneSourceStayInOrderAcrossTheBatchAndTheBacklog) {
  context->level = kFirstLevel;
  const std::array first{std::byte{1}};
  ASSERT_TRUE(arrivals.add_to_batch(kSmallLane, first));
  ASSERT_TRUE(add(5, 2) && add(5, 3));
  EXPECT_FALSE(arrivals.add_to_batch(kSmallLane, first));
  turn(0);
  EXPECT_FALSE(arrivals.pass(kSmallLane, first));
  EXPECT_EQ(names.size(), 1U);
  context->now += kSecond;
  turn(kSecond);
  EXPECT_EQ(names, (std::vector<unsigned>{1, 2, 3}));
  EXPECT_EQ(queued, 2U);
}

TEST_F(WaitingArrivals, OfAFloodLeaveRoomAndTimeForAQuietSource) {
  std::size_t taken = 0;
  while (add(1, 1)) ++taken;
  const std::size_t held = taken - std::exchange(names, {}).size();
  EXPECT_LE(held * 1000, kRoom / 2);
  ASSERT_TRUE(add(2, 2));
  turn(kSecond);
  ASSERT_EQ(names.size(), held + 1);
  EXPECT_LT(std::ranges::find(names, 2U) - names.begin(), 8);
}

TEST_F(WaitingArrivals, AreSharedByBytesWhateverTheSizeOfSegments) {
  for (int count = 0; count < 10; ++count) ASSERT_TRUE(add(1, 1, 20'000));
  for (int count = 0; count < 100; ++count) ASSERT_TRUE(add(2, 2, 2000));
  for (int count = 0; count < 55; ++count) turn(0);
  EXPECT_NEAR(static_cast<double>(std::ranges::count(names, 1U)), 5, 1);
}

TEST_F(WaitingArrivals, LimitTheirSendersOnlyUntilTheyHaveGone) {
  for (int count = 0; count < 10; ++count) ASSERT_TRUE(add(1, 1, 10'000));
  turn(0);
  EXPECT_EQ(arrivals.credits(), Credits{});
  turn(0);
  EXPECT_NEAR(static_cast<double>(arrivals.credits()[kSmallLane]), 25'000, 5000);
  for (int count = 0; count < 30; ++count, context->now += kTick) turn(kSecond);
  EXPECT_EQ(arrivals.credits(), Credits{});
}

TEST_F(WaitingArrivals, GiveNoShareOfTheCreditToSourcesThatHaveNoQueue) {
  for (MachineId source = 2; source < 100; ++source) ASSERT_TRUE(add(source, 2, 100));
  turn(kSecond);
  for (MachineId source = 0; source < 2; ++source) {
    for (int count = 0; count < 10; ++count) ASSERT_TRUE(add(source, 1, 10'000));
  }
  turn(0);
  turn(0);
  EXPECT_NEAR(static_cast<double>(arrivals.credits()[kSmallLane]), 13'000, 2000);
}

TEST_F(WaitingArrivals, OfBulkLeaveRoomAndTimeForSmallOnes) {
  for (MachineId source = 0; add(source, 1, 1000, kBulkLane);) ++source;
  for (int count = 0; count < 10; ++count) ASSERT_TRUE(add(1, 2, 10'000));
  for (int count = 0; count < 21; ++count) turn(0);
  EXPECT_EQ(std::ranges::count(names, 2U), 10);
}

TEST_F(WaitingArrivals, ThatOverflowGetOneMoreSliceInATurnBeforeAnyIsDropped) {
  std::size_t taken = 0;
  while (add(1, 1)) ++taken;
  EXPECT_NEAR(static_cast<double>(names.size()), static_cast<double>(taken) / 2, 1);
  turn(0);
  EXPECT_TRUE(add(1, 1) && add(1, 1) && add(1, 1));
}

TEST_F(WaitingArrivals, HaveABacklogEvenIfThePlanHasNothingToSpare) {
  context->plan.arrival_bytes = 0;
  context->plan.link_bytes = kRoom;
  EXPECT_TRUE(add(1, 1));
}

}  // namespace
}  // namespace hearsay::sim::arrivals_test
