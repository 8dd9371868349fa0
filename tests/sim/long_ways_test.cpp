// Promises 4 and 7 where a round trip takes seconds, from the first dial on.
#include "sim/channel_fixture.hpp"

namespace hearsay::sim::long_ways_test {
namespace {

constexpr WorkerId kNear = 0;
constexpr WorkerId kFar = 3;

// Two pairs of machines, with so many milliseconds there and back between the pairs.
class LongWay : public Channels, public testing::WithParamInterface<int> {
 protected:
  void SetUp() override {
    fleet = make_fleet(4, 4);
    fleet.settings = {};
    rig = std::make_unique<Rig>(fleet);
    between_pairs([&](Computer& near, Computer& far) {
      rig->network.path(near.station, far.station).delay = round_trip() / 2;
      rig->network.path(far.station, near.station).delay = round_trip() / 2;
    });
    ASSERT_TRUE(rig->boot(20 * round_trip()));
    rig->run_for(8 * round_trip());
  }
  static Time round_trip() { return GetParam() * kMillisecond; }
  template <class Visit>
  void between_pairs(Visit visit) {
    for (const std::size_t near : {0, 1}) {
      for (const std::size_t far : {2, 3}) visit(computer(near), computer(far));
    }
  }
  void expect_delivery(std::size_t bytes, Time limit, Time lifetime = kEndOfTime) {
    const std::size_t before = fates(kNear).size();
    send(kNear, kFar, bytes, lifetime);
    EXPECT_EQ(read(kFar, 1, limit), 1U) << bytes;
    read(kFar, 1, kMillisecond);
    ASSERT_EQ(fates(kNear, before + 1, 2 * round_trip()).size(), before + 1);
    EXPECT_EQ(fates(kNear).back(), Fate::delivered);
  }
};

TEST_P(LongWay, CarriesMessagesOverTheSameLinks) {
  const std::uint64_t opened = metrics(kNear).links_opened;
  expect_delivery(1, round_trip());
  expect_delivery(1, round_trip(), 10 * round_trip());
  expect_delivery(1'000'000, 30 * round_trip());
  EXPECT_EQ(metrics(kNear).links_opened, opened);
}

TEST_P(LongWay, FailsMessagesInACutAndCarriesThemAfterIt) {
  between_pairs([&](Computer& near, Computer& far) { rig->cut(near, far); });
  send(kNear, kFar);
  const Time timeout = fleet.settings.delivery_timeout.count();
  ASSERT_EQ(fates(kNear, 1, timeout + 4 * round_trip()).size(), 1U);
  rig->run_for(10 * kSecond);
  between_pairs([&](Computer& near, Computer& far) { rig->mend(near, far); });
  rig->run_for(4 * kSecond + 8 * round_trip());
  read(kFar, 1, kMillisecond);
  expect_delivery(1, round_trip());
}

TEST_P(LongWay, CarriesMessagesToARestartedAgent) {
  computer(kFar).kill_agent();
  ASSERT_TRUE(computer(kFar).start_agent());
  rig->run_for(10 * round_trip());
  expect_delivery(1, round_trip());
}

TEST_P(LongWay, FailsNoMessageInAShortRestartOfAnAgent) {
  computer(2).kill_agent();
  computer(kFar).kill_agent();
  ASSERT_TRUE(computer(kFar).start_agent());
  expect_delivery(1, 10 * round_trip());
}

TEST_P(LongWay, FailsNoMessageInAShortCutThatEndsWithARestartOfItsSendersAgent) {
  between_pairs([&](Computer& near, Computer& far) { rig->cut(near, far); });
  send(kNear, kFar);
  rig->run_for(4500 * kMillisecond);
  between_pairs([&](Computer& near, Computer& far) { rig->mend(near, far); });
  computer(kNear).kill_agent();
  ASSERT_TRUE(computer(kNear).start_agent());
  EXPECT_EQ(read(kFar, 1, 10 * round_trip()), 1U);
  read(kFar, 1, kMillisecond);
  EXPECT_EQ(fates(kNear, 1, 2 * round_trip()), std::vector{Fate::delivered});
}

INSTANTIATE_TEST_SUITE_P(OfSeconds, LongWay, testing::Values(1100, 1400, 2000));

}  // namespace
}  // namespace hearsay::sim::long_ways_test
