// Each set keeps a member on a machine that is not short-lived.
#include "protocol/common/state_plan.hpp"
#include "sim/changing_fixture.hpp"

namespace hearsay::sim {
namespace {

// Twelve machines in three zones, of which the first few are lasting.
template <std::size_t Lasting, WorkerId Workers>
class Anchored : public Saved {
 protected:
  static constexpr std::size_t kFleet = 12;

  Anchored() : Saved(file()) {}
  static Fleet file() {
    Fleet fleet = make_fleet(kFleet, Workers);
    for (MachineEntry& machine : fleet.machines) {
      machine.zone = std::to_string(machine.id % 3);
      machine.short_lived = machine.id >= Lasting;
    }
    fleet.settings.max_message_bytes = 16 << 10;
    fleet.settings.agent_memory = 64 << 20;
    return fleet;
  }
  void SetUp() override {
    Saved::SetUp();
    for (WorkerId q = 0; q < Workers; ++q) publish(q, "precious");
    for (WorkerId q = 0; q < Workers; ++q) ASSERT_TRUE(is_copied_within(q, 3 * kSecond));
    rig.run_for(2 * kSecond);
  }
  const FleetRecord& record() { return rig.computers[0].agent()->record().current(); }
  void expect_all_to_outlive_the_short_lived() {
    for (std::size_t machine = Lasting; machine < kFleet; ++machine) cut_power(machine);
    for (WorkerId q = 0; q < Workers; ++q) {
      const State state = fetch(0, q);
      EXPECT_TRUE(as_text(state.bytes) == "precious" && !state.out_of_reach) << "w" << q;
    }
  }
};
using FourAnchors = Anchored<4, 24>;
using OneAnchor = Anchored<1, 240>;

TEST_F(FourAnchors, KeepEveryStateWhenTheRestGoAtOnce) {
  for (const RecordedWorker& worker : record().workers) {
    std::set<int> zones;
    for (const MachineId member : worker.set.members()) zones.insert(member % 3);
    EXPECT_EQ(zones.size(), 3);
  }
  EXPECT_EQ(metrics(7).sets_unanchored, 0);
  expect_all_to_outlive_the_short_lived();
}

TEST_F(FourAnchors, TakeOverFromOneThatDies) {
  cut_power(2);
  rig.run_for(5 * kSecond);
  expect_all_to_outlive_the_short_lived();
}

TEST_F(OneAnchor, TakesNoMoreThanItsShareAndTheRestAreCounted) {
  const std::size_t most = most_anchored(file().settings);
  std::size_t anchored = 0;
  std::size_t unanchored = 0;
  for (const RecordedWorker& worker : record().workers)
    ++(record().includes(worker.set, 0) ? anchored : unanchored);
  EXPECT_GE(anchored, most);
  EXPECT_GT(unanchored, 0);
  EXPECT_EQ(metrics(7).sets_unanchored, unanchored);

  Fleet fleet = file();
  fleet.machines[1].short_lived = false;
  ++fleet.machines[1].edits;
  rig.computers[3].install(fleet);
  EXPECT_TRUE(rig.run_until([&] { return metrics(7).sets_unanchored == 0; }, 5 * kSecond));
}

}  // namespace
}  // namespace hearsay::sim
