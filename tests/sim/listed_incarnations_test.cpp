// A fetch names the incarnations that can be fetched.
#include "sim/changing_fixture.hpp"

namespace hearsay::sim::listed_incarnations_test {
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

using ListsAmongTwelve = SavedAmong<12>;

// With three machines away, m0 is sure of its running worker's version, but not of its list.
TEST_F(ListsAmongTwelve, ACutWhileOneIsCompletedDeniesNoVersion) {
  power_off({0, 9, 10, 11});
  boot(0);
  ASSERT_TRUE(opens_on(0, 0));
  const Stamp saved = publish_and_wait(0, "state");
  const std::size_t asker = a_machine_outside(keeping());
  for (Time delay = 0; delay < 2 * kMillisecond; delay += 100 * kMicrosecond) {
    rig.run_for(5 * kSecond);
    FetchProcess process(rig.computers[asker], std::array<WorkerId, 1>{0});
    ASSERT_FALSE(process.poll());
    rig.run_for(delay);
    isolate(asker);
    const State state = drain(process).at(0);
    EXPECT_TRUE(state.out_of_reach || state.stamp == saved) << delay;
    for (const Computer& other : rig.computers) {
      if (other.index() != asker) rig.mend(rig.computers[asker], other);
    }
  }
}

}  // namespace
}  // namespace hearsay::sim::listed_incarnations_test
