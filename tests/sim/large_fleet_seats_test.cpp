// A large fleet seats seven witnesses, so that one may stay away after a blackout.
#include "sim/joined_fixture.hpp"

namespace hearsay::sim::large_fleet_seats_test {
namespace {

using Thirty = JoinedAmong<30>;
using TwentyNine = JoinedAmong<29>;

TEST_F(Thirty, SaveAfterABlackoutFromWhichAWitnessDoesNotReturn) {
  ASSERT_TRUE(rig.run_until([&] { return record_of(0).witnesses.size() == 7; }, 10 * kSecond));
  rig.run_for(2 * kSecond);
  Machines all;
  for (const Computer& computer : rig.computers) all.insert(computer.index());
  power_off(all);
  all.erase(4);
  for (const std::size_t machine : all) boot(machine);
  ASSERT_TRUE(opens_on(0, 0, 15 * kSecond));
  expect_sure(1, 0, publish_and_wait(0, "saved"));
}

TEST_F(TwentyNine, KeepFiveWitnesses) {
  rig.run_for(10 * kSecond);
  EXPECT_EQ(record_of(0).witnesses.size(), 5U);
}

}  // namespace
}  // namespace hearsay::sim::large_fleet_seats_test
