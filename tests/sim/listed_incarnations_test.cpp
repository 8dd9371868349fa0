// A fetch names the incarnations that can be fetched.
#include "sim/changing_fixture.hpp"

namespace hearsay::sim {
namespace {

class ListedIncarnations : public SavedAmong<6> {
 protected:
  Incarnation live_and_publish() {
    EXPECT_TRUE(opens_on(0, 0));
    return publish_and_wait(0, "state").incarnation;
  }
};

TEST_F(ListedIncarnations, AreTheLastFourThatPublishedWithOrWithoutTheirMachine) {
  EXPECT_TRUE(fetch(3, 0).incarnations.empty());
  std::vector<Incarnation> lives;
  for (int count = 0; count < 5; ++count) {
    lives.insert(lives.begin(), live_and_publish());
    ASSERT_TRUE(opens_on(0, 0));
  }
  lives.pop_back();
  EXPECT_EQ(fetch(3, 0).incarnations, lives);
  EXPECT_EQ(fetch(3, 0, lives.back()).incarnations, lives);
  power_off({0});
  EXPECT_EQ(fetch(3, 0).incarnations, lives);
  EXPECT_EQ(fetch(3, 0, lives.back()).incarnations, lives);
}

TEST_F(ListedIncarnations, IncludeThoseThatTheWorkersMachineHasLost) {
  const Incarnation first = live_and_publish();
  replace_disk(0);
  boot(0);
  ASSERT_TRUE(opens_on(0, 0));
  const std::vector lives{publish(0, "state").incarnation, first};
  for (int count = 0; count < 100; ++count, rig.run_for(30 * kMillisecond))
    ASSERT_EQ(fetch(3, 0).incarnations, lives) << count;
}

}  // namespace
}  // namespace hearsay::sim
