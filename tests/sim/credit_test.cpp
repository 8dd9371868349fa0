// What an agent has no time for waits with its senders, and nothing is done twice because it
// waited.
#include <gtest/gtest.h>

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
    ASSERT_TRUE(rig.run_until([&] { return total(&Metrics::fleet_level) == kMachines * kLevel8; },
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

}  // namespace
}  // namespace hearsay::sim::credit_test
