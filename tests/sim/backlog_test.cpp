#include <gtest/gtest.h>

#include "sim/world/rig.hpp"

namespace hearsay::sim::backlog_test {
namespace {

class Backlog : public testing::TestWithParam<std::uint64_t> {};

// A program that takes one message each time its `fd()` is readable still holds that message when
// it goes back to sleep. A large one must not keep the next out of the ring meanwhile.
TEST_P(Backlog, DrainsForAReaderThatOnlyCallsWhenTold) {
  constexpr std::uint64_t kCount = 200;
  Fleet fleet = make_fleet(1, 2);
  fleet.settings.spill_quota = GetParam();
  Rig rig(fleet);
  ASSERT_TRUE(rig.boot());
  const std::vector<std::byte> largest(fleet.settings.max_message_bytes);
  const auto any_size = [&] { return rig.timeline.random.between(4000, std::ssize(largest)); };
  std::uint64_t sent = 0;
  const auto send_all_that_fit = [&] {
    while (sent < kCount && rig.send(0, 1, Bytes(largest).first(any_size()))) ++sent;
    return sent == kCount;
  };
  rig.run_until(send_all_that_fit, kSecond);

  std::uint64_t received = 0;
  const auto take_one_if_told = [&] {
    send_all_that_fit();
    if (rig.endpoint(1).ready(kMessages) != 0 && rig.receive(1)) ++received;
    return received == kCount;
  };
  EXPECT_TRUE(rig.run_until(take_one_if_told, 5 * kSecond)) << received << " were received";
  EXPECT_FALSE(rig.receive(1));
  EXPECT_EQ(rig.endpoint(1).ready(kMessages), 0U);
}

INSTANTIATE_TEST_SUITE_P(Quotas, Backlog, testing::Values(0, 64 << 20));

// Payload bytes a second, once `unread` messages have been left in the receiver's queue.
double rate_behind(std::uint64_t unread, bool reading) {
  Fleet fleet = make_fleet(2, 2);
  fleet.settings = {};
  Rig rig(fleet);
  EXPECT_TRUE(rig.boot());
  const std::vector<std::byte> payload(1000);
  std::uint64_t sent = 0;
  const auto leave_unread = [&] {
    while (sent < unread && rig.send(0, 1, {})) ++sent;
    return sent == unread;
  };
  EXPECT_TRUE(rig.run_until(leave_unread, 5 * kSecond));
  rig.run_for(200 * kMillisecond);

  constexpr Time kWindow = 100 * kMillisecond;
  const auto pour = [&] {
    while (rig.send(0, 1, payload)) ++sent;
    while (reading && rig.receive(1)) {
    }
    return false;
  };
  rig.run_until(pour, kWindow, kMillisecond / 4);
  return static_cast<double>((sent - unread) * payload.size()) / seconds(kWindow);
}

TEST(DeepBacklog, GrowsAtALimitedPace) {
  const double rate = rate_behind(40'000, false);
  EXPECT_GT(rate, 150e6);
  EXPECT_LT(rate, 250e6);
}

TEST(DeepBacklog, DoesNotSlowAReaderThatCatchesUp) { EXPECT_GT(rate_behind(40'000, true), 500e6); }

}  // namespace
}  // namespace hearsay::sim::backlog_test
