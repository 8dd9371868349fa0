// What must not keep `--safe-to-stop` from ever saying yes.
#include "sim/changing_fixture.hpp"

namespace hearsay::sim::stalled_stops_test {
namespace {

class StopsAmongSeven : public SavedAmong<7, 5, 4> {
 protected:
  // Whether each of those machines says yes at some time, while `work` is done every 50 ms.
  bool become_safe(Machines machines, const std::function<void()>& work) {
    for (int round = 0; round < 300 && !machines.empty(); ++round) {
      work();
      rig.run_for(50 * kMillisecond);
      std::erase_if(machines, [&](std::size_t one) { return round > 60 && is_safe_to_stop(one); });
    }
    return machines.empty();
  }
};

TEST_F(StopsAmongSeven, AKeeperWithAFullDiskHoldsUpNobodysStop) {
  for (WorkerId q = 0; q < 4; ++q) publish_and_wait(q, "before");
  power_off({5, 6});
  for (std::size_t full = 0; full < 5; ++full) {
    Machines others{0, 1, 2, 3, 4};
    others.erase(full);
    ++rig.computers[full].disk.full;
    for (const std::size_t machine : others) {
      rig.computers[machine].kill_agent();
      ASSERT_TRUE(rig.computers[machine].start_agent());
    }
    EXPECT_TRUE(become_safe(others,
                            [&] {
                              for (WorkerId q = 0; q < 4; ++q) publish(q, "busy");
                            }))
        << "m" << full << " is full";
    --rig.computers[full].disk.full;
    ASSERT_TRUE(become_safe({0, 1, 2, 3, 4}, [] {}));
  }
}

TEST_F(StopsAmongSeven, APublisherThatKeepsRestartingHoldsUpNoStopOrRetirement) {
  const auto start_and_save = [&] {
    ASSERT_TRUE(opens_on(0, 0));
    publish_and_wait(0, "again");
  };
  EXPECT_TRUE(become_safe({0, 1, 2, 3, 4, 5, 6}, start_and_save));
  install(with_retirements(first_file(), {6}, 0));
  EXPECT_TRUE(become_safe({6}, start_and_save));
}

}  // namespace
}  // namespace hearsay::sim::stalled_stops_test
