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

  bool add(MachineId source, unsigned name, std::size_t bytes = 1000) {
    return arrivals.add_to_backlog(source, std::vector(bytes, static_cast<std::byte>(name)), kRoom);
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
  const std::array first{std::byte{1}};
  ASSERT_TRUE(arrivals.add_to_batch(first));
  ASSERT_TRUE(add(5, 2) && add(5, 3));
  EXPECT_FALSE(arrivals.add_to_batch(first));
  turn(0);
  EXPECT_FALSE(arrivals.pass(first));
  EXPECT_EQ(names.size(), 1U);
  context->now += kSecond;
  turn(kSecond);
  EXPECT_EQ(names, (std::vector<unsigned>{1, 2, 3}));
  EXPECT_EQ(queued, 2U);
}

TEST_F(WaitingArrivals, OfAFloodLeaveRoomAndTimeForAQuietSource) {
  std::size_t held = 0;
  while (add(1, 1)) ++held;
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
  EXPECT_EQ(arrivals.allowance(), 30'000U);
  for (int count = 0; count < 30; ++count) turn(kSecond);
  EXPECT_GT(arrivals.allowance(), context->tuning.transport.largest_window);
}

}  // namespace
}  // namespace hearsay::sim::arrivals_test
