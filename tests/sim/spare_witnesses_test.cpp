// Whether the other witnesses could do without this machine, which `--safe-to-stop` prints.
#include "sim/changing_fixture.hpp"

namespace hearsay::sim::spare_witnesses_test {
namespace {

// With m4 away, m0 needs each of the other three.
class SpareWitnesses : public Saved {
 protected:
  SpareWitnesses() : Saved(make_fleet(5, 5)) {}
  void SetUp() override {
    Saved::SetUp();
    cut_power(4);
    rig.run_for(3 * kSecond);
    ASSERT_FALSE(are_too_few());
  }
  bool are_too_few() { return metrics(0).witnesses_too_few != 0; }
};

TEST_F(SpareWitnesses, DoNotIncludeOneWhoseBootIsNotAdmitted) {
  cut_power(3);
  ASSERT_TRUE(rig.run_until([&] { return are_too_few(); }, 5 * kSecond));
  // So that it is heard well before it is admitted.
  rig.computers[3].disk.latency = 300 * kMillisecond;
  boot(3);
  ASSERT_TRUE(rig.run_until([&] { return !are_too_few(); }, 10 * kSecond));
  EXPECT_TRUE(rig.computers[0].agent()->record().current().is_named(
      3, rig.computers[3].agent()->record().life()));
}

// Nothing is published, so m3 writes only for the sake of m4's boot.
TEST_F(SpareWitnesses, DoNotIncludeADiskThatHangsOverAnothersBoot) {
  // This outlasts the seven seconds below.
  rig.computers[3].disk.next_hang = 60 * kSecond;
  boot(4);
  rig.run_for(5 * kSecond);
  cut_power(4);
  rig.run_for(2 * kSecond);
  EXPECT_TRUE(are_too_few() && metrics(0).peer_disks_failing == 1);
  EXPECT_TRUE(rig.run_until([&] { return !are_too_few(); }, 60 * kSecond));
}

TEST_F(SpareWitnesses, DoNotIncludeOneThatCanWriteAllButTheRecord) {
  rig.computers[3].disk.lacks_room_for_record = true;
  rig.computers[0].agent()->use_record([&](RecordService& record) {
    record.propose(NoChange(), rig.computers[0].now() + kSecond, {});
  });
  EXPECT_TRUE(rig.run_until([&] { return are_too_few(); }, kSecond));
  publish_and_wait(3, "it still keeps copies");
  rig.computers[3].disk.lacks_room_for_record = false;
  EXPECT_TRUE(rig.run_until([&] { return !are_too_few(); }, 2 * kSecond));
}

using RetiredWitness = SavedAmong<4>;

TEST_F(RetiredWitness, IsNotMissedAfterItsYesHoweverSlowTheOtherDisksAre) {
  rig.run_for(3 * kSecond);
  for (std::size_t machine = 0; machine < 3; ++machine)
    rig.computers[machine].disk.latency = 1900 * kMillisecond;
  install(with_retirements(first_file(), {3}, 0));
  ASSERT_TRUE(rig.run_until([&] { return metrics(3).record_seated == 0 && is_safe_to_stop(3); },
                            90 * kSecond));
  power_off({0, 1, 2, 3});
  for (std::size_t machine = 0; machine < 3; ++machine) {
    rig.computers[machine].disk.latency = kMillisecond;
    boot(machine);
  }
  ASSERT_TRUE(opens_on(0, 0, 15 * kSecond));
  publish_and_wait(0, "later");
}

using RetiredThird = SavedAmong<3>;

TEST_F(RetiredThird, IsNotNeededForGrowthAfterItsYes) {
  rig.run_for(3 * kSecond);
  rig.computers[2].disk.latency = 900 * kMillisecond;
  const Fleet pair = with_retirements(first_file(), {2}, 0);
  install(pair);
  ASSERT_TRUE(rig.run_until([&] { return metrics(2).record_seated == 0 && is_safe_to_stop(2); },
                            30 * kSecond));
  power_off({2});
  const Fleet grown = with_machines(pair, 4);
  give(grown, {0, 1});
  start_added(grown);
  const RecordService& record = rig.computers[0].agent()->record();
  EXPECT_TRUE(rig.run_until([&] { return record.current().witnesses.contains(3); }, 10 * kSecond));
}

}  // namespace
}  // namespace hearsay::sim::spare_witnesses_test
