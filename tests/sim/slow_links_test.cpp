// Promise 7 on paths that are long or narrow, or suddenly become so.
#include <gtest/gtest.h>

#include "sim/world/load.hpp"

namespace hearsay::sim::slow_links_test {
namespace {

class SlowLink : public testing::Test {
 protected:
  static Fleet usual_fleet() {
    Fleet fleet = make_fleet(2, 4);
    fleet.settings = {};
    return fleet;
  }
  void start() {
    ASSERT_TRUE(rig.boot(30 * kSecond));
    rig.run_for(8 * kSecond);
    links_opened = load.total(&Metrics::links_opened);
  }
  void set_round_trip(Time round_trip) {
    Station& near = rig.computers[0].station;
    Station& far = rig.computers[1].station;
    rig.network.path(near, far).delay = rig.network.path(far, near).delay = round_trip / 2;
  }
  void narrow_to(std::int64_t bytes_per_second, Time queue) {
    rig.network.divide([](const Station& station) { return station.index == 0; },
                       Bottleneck(bytes_per_second, queue));
  }
  // All that was sent arrives, over the link that there was.
  void expect_all_delivered(const Load::Result& sent, Time limit) {
    const Load::Result rest = load.run({}, limit, 10 * kMillisecond);
    EXPECT_EQ(sent.failed + rest.failed, 0);
    EXPECT_EQ(load.total(&Metrics::outcomes_delivered), sent.sent + delivered_before);
    EXPECT_EQ(load.total(&Metrics::links_opened), links_opened);
  }

  Rig rig{usual_fleet()};
  Load load{rig};
  std::uint64_t links_opened = 0;
  std::uint64_t delivered_before = 0;
};

TEST_F(SlowLink, ALongRoundTripKeepsItsLink) {
  set_round_trip(900 * kMillisecond);
  ASSERT_NO_FATAL_FAILURE(start());
  expect_all_delivered(load.run({{{0, 1}, {1, 2}, 300, 50}}, 10 * kSecond), 5 * kSecond);
}

TEST_F(SlowLink, ALongRoundTripGetsNoRunningWorkerReliablyListed) {
  set_round_trip(900 * kMillisecond);
  ASSERT_NO_FATAL_FAILURE(start());
  const auto ask = [&](Time threshold) {
    const Computer& near = rig.computers[0];
    return ViewReader(*near.view(), nullptr).silent(Duration(threshold), Silence::life, near.now());
  };
  const auto is_wrong_or_unusable = [&] {
    const Silent strict = ask(kSecond);
    const Silent patient = ask(2 * kSecond);
    return (strict.coverage.reliable && !strict.workers.empty()) || !patient.coverage.reliable ||
           !patient.workers.empty();
  };
  EXPECT_FALSE(rig.run_until(is_wrong_or_unusable, 5 * kSecond));
  rig.cut(rig.computers[0], rig.computers[1]);
  rig.run_for(2 * kSecond);
  EXPECT_TRUE(ask(kSecond).coverage.reliable);
  EXPECT_EQ(ask(kSecond).workers.size(), 2);
}

TEST_F(SlowLink, ALargeMessageCrossesANarrowOne) {
  set_round_trip(40 * kMillisecond);
  narrow_to(32'000, 500 * kMillisecond);
  ASSERT_NO_FATAL_FAILURE(start());
  ASSERT_TRUE(rig.send(0, 1, std::vector<std::byte>(1'000'000)));
  Load::Result sent;
  sent.sent = 1;
  expect_all_delivered(sent, 60 * kSecond);
}

// Signs of life must pass them: the first, before the link is known to be narrow, and one after a
// rest. A worker's can be 300 ms old when they leave, and it is listed at a second.
TEST_F(SlowLink, LargeMessagesOnANarrowOneLeaveItsWorkersHeard) {
  set_round_trip(40 * kMillisecond);
  narrow_to(32'000, 500 * kMillisecond);
  ASSERT_NO_FATAL_FAILURE(start());
  for (int count = 0; count < 2; ++count) {
    ASSERT_TRUE(rig.send(0, 1, std::vector<std::byte>(300'000)));
    const Load::Result result = load.run({}, 25 * kSecond, 10 * kMillisecond);
    EXPECT_EQ(result.received, 1);
    EXPECT_LT(result.longest_silence, 700 * kMillisecond);
  }
}

// What is already in its buffers then takes far longer than `delivery_timeout`.
TEST_F(SlowLink, OneThatNarrowsSuddenlyFailsNothing) {
  ASSERT_NO_FATAL_FAILURE(start());
  delivered_before = load.run({{{0, 1}, {1, 2}, 100'000, 500}}, kSecond).sent;
  narrow_to(16'000, 60 * kSecond);
  expect_all_delivered(
      load.run({{{0, 1}, {1, 2}, 100'000, 500}, {{2, 3}, {3, 4}, 100, 500}}, 10 * kMillisecond),
      90 * kSecond);
}

TEST_F(SlowLink, OneThatGrowsLongerIsNotTakenForAFullOne) {
  set_round_trip(2 * kMillisecond);
  ASSERT_NO_FATAL_FAILURE(start());
  set_round_trip(80 * kMillisecond);
  const Load::Result result =
      load.run({{{0, 1}, {1, 2}, 300, 300}, {{2, 3}, {3, 4}, 200'000, 1}}, 10 * kSecond);
  EXPECT_LT(result.wait_at(100), 600 * kMillisecond);
}

}  // namespace
}  // namespace hearsay::sim::slow_links_test
