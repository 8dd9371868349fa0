// Saving goes on while stores are short of memory, and while disks are full or slow.
#include "sim/changing_fixture.hpp"

namespace hearsay::sim::full_stores_test {
namespace {

// With the default bounds and 24 workers a machine, a store has room for a few versions.
template <std::size_t MachineCount>
class Crowded : public Saved {
 protected:
  static constexpr WorkerId kWorkers = 24 * MachineCount;

  Crowded() : Saved(crowded_fleet()) {
    for (Computer& computer : rig.computers) computer.disk.latency = 8 * kMillisecond;
  }
  static Fleet crowded_fleet() {
    Fleet fleet = make_fleet(MachineCount, kWorkers);
    fleet.settings = {};
    return fleet;
  }
  // The busy ones publish 50 times a second. Says how many of the watched save nothing in 5 s.
  std::size_t starved(const std::vector<WorkerId>& busy, const std::vector<WorkerId>& watched) {
    const std::string text = text_of(0, kLargest);
    const auto publish_busily = [&] {
      for (const WorkerId worker : busy) publish(worker, text);
      return false;
    };
    rig.run_until(publish_busily, kSecond, 20 * kMillisecond);
    std::map<WorkerId, Stamp> goals;
    for (const WorkerId worker : watched) goals[worker] = publish(worker, text);
    const auto are_all_saved = [&] {
      publish_busily();
      std::erase_if(goals, [&](const auto& goal) {
        return rig.endpoint(goal.first).state().is_copied(goal.second);
      });
      return goals.empty();
    };
    rig.run_until(are_all_saved, 5 * kSecond, 20 * kMillisecond);
    return goals.size();
  }
  static std::vector<WorkerId> every(WorkerId step) {
    std::vector<WorkerId> workers;
    for (WorkerId worker = 0; worker < kWorkers; worker += step) workers.push_back(worker);
    return workers;
  }
};
using ThreeCrowded = Crowded<3>;
using FiveCrowded = Crowded<5>;

TEST_F(ThreeCrowded, EveryPublisherSavesThoughAllOutrunTheDisks) {
  EXPECT_EQ(starved(every(1), every(1)), 0);
}

TEST_F(FiveCrowded, ABusyMachineStillKeepsItsNeighboursCopies) {
  EXPECT_EQ(starved(every(5), {1, 2, 3, 4}), 0);
}

TEST_F(FiveCrowded, TheWorkersOfAMachineWithAFullDiskSaveOnOthers) {
  rig.computers[0].disk.full = 1;
  for (const WorkerId worker : every(5)) publish(worker, text_of(worker, kLargest));
  for (const WorkerId worker : every(5)) ASSERT_TRUE(is_copied_within(worker, 5 * kSecond));
  for (const WorkerId worker : every(5)) {
    const State state = fetch(1, worker);
    EXPECT_TRUE(as_text(state.bytes) == text_of(worker, kLargest));
    EXPECT_FALSE(state.out_of_reach);
  }
  EXPECT_EQ(starved(every(5), every(5)), 0);

  rig.computers[0].disk.full = 0;
  rig.run_for(8 * kSecond);
  for (const WorkerId worker : every(5)) EXPECT_EQ(fetch(1, worker).source, 0);
}

TEST_F(FiveCrowded, AFullDiskKeepsNoOtherMachineFromStoppingAndIsSentNoCopies) {
  rig.computers[0].disk.full = 1;
  for (WorkerId worker = 1; worker < 40; ++worker) {
    if (worker % 5 != 0) publish_and_wait(worker, text_of(worker, kLargest));
  }
  rig.run_for(5 * kSecond);
  const auto sent = [&] {
    std::uint64_t count = 0;
    for (std::size_t machine = 1; machine < 5; ++machine) count += metrics(machine).copies_sent;
    return count;
  };
  const std::uint64_t before = sent();
  const auto is_any_unsafe = [&] {
    return !(is_safe_to_stop(1) && is_safe_to_stop(2) && is_safe_to_stop(3) && is_safe_to_stop(4));
  };
  EXPECT_FALSE(rig.run_until(is_any_unsafe, 10 * kSecond));
  EXPECT_EQ(sent(), before);
}

using ShortLives = SavedAmong<5, 5, 40>;

TEST_F(ShortLives, AMachineCatchesUpThoughSomeFirstVersionIsAlwaysOnItsWay) {
  replace_disk(4);
  boot(4);
  WorkerId next = 0;
  const auto start_one_and_look = [&] {
    next = static_cast<WorkerId>((next + 1) % 40);
    if (next % 5 != 4 && opens_on(next, next % 5)) publish(next, "brief");
    return rig.computers[4].serving() && metrics(4).copies_awaited == 0;
  };
  EXPECT_TRUE(rig.run_until(start_one_and_look, 10 * kSecond, 5 * kMillisecond));
}

class LoneZone : public Saved {
 protected:
  LoneZone() : Saved(lone_fleet()) {}
  static Fleet lone_fleet() {
    Fleet fleet = make_fleet(9, 9 * 24);
    fleet.settings = {};
    for (MachineEntry& machine : fleet.machines)
      machine.zone = machine.id == 8 ? "lone" : std::to_string(machine.id % 2);
    return fleet;
  }
};

TEST_F(LoneZone, AMachineWhoseIndexIsFullStillGetsItsOwnWorkersStateBack) {
  for (int round = 0; round < 4; ++round) {
    for (WorkerId worker = 0; worker < 9 * 24; ++worker) {
      rig.workers[worker].reset();
      rig.workers[worker] = std::make_unique<WorkerProcess>(rig.computer_of(worker), worker);
    }
    ASSERT_TRUE(rig.boot());
    for (WorkerId worker = 0; worker < 9 * 24; ++worker) publish(worker, "state");
    rig.run_for(kSecond);
  }
  ASSERT_NE(metrics(8).copies_refused, 0);
  replace_disk(8);
  boot(8);
  rig.run_for(kSecond);
  EXPECT_TRUE(rig.run_until([&] { return is_safe_to_stop(8); }, 20 * kSecond));
}

using SlowDisk = SavedAmong<3>;

TEST_F(SlowDisk, ALongScanDoesNotHoldUpFetchesThatOthersCanAnswer) {
  const Stamp saved = publish_and_wait(0, "precious");
  Computer& home = rig.computers[0];
  home.kill_agent();
  CopyFile::Image image = home.disk.copies.synced();
  image.resize(50'000);
  home.disk.copies.replace(image);
  home.disk.latency = 200 * kMillisecond;
  ASSERT_TRUE(home.start_agent());
  rig.run_for(200 * kMillisecond);
  const Time began_at = rig.timeline.now();
  expect_sure(1, 0, saved);
  EXPECT_LT(rig.timeline.now() - began_at, kSecond);
}

using SlowFetches = SavedAmong<4>;

TEST_F(SlowFetches, AreAnsweredOnceAndSoGetNoSlower) {
  publish_and_wait(0, text_of(0, kLargest));
  const std::size_t asker = a_machine_outside(keeping());
  for (Computer& computer : rig.computers) {
    rig.network.path(computer.station, rig.computers[asker].station).throttle = 50'000;
    computer.kill_agent();
    computer.tuning.state.resend_after = 300 * kMillisecond;
    ASSERT_TRUE(computer.start_agent());
  }
  rig.run_for(5 * kSecond);
  for (int count = 0; count < 5; ++count) {
    const Time began_at = rig.timeline.now();
    ASSERT_EQ(fetch(asker, 0).bytes.size(), kLargest);
    ASSERT_LT(rig.timeline.now() - began_at, 2 * kSecond);
  }
}

}  // namespace
}  // namespace hearsay::sim::full_stores_test
