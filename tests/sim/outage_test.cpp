// Machines that go away, and routes to and through them when they come back.
#include <gtest/gtest.h>

#include "sim/world/agent_process.hpp"
#include "sim/world/rig.hpp"

namespace hearsay::sim::outage_test {
namespace {

// To the agent, a message that is sent during a long turn seems to be from the future.
TEST(Outage, AMessageSentDuringALongTurnWaitsItsWholeTimeout) {
  Rig rig{make_fleet(3, 3)};
  ASSERT_TRUE(rig.boot());
  rig.computers[1].kill_agent();
  rig.run_for(2 * kSecond);
  const Time sent_at = rig.computers[0].now() + 200 * kMillisecond;
  ASSERT_TRUE(rig.endpoint(0).try_send(1, {}, sent_at));
  rig.workers[0]->ring_if_needed();
  ASSERT_TRUE(rig.run_until([&] { return rig.endpoint(0).ledger().has_outcomes(); }, 10 * kSecond));
  EXPECT_GE(rig.computers[0].now() - sent_at,
            rig.computers[0].fleet.settings.delivery_timeout.count());
}

// Its links work, so its route stands. Another machine comes and goes meanwhile.
TEST(Outage, TriesForAMuteMachineGrowRareThoughOtherRoutesChange) {
  Rig rig{make_fleet(4, 4)};
  ASSERT_TRUE(rig.boot());
  rig.run_for(2 * kSecond);
  rig.lose_records(Record::segment, &rig.computers[1]);
  ASSERT_TRUE(rig.send(0, 1, {}));
  rig.run_for(2 * kSecond);
  const Metrics& metrics = rig.computers[0].agent()->metrics();
  const std::uint64_t before = metrics.segments_resent;
  for (int round = 0; round < 20; ++round) {
    rig.computers[3].kill_agent();
    rig.run_for(100 * kMillisecond);
    ASSERT_TRUE(rig.computers[3].start_agent());
    rig.run_for(100 * kMillisecond);
  }
  // Some are for the other machine. If each change ended the backoff, there would be over 100.
  EXPECT_LT(metrics.segments_resent - before, 40U);
}

// The last two lines of a square of 36 are down. Each had links to many of the others.
TEST(Outage, AMachineThatReturnsLeadsToNoneThatAreStillDown) {
  constexpr std::size_t kMachines = 36;
  constexpr std::size_t kFirstDown = 24;
  Rig rig{make_fleet(kMachines, kMachines)};
  ASSERT_TRUE(rig.boot());
  rig.run_for(2 * kSecond);
  for (WorkerId far = kFirstDown; far < kMachines; ++far) {
    rig.require_delivery(0, far);
    rig.computers[far].kill_agent();
  }
  rig.run_for(5 * kSecond);
  const auto count = [&](std::uint64_t Metrics::*metric) {
    std::uint64_t sum = 0;
    for (std::size_t index = 0; index < kFirstDown; ++index)
      sum += rig.computers[index].agent()->metrics().*metric;
    return sum;
  };

  // A false route, however brief, would take these away or put off their failure.
  for (WorkerId near = 0; near < kFirstDown; ++near) ASSERT_TRUE(rig.send(near, kMachines - 1, {}));
  const std::uint64_t resyncs = count(&Metrics::resyncs);
  for (std::size_t index = kFirstDown; index < kFirstDown + 6; ++index) {
    ASSERT_TRUE(rig.computers[index].start_agent());
    // A side step may reach a relay that has not yet found a way to that machine itself.
    rig.run_for(150 * kMillisecond);
    const std::uint64_t dropped = count(&Metrics::segments_dropped);
    rig.run_for(350 * kMillisecond);
    EXPECT_EQ(count(&Metrics::segments_dropped), dropped);
  }
  // A session that was opened to a machine which is down is given up by then.
  const std::uint64_t dropped = count(&Metrics::segments_dropped);
  rig.run_for(4 * kSecond);
  EXPECT_EQ(count(&Metrics::resyncs), resyncs);
  EXPECT_EQ(count(&Metrics::segments_dropped), dropped);
  for (WorkerId near = 0; near < kFirstDown; ++near) {
    const std::vector<Outcome> outcomes = rig.endpoint(near).ledger().outcomes();
    ASSERT_FALSE(outcomes.empty());
    EXPECT_EQ(outcomes.back().fate, Fate::not_delivered) << "w" << near;
  }
}

// Many machines dial one that they have lost, and their links all open if it runs again before
// they hear of that.
TEST(Outage, AMachineThatWasStoppedRelaysNoMoreThanItsShare) {
  constexpr WorkerId kMachines = 80;
  Rig rig{make_fleet(kMachines, kMachines)};
  Computer& stopped = rig.computers[27];
  ASSERT_TRUE(rig.boot());
  rig.run_for(3 * kSecond);
  const auto relayed_of_all_to_all = [&] {
    const std::uint64_t before = stopped.agent()->metrics().segments_relayed;
    for (WorkerId from = 0; from < kMachines; ++from) {
      for (WorkerId to = 0; to < kMachines; ++to) EXPECT_TRUE(rig.send(from, to, {}));
    }
    rig.run_for(500 * kMillisecond);
    return stopped.agent()->metrics().segments_relayed - before;
  };
  const std::uint64_t share = relayed_of_all_to_all();
  const std::size_t links = stopped.station.links.size();

  stopped.pause_agent(true);
  rig.run_for(3 * kSecond);
  stopped.pause_agent(false);
  rig.lose_records(Record::link_state);
  rig.run_for(kSecond);
  rig.network.tamper = {};
  rig.run_for(2 * kSecond);
  ASSERT_GT(stopped.station.links.size(), links + 5);
  EXPECT_LT(relayed_of_all_to_all(), 3 * share / 2);
}

}  // namespace
}  // namespace hearsay::sim::outage_test
