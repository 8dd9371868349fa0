// With the default tuning, a relay that does not run soon counts as late. Four machines stand in a
// square, of which m2 is gone, so m1 relays between m0 and m3.
#include <gtest/gtest.h>

#include "ipc/wait_board.hpp"
#include "sim/world/rig.hpp"

namespace hearsay::sim::starved_relay_test {
namespace {

constexpr Time kPause = 600 * kMillisecond;
constexpr int kMessages = 20;

class StarvedRelay : public testing::Test {
 protected:
  void SetUp() override {
    for (Computer& computer : rig.computers) computer.tuning.network.shape.largest_mesh = 2;
    ASSERT_TRUE(rig.boot());
    rig.run_for(3 * kSecond);  // Until the fleet is founded, no wait is traced by stage.
    rig.computers[2].kill_agent();
    rig.run_for(8 * kSecond);
  }
  // The relay stops for each. Returns their true mean wait, in seconds.
  double send_all() {
    Time sum = 0;
    for (int count = 0; count < kMessages; ++count) {
      const Time sent_at = rig.timeline.now();
      relay.pause_agent(true);
      EXPECT_TRUE(rig.send(0, 3, as_bytes("x")));
      const auto is_read = [&] {
        if (rig.timeline.now() - sent_at >= kPause) relay.pause_agent(false);
        return rig.receive(3).has_value();
      };
      EXPECT_TRUE(rig.run_until(is_read, kSecond, 100 * kMicrosecond));
      sum += rig.timeline.now() - sent_at;
      rig.run_for(std::max<Time>(sent_at + kPause - rig.timeline.now(), 0));
      relay.pause_agent(false);
      rig.run_for(kPause);
    }
    return seconds(sum) / kMessages;
  }
  ByStage<double> traced() {
    const WaitTable table = waits_read_here(*rig.computers[3].view());
    EXPECT_EQ(table.messages(), kMessages);
    return table.stages_between(0, 1);
  }

  Rig rig{make_fleet(4, 4)};
  Computer& relay = rig.computers[1];
};

TEST_F(StarvedRelay, IsDialledRoundAndNoLinkIsBlamed) {
  const double wait = send_all();
  EXPECT_LT(wait, seconds(kPause) / 2);
  EXPECT_NEAR(traced().total(), wait, wait / 10);
  EXPECT_LT(traced()[WaitStage::wire], 0.002) << testing::PrintToString(traced());
}

TEST_F(StarvedRelay, IsBlamedForTheWholeWaitIfThereIsNoWayRound) {
  rig.cut(rig.computers[0], rig.computers[3]);
  rig.run_for(5 * kSecond);
  EXPECT_NEAR(send_all(), seconds(kPause), seconds(kPause) / 10);
  EXPECT_NEAR(traced()[WaitStage::relay_input], seconds(kPause), seconds(kPause) / 10)
      << testing::PrintToString(traced());
}

}  // namespace
}  // namespace hearsay::sim::starved_relay_test
