// Each set keeps a member on a machine that is not short-lived.
#include "protocol/common/state_plan.hpp"
#include "sim/changing_fixture.hpp"

namespace hearsay::sim::anchors_test {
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
using OneAnchorOfFew = Anchored<1, 8>;
using OneAnchorOfAll = Anchored<1, 24>;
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

TEST_F(FourAnchors, TakeOverFromOneThatIsSlow) {
  const std::span members = record().workers.find(WorkerId{7})->set.members();
  const Computer& anchor = rig.computers[std::ranges::min(members)];
  for (const Computer& other : rig.computers)
    rig.network.path(other.station, anchor.station).throttle = 20'000;
  for (WorkerId q = 4; q < kFleet; ++q) publish(q, text_of(q, kLargest));
  for (WorkerId q = 4; q < kFleet; ++q) {
    ASSERT_TRUE(is_copied_within(q, 5 * kSecond));
    const CopySet set = rig.computer_of(q).agent()->record().current().workers.find(q)->set;
    EXPECT_LT(std::ranges::min(set.members()), 4) << "w" << q;
  }
}

TEST_F(OneAnchorOfAll, IsNotUsedUpByTheWorkersOfMachinesThatHaveLeft) {
  const auto propose = [&](const RecordChange& change) {
    rig.computers[0].agent()->use_record([&](RecordService& service) {
      service.propose(change, rig.computers[0].now() + kSecond, {});
    });
  };
  for (const std::string name : {"a", "b", "c"}) {
    const std::string address = name + ".invalid:7000";
    MachineEntry entry{.name = name, .address = address, .listen = address, .joined = true};
    entry.short_lived = true;
    propose(AddMachine{entry, true});
    rig.run_for(200 * kMillisecond);
    const MachineId machine = record().machines.find(name)->id;
    for (std::size_t job = 0; job < most_anchored(file().settings); ++job)
      propose(AddWorker{{.joined = true, .name = name + std::to_string(job), .machine = machine},
                        true});
    propose(retirement_of(*record().machines.find(machine)));
    rig.run_for(kSecond);
    ASSERT_TRUE(record().machines.find(machine)->retired);
    ASSERT_EQ(record().machines.find(machine)->workers, most_anchored(file().settings));
  }
  rig.run_for(5 * kSecond);
  for (WorkerId q = 0; q < 24; ++q)
    EXPECT_TRUE(record().includes(record().workers.find(q)->set, 0)) << "w" << q;
}

// Of the first sixteen machines, m7 is the last in the ring.
TEST_F(OneAnchorOfFew, KeepsTheStateOfAMachineThatHasLeft) {
  const auto make = [&](const RecordChange& change) {
    rig.computers[0].agent()->use_record([&](RecordService& service) {
      service.propose(change, rig.computers[0].now() + kSecond, {});
    });
    rig.run_for(kSecond);
  };
  // The anchor must not be among the first in the ring, as m0 is.
  for (const MachineId machine : {2, 0}) {
    const RecordedMachine& entry = *record().machines.find(machine);
    EditMachine mark{entry.revision, entry.as_listed()};
    mark.machine.short_lived = machine == 0;
    ++mark.machine.edits;
    make(mark);
  }
  const RecordedWorker& worker = *record().workers.find(WorkerId{7});
  EditWorker edit{worker.revision, worker.as_listed()};
  edit.worker.joined = true;
  ++edit.worker.edits;
  make(edit);
  rig.run_for(3 * kSecond);
  publish_and_wait(7, "precious");
  make(retirement_of(*record().machines.find(MachineId{7})));
  ASSERT_TRUE(record().machines.find(MachineId{7})->retired);
  rig.run_for(5 * kSecond);
  EXPECT_TRUE(record().includes(record().workers.find(WorkerId{7})->set, 2));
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
}  // namespace hearsay::sim::anchors_test
