// The agent's verdict on its own next boot, which `--safe-to-stop` prints.
#include "sim/saved_fixture.hpp"

namespace hearsay::sim {
namespace {

// With m4 away, m0 needs each of the other three.
class NextBoot : public Saved {
 protected:
  NextBoot() : Saved(make_fleet(5, 5)) {}
  void SetUp() override {
    Saved::SetUp();
    cut_power(4);
    rig.run_for(3 * kSecond);
    ASSERT_FALSE(is_blocked());
  }
  bool is_blocked() { return metrics(0).next_boot_blocked != 0; }
};

TEST_F(NextBoot, DoesNotCountOnAMachineWhoseOwnIsNotRecorded) {
  cut_power(3);
  boot(3);
  ASSERT_TRUE(rig.run_until([&] { return is_blocked() && metrics(0).peer_boots_unrecorded == 1; },
                            5 * kSecond));
  ASSERT_TRUE(rig.run_until([&] { return !is_blocked(); }, 5 * kSecond));
  EXPECT_TRUE(rig.computers[3].view()->header->dealings.is_boot_known);
}

// Nothing is published, so the incarnation record is all that m3 writes.
TEST_F(NextBoot, DoesNotCountOnADiskThatHangsOverAnothersBoot) {
  // A write takes an eighth of this at least, which outlasts the seven seconds below.
  rig.computers[3].disk.latency = 60 * kSecond;
  boot(4);
  rig.run_for(5 * kSecond);
  cut_power(4);
  rig.run_for(2 * kSecond);
  EXPECT_TRUE(is_blocked() && metrics(0).peer_disks_failing == 1);
  rig.computers[3].disk.latency = kMillisecond;
  EXPECT_TRUE(rig.run_until([&] { return !is_blocked(); }, 60 * kSecond));
}

}  // namespace
}  // namespace hearsay::sim
