// Whether the other witnesses could do without this machine, which `--safe-to-stop` prints.
#include "sim/saved_fixture.hpp"

namespace hearsay::sim {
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
  // A write takes an eighth of this at least, which outlasts the seven seconds below.
  rig.computers[3].disk.latency = 60 * kSecond;
  boot(4);
  rig.run_for(5 * kSecond);
  cut_power(4);
  rig.run_for(2 * kSecond);
  EXPECT_TRUE(are_too_few() && metrics(0).peer_disks_failing == 1);
  rig.computers[3].disk.latency = kMillisecond;
  EXPECT_TRUE(rig.run_until([&] { return !are_too_few(); }, 60 * kSecond));
}

}  // namespace
}  // namespace hearsay::sim
