// Three machines of seven, with most of the witnesses, are cut off, and two more are added to them.
#include "sim/changing_fixture.hpp"

namespace hearsay::sim::lesser_side_test {
namespace {

class LesserSide : public SavedAmong<7> {
 protected:
  void SetUp() override {
    SavedAmong::SetUp();
    part(lesser, greater);
    rig.run_for(3 * kSecond);
    give(grown, {0});
    rig.run_for(3 * kSecond);
    start_added(grown);
    part({7, 8}, greater);
    rig.run_for(5 * kSecond);
    ASSERT_EQ(metrics(8).record_life_admitted, 1U);
  }
  Machines reliable_ones() {
    Machines all;
    for (const Computer& computer : rig.computers) {
      if (computer.serving() && computer.view()->header->pulse.load().is_reliable(computer.now()))
        all.insert(computer.index());
    }
    return all;
  }

  const Machines lesser{0, 1, 2};
  const Machines greater{3, 4, 5, 6};
  const Fleet grown = with_machines(first_file(), 9);
};

TEST_F(LesserSide, DoesNotGrowReliable) { EXPECT_EQ(reliable_ones(), greater); }

TEST_F(LesserSide, HasItsNewcomersCountedOnceTheCutHasHealed) {
  for (const std::size_t one : {0, 1, 2, 7, 8}) {
    for (const std::size_t other : greater) rig.mend(rig.computers[one], rig.computers[other]);
  }
  rig.run_for(5 * kSecond);
  power_off(greater);
  rig.run_for(3 * kSecond);
  EXPECT_EQ(reliable_ones(), (Machines{0, 1, 2, 7, 8}));
}

TEST_F(LesserSide, IsReliableOnceEnoughOfTheOthersAreRetired) {
  power_off(greater);
  give(with_retirements(grown, {5, 6}, 0), {0});
  rig.run_for(5 * kSecond);
  EXPECT_EQ(reliable_ones(), (Machines{0, 1, 2, 7, 8}));
}

}  // namespace
}  // namespace hearsay::sim::lesser_side_test
