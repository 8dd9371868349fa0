// Urgent messages pass every queue. What an agent has no time for waits with its senders, and
// nothing is done twice because it waited.
#include <gtest/gtest.h>

#include <ranges>

#include "sim/world/agent_process.hpp"
#include "sim/world/load.hpp"

namespace hearsay::sim::credit_test {
namespace {

constexpr WorkerId kMachines = 18;  // A square, so that some messages cross a relay.
constexpr WorkerId kWorkers = 270;

// It stands in for a fleet too large for streams to keep rows, and its bases last about 1.5 s.
class Credit : public testing::Test {
 protected:
  void SetUp() override {
    for (Computer& computer : rig.computers) {
      computer.tuning.bases = {.kept = 8, .most_stream_blocks = 0};
      for (const Computer& to : rig.computers)
        rig.network.path(computer.station, to.station).delay = 2 * kMillisecond;
    }
    ASSERT_TRUE(rig.boot());
    ASSERT_TRUE(
        rig.run_until([&] { return total(&Metrics::fleet_level) == kMachines * Levels().newest; },
                      20 * kSecond, 20 * kMillisecond));
    run({}, kSecond);
    dropped = total(&Metrics::segments_dropped);
  }

  // Beside enough other messages to keep bases coming.
  Load::Result run(std::vector<Load::Flow> flows, Time duration) {
    flows.push_back({{1, kWorkers}, {1, kMachines}, 16, 20});
    Load::Result result = load.run(flows, duration, 4 * kMillisecond);
    EXPECT_EQ(result.failed, 0U);
    return result;
  }
  // From the workers of other machines to each of machine 0's.
  static std::vector<Load::Flow> flood(std::size_t bytes, std::int64_t per_second) {
    std::vector<Load::Flow> flows;
    for (WorkerId to = 0; to < kWorkers; to += kMachines)
      flows.push_back({{to + 1, to + kMachines}, {to, to + 1}, bytes, per_second});
    return flows;
  }
  [[nodiscard]] std::uint64_t total(std::uint64_t Metrics::*figure) const {
    return load.total(figure);
  }
  void expect_nothing_twice() const {
    EXPECT_EQ(total(&Metrics::bases_missed), 0U);
    EXPECT_EQ(total(&Metrics::messages_resent), 0U);
    EXPECT_EQ(total(&Metrics::segments_dropped), dropped);
  }
  // Those that have been written, and are not yet in their queues.
  [[nodiscard]] std::uint64_t under_way() const {
    return total(&Metrics::messages_sent) - total(&Metrics::messages_accepted);
  }

  Rig rig{[] {
    Fleet fleet = make_fleet(kMachines, kWorkers);
    fleet.settings = {.event_resolution = Duration(100 * kMillisecond),
                      .max_message_bytes = 64 << 10};
    return fleet;
  }()};
  Load load{rig};
  std::uint64_t dropped = 0;  // While routes were being found.
  Computer& behind = rig.computers[0];
};

TEST_F(Credit, KeepsTheQueueOfAnAgentThatIsOfferedTenTimesItsCapacityShort) {
  behind.processor.thousandths = 100;
  behind.processor.message_weight = 10;
  run(flood(200, 120), 2 * kSecond);
  const std::uint64_t before = behind.agent()->metrics().messages_accepted;
  const Load::Result result = run(flood(200, 120), 3 * kSecond);
  const std::uint64_t each_second = (behind.agent()->metrics().messages_accepted - before) / 3;
  EXPECT_LT(3 * each_second, result.sent / 8);
  // A message takes it 300 microseconds.
  EXPECT_GT(each_second, 2000U);
  EXPECT_LT(under_way(), each_second / 4);
  EXPECT_GT(total(&Metrics::messages_exact), total(&Metrics::messages_accepted) / 100 * 95);
  expect_nothing_twice();
}

TEST_F(Credit, BoundsLargeMessagesToo) {
  behind.processor.thousandths = 100;
  behind.processor.message_weight = 30;
  run(flood(10'000, 12), 3 * kSecond);
  EXPECT_GT(behind.agent()->metrics().turns_cut_short, 0U);
  EXPECT_LT(under_way(), 300U);
  expect_nothing_twice();
}

// Its slices hold one segment each, however short. So shorter ones would lower its intake, and with
// that the next credit.
TEST(CreditForBulk, DoesNotSpiralDownWhereSegmentsCostMoreThanTheirBytes) {
  Fleet fleet = make_fleet(6, 6);
  fleet.settings = {.max_message_bytes = 64 << 10};
  Rig rig(fleet);
  rig.computers[0].tuning.network.turn = {.shortest_slice = 0, .longest_slice = 0};
  ASSERT_TRUE(rig.boot());
  Load load(rig);
  ASSERT_TRUE(rig.run_until(
      [&] { return load.total(&Metrics::fleet_level) == 6 * Levels().newest; }, 20 * kSecond));
  rig.computers[0].processor.thousandths = 10;
  const std::vector<Load::Flow> flows{{{1, 6}, {0, 1}, 46'000, 0}};
  load.run(flows, 2 * kSecond);
  EXPECT_GT(load.run(flows, 2 * kSecond).received, 40U);
}

// The waits of urgent messages, one at a time, while `step` keeps up the load for 2 ms.
std::vector<Time> urgent_waits(Rig& rig, WorkerId from, WorkerId to, std::size_t bytes,
                               const std::function<void()>& step) {
  std::vector<Time> waits;
  Computer& there = rig.computer_of(to);
  for (int count = 0; count < 9; ++count) {
    const std::uint64_t before = there.agent()->metrics().messages_urgent;
    const Time sent_at = rig.timeline.now();
    EXPECT_TRUE(rig.send(from, to, std::vector<std::byte>(bytes), {.track = Track::urgent}));
    while (there.agent()->metrics().messages_urgent == before &&
           rig.timeline.now() < sent_at + 3 * kSecond)
      step();
    waits.push_back(rig.timeline.now() - sent_at);
    for (int rest = 0; rest < 30; ++rest) step();
  }
  std::ranges::sort(waits);
  return waits;
}

TEST_F(Credit, DoesNotHoldUpUrgentMessagesAndNorDoesTheBacklog) {
  behind.processor.thousandths = 100;
  behind.processor.message_weight = 30;
  run(flood(200, 40), 1500 * kMillisecond);
  const auto step = [&] { run(flood(200, 40), 2 * kMillisecond); };
  // It waits for the turn that is under way, and is accepted in the next.
  for (const std::size_t bytes : {64, 12'000})
    EXPECT_LT(urgent_waits(rig, 1, 0, bytes, step)[7], 60 * kMillisecond) << bytes;
}

// Worker 2 streams to worker 3 over 100 Mbit/s, through a router with a queue of 5 ms.
class BesideAStream : public testing::TestWithParam<std::size_t> {};

TEST_P(BesideAStream, AnUrgentMessageWaitsLittleLongerThanTheWireMakesIt) {
  constexpr std::int64_t kRate = 12'500'000;
  Fleet fleet = make_fleet(2, 4);
  fleet.settings = {};
  Rig rig(fleet);
  Load load(rig);
  ASSERT_TRUE(rig.boot());
  ASSERT_TRUE(rig.run_until(
      [&] { return load.total(&Metrics::fleet_level) == 2 * Levels().newest; }, 20 * kSecond));
  rig.network.divide([](const Station& station) { return station.index == 0; },
                     Bottleneck(kRate, 5 * kMillisecond));
  const Load::Flow stream{{2, 3}, {3, 4}, 1000};
  load.run({stream}, kSecond);
  EXPECT_GT(load.run({stream}, kSecond).received, kRate / 1000 * 7 / 10);
  const Time own = static_cast<Time>(GetParam()) * kSecond / kRate;
  const auto step = [&] { load.run({stream}, 2 * kMillisecond); };
  EXPECT_LT(urgent_waits(rig, 0, 1, GetParam(), step)[4], 16 * kMillisecond + 3 * own);
}
INSTANTIATE_TEST_SUITE_P(Bytes, BesideAStream, testing::Values(64, 64 << 10));

TEST(ALateLastLink, SendsNoBurstThroughABystander) {
  Fleet fleet = make_fleet(3, 3);
  fleet.settings = {};
  Rig rig(fleet);
  Load load(rig);
  ASSERT_TRUE(rig.boot());
  rig.run_for(5 * kSecond);
  const Load::Flow stream{{1, 2}, {0, 1}, 1000, 20'000};
  load.run({stream}, 200 * kMillisecond);
  const std::uint64_t before = rig.computers[2].agent()->metrics().bytes_sent;
  rig.computers[0].pause_agent(true);
  load.run({stream}, 200 * kMillisecond);
  EXPECT_GT(rig.computers[1].agent()->metrics().links_suspected, 0U);
  EXPECT_LT(rig.computers[2].agent()->metrics().bytes_sent - before, 16'000U);
}

// It has ten neighbours, and dials two dozen others at a time while it hears nobody.
TEST(AStalledNetwork, EndsInNoStormOfLinks) {
  Rig rig(make_fleet(36, 36));
  ASSERT_TRUE(rig.boot());
  rig.run_for(2 * kSecond);
  Computer& stalled = rig.computers[7];
  const std::uint64_t before = stalled.agent()->metrics().links_opened;
  auto others = rig.computers | std::views::filter([&](auto& one) { return &one != &stalled; });
  for (const Computer& other : others) rig.cut(stalled, other);
  rig.run_for(1100 * kMillisecond);
  for (const Computer& other : others) rig.mend(stalled, other);
  rig.run_for(3 * kSecond);
  EXPECT_LE(stalled.agent()->metrics().links_opened - before, 18U);
  rig.require_delivery(7, 35);
}

}  // namespace
}  // namespace hearsay::sim::credit_test
