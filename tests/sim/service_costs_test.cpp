// What the services that answer questions put on the links of a large fleet.
#include <gtest/gtest.h>

#include "sim/world/agent_process.hpp"
#include "sim/world/load.hpp"
#include "sim/world/wire_census.hpp"

namespace hearsay::sim::service_costs_test {
namespace {

constexpr WorkerId kWorkers = 160;

// Ten machines, which behave as hundreds do.
class ServiceCosts : public testing::Test {
 protected:
  void SetUp() override {
    for (Computer& computer : rig.computers) {
      AnswerTuning& tuning = computer.tuning.answers;
      tuning.most_columns_in_full = tuning.most_columns_unshared = tuning.most_columns_kept = 0;
    }
    ASSERT_TRUE(rig.boot());
    rig.run_for(2 * kSecond);
  }
  void carry(Time duration) { load.run({{{0, kWorkers}, {0, kWorkers}, 16, 40}}, duration); }
  void rest(Time duration) { load.run({}, duration, 10 * kMillisecond); }
  void ask_about_every_row() {
    for (WorkerId id = 0; id < kWorkers; ++id) rig.computers[0].asked_rows.insert(id);
  }
  Time oldest_row() {
    const Computer& asker = rig.computers[0];
    Time oldest = 0;
    for (WorkerId id = 0; id < kWorkers; ++id)
      oldest = std::max(oldest, asker.now() - asker.view()->row(id).load().as_of);
    return oldest;
  }

  Rig rig{make_fleet(10, kWorkers)};
  Load load{rig};
};

TEST_F(ServiceCosts, ListsOfRowsRideWithMessages) {
  ask_about_every_row();
  carry(3 * kSecond);
  const WireCensus census(rig.network);
  for (int step = 0; step < 80; ++step) {
    carry(25 * kMillisecond);
    ASSERT_LT(oldest_row(), kSecond);
  }
  for (const char* kind : {"repair_asks: list", "repair: list"}) {
    EXPECT_GE(census.of(kind).records, 36U) << kind;
    EXPECT_LT(census.of(kind).segments, census.of(kind).records / 10) << kind;
  }
}

TEST_F(ServiceCosts, ARowThatHasStoppedChangingIsPulledOnce) {
  ask_about_every_row();
  carry(2 * kSecond);
  rest(3 * kSecond);
  const WireCensus census(rig.network);
  for (int step = 0; step < 80; ++step) {
    rest(25 * kMillisecond);
    ASSERT_LT(oldest_row(), kSecond);
  }
  EXPECT_EQ(census.of("repair_asks: row").records, 0U);
}

}  // namespace
}  // namespace hearsay::sim::service_costs_test
