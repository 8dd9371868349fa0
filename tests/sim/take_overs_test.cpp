// How soon an agent takes a worker over, from a machine that it does not hear.
#include <gtest/gtest.h>

#include "sim/joined_fixture.hpp"
#include "sim/world/agent_process.hpp"

namespace hearsay::sim::take_overs_test {
namespace {

class TakingOver : public JoinedAmong<20> {
 protected:
  static constexpr std::size_t kHome = 8;
  static constexpr std::size_t kHeir = 17;

  void SetUp() override {
    JoinedAmong::SetUp();
    ASSERT_TRUE(joins(kHome, "job"));
    rig.run_for(5 * kSecond);
  }
  bool is_granted_within(Time span) {
    for (const Time end = rig.timeline.now() + span; rig.timeline.now() < end;) {
      if (apply(kHeir, {Wish::take_over, FixedText<64>("job")})) return rig.timeline.now() <= end;
      rig.run_for(5 * kMillisecond);
    }
    return false;
  }
  Time patience() {
    return std::min(5 * kSecond, rig.computers[kHeir].fleet.settings.delivery_timeout.count());
  }
  void boot_heir() {
    rig.computers[kHeir].power_on();
    ASSERT_TRUE(rig.computers[kHeir].start_agent());
  }
  // Routes then come well before any sign of life does.
  void hide_signs_of_life(Time span) {
    rig.network.tamper = [](const Station&, std::vector<std::byte>& records) {
      hide_records(Record::beats, records);
      hide_records(Record::bulletin, records);
    };
    rig.timeline.after(span, [this] { rig.network.tamper = nullptr; });
  }
  void change_cuts(void (Rig::*change)(const Computer&, const Computer&)) {
    for (const Computer& other : rig.computers) (rig.*change)(rig.computers[kHeir], other);
  }
};

TEST_F(TakingOver, WaitsOutARestartOfTheOldOnesAgentWithinTheTimeout) {
  rig.computers[kHome].kill_agent();
  rig.timeline.after(patience() - kSecond / 2,
                     [&] { ASSERT_TRUE(rig.computers[kHome].start_agent()); });
  EXPECT_FALSE(is_granted_within(10 * kSecond));
  EXPECT_FALSE(rig.endpoint(kJoiner).evicted());
}

TEST_F(TakingOver, AMachineThatBootsAsTheOldOneDiesNeedsLittleOverTheTimeout) {
  power_off({kHeir});
  rig.run_for(5 * kSecond);
  power_off({kHome});
  boot_heir();
  EXPECT_TRUE(is_granted_within(patience() + kSecond / 2));
}

TEST_F(TakingOver, OneNeighbourThatIsSlowToGiveTheOldMachineUpHoldsItUpLittle) {
  power_off({kHeir});
  rig.starve(rig.computers[kHome + 1], 90);
  rig.run_for(5 * kSecond);
  power_off({kHome});
  boot_heir();
  EXPECT_TRUE(is_granted_within(patience() + kSecond));
}

TEST_F(TakingOver, AMachineThatBootsWaitsOutTheRestartOfTheOldOnesAgent) {
  power_off({kHeir});
  rig.run_for(5 * kSecond);
  rig.computers[kHome].kill_agent();
  rig.timeline.after(patience() - kSecond / 2,
                     [&] { ASSERT_TRUE(rig.computers[kHome].start_agent()); });
  boot_heir();
  EXPECT_FALSE(is_granted_within(12 * kSecond));
}

TEST_F(TakingOver, AMachineThatIsReconnectedFirstListens) {
  change_cuts(&Rig::cut);
  // By then it has not heard the old machine for longer than a take-over needs.
  rig.run_for(patience() + 1500 * kMillisecond);
  change_cuts(&Rig::mend);
  hide_signs_of_life(600 * kMillisecond);
  EXPECT_FALSE(is_granted_within(12 * kSecond));
}

}  // namespace
}  // namespace hearsay::sim::take_overs_test
