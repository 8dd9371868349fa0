// What the machines that stay up keep for each other while a third of the fleet is away.
#include <gtest/gtest.h>

#include "protocol/links/link_health.hpp"
#include "sim/world/busy_fleet.hpp"

namespace hearsay::sim::lost_zone_test {
namespace {

// As a starved one does, after its frames have been held up.
void make_slow_to_notice(Computer& computer) {
  computer.tuning.network.links.harmless_stall = -kSecond;
  computer.tuning.network.links.longest_stall = 10 * kSecond;
}

void cut_power(Rig& rig, std::size_t first) {
  for (WorkerId worker = 0; worker < rig.workers.size(); ++worker) {
    if (rig.computer_of(worker).index() >= first) rig.workers[worker].reset();
  }
  for (std::size_t index = first; index < rig.computers.size(); ++index)
    rig.computers[index].power_off();
}

// Of a square of 36, the last two lines go. m1 has a link to one machine of each, and not to m35.
TEST(LostZone, OneMachineThatIsSlowToNoticeKeepsOnlyItsNeighboursInReach) {
  Rig rig{make_fleet(36, 36)};
  make_slow_to_notice(rig.computers[1]);
  ASSERT_TRUE(rig.boot());
  rig.run_for(2 * kSecond);
  cut_power(rig, 24);
  ASSERT_TRUE(rig.send(0, 35, {}));
  const Time timeout = rig.computers[0].fleet.settings.delivery_timeout.count();
  EXPECT_TRUE(rig.run_until([&] { return rig.endpoint(0).ledger().has_outcomes(); },
                            timeout + 1500 * kMillisecond));
}

// m2 is the only way to m1, and goes on listing two links that their other ends have given up.
TEST(LostZone, ARelayThatOnlySeemsLostStillRelays) {
  Rig rig{make_fleet(5, 5)};
  make_slow_to_notice(rig.computers[2]);
  ASSERT_TRUE(rig.boot());
  for (const std::size_t other : {0, 3, 4}) rig.cut(rig.computers[1], rig.computers[other]);
  rig.run_for(4 * kSecond);
  for (const std::size_t other : {3, 4}) rig.cut(rig.computers[2], rig.computers[other]);
  rig.run_for(kSecond);
  ASSERT_TRUE(rig.send(0, 1, {}));
  EXPECT_TRUE(rig.run_until([&] { return rig.receive(1).has_value(); }, 500 * kMillisecond));
}

TEST(LostZone, ALinkThatIsDownStaysSoThroughAStallOfTheAgent) {
  const LinkTuning tuning;
  LinkHealth health(tuning);
  health.start(kMillisecond, 0);
  ASSERT_EQ(health.judge(kSecond, kMillisecond), LinkVerdict::down);
  health.forgive(kSecond, false, 2 * kSecond);
  EXPECT_EQ(health.judge(2 * kSecond, kMillisecond), LinkVerdict::down);
  health.note_heard(3 * kSecond);
  EXPECT_EQ(health.judge(3 * kSecond, kMillisecond), LinkVerdict::clear);
}

// Four agents have half a core, which leaves them little time for their backlogs.
TEST(LostZone, ItsBacklogGoesAfterTheMessagesOfHealthyPairs) {
  BusyFleet fleet({.machines = 18,
                   .workers_each = 2,
                   .zones = 3,
                   .weight = 16,
                   .slowness = 365,
                   .halved = 4,
                   .faulty_zones = 1,
                   .tuning = {}});
  fleet.run(2 * kSecond);
  fleet.cut_power();
  fleet.run(5 * kSecond);
  fleet.restore_power();
  for (int second = 0; second < 6; ++second) {
    const BusyFleet::Result result = fleet.run(kSecond);
    EXPECT_EQ(result.failed + result.refused, 0) << "in second " << second;
    EXPECT_LT(result.wait_at(99), 100 * kMillisecond) << "in second " << second;
  }
  fleet.run(2 * kSecond);
  const std::vector<Time> waits = fleet.run(kSecond).other_waits;
  ASSERT_FALSE(waits.empty());
  EXPECT_LT(waits.back(), kSecond);
}

class LostZonesRoom : public testing::Test {
 protected:
  static constexpr std::size_t kMachines = 12;
  static constexpr std::size_t kFirstLost = 8;
  static constexpr WorkerId kWorkers = 120;

  void SetUp() override {
    ASSERT_TRUE(rig.boot());
    rig.run_for(2 * kSecond);
  }
  // Sends to the workers of those machines in turn until all refuse, and returns the share of the
  // buffer that is then in use.
  double fill_for(std::size_t first_machine) {
    for (bool any = true; std::exchange(any, false);) {
      for (WorkerId to = 0; to < kWorkers; ++to)
        any |= to % kMachines >= first_machine && rig.send(0, to, Bytes(large).first(1000));
    }
    const Stats stats = rig.endpoint(0).stats();
    return static_cast<double>(stats.send_buffer_bytes) /
           static_cast<double>(stats.send_buffer_capacity);
  }

  static Fleet with_default_bounds() {
    Fleet fleet = make_fleet(kMachines, kWorkers);
    fleet.settings = {};
    return fleet;
  }

  Rig rig{with_default_bounds()};
  std::vector<std::byte> large{200'000};
};

TEST_F(LostZonesRoom, IsNotTakenFromTheLiving) {
  cut_power(rig, kFirstLost);
  rig.run_for(1200 * kMillisecond);
  const double used = fill_for(kFirstLost);
  EXPECT_GT(used, 0.6);
  EXPECT_LT(used, 0.7);
  for (WorkerId to = 1; to < kFirstLost; ++to) {
    EXPECT_TRUE(rig.send(0, to, large)) << to;
    rig.run_for(100 * kMillisecond);
  }
}

TEST_F(LostZonesRoom, DoesNotGrowWhileItsBacklogWaitsAfterTheReturn) {
  cut_power(rig, kFirstLost);
  rig.run_for(1200 * kMillisecond);
  fill_for(kFirstLost);
  rig.lose_records(Record::segment, &rig.computers[0]);
  for (std::size_t index = kFirstLost; index < kMachines; ++index) rig.computers[index].power_on();
  for (WorkerId worker = 0; worker < kWorkers; ++worker) {
    if (!rig.workers[worker])
      rig.workers[worker] = std::make_unique<WorkerProcess>(rig.computer_of(worker), worker);
  }
  ASSERT_TRUE(rig.boot());
  rig.run_for(500 * kMillisecond);
  EXPECT_LT(fill_for(kFirstLost), 0.7);
}

TEST_F(LostZonesRoom, DoesNotCountWhatWaitsForTheLiving) {
  cut_power(rig, kFirstLost);
  rig.run_for(1200 * kMillisecond);
  const Bytes some = Bytes(large).first(1000);
  for (const WorkerId slow : {1, 2}) {
    while (rig.send(0, slow, some)) {
    }
  }
  for (int count = 0; count < 100; ++count) ASSERT_TRUE(rig.send(0, kFirstLost, some)) << count;
}

TEST_F(LostZonesRoom, IsNotKeptByAMachineThatIsCutOffAlone) {
  for (std::size_t other = 1; other < kMachines; ++other)
    rig.cut(rig.computers[0], rig.computers[other]);
  rig.run_for(1200 * kMillisecond);
  EXPECT_GT(fill_for(1), 0.75);
}

}  // namespace
}  // namespace hearsay::sim::lost_zone_test
