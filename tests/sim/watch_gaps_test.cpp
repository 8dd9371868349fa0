// A watch that may have missed a change says so, and only then.
#include "sim/asking_fixture.hpp"

namespace hearsay::sim::watch_gaps_test {
namespace {

using Kind = Change::Kind;
using Kinds = std::vector<Kind>;

// Machine 4 watches.
class WatchGaps : public Asking {
 protected:
  void SetUp() override {
    Asking::SetUp();
    cursor = reader().changes_end();
  }
  [[nodiscard]] ViewReader reader() const { return {*here.view(), nullptr}; }
  Kinds changes() {
    Kinds kinds;
    while (const auto change = reader().next_change(cursor, here.now()))
      kinds.push_back(change->kind);
    return kinds;
  }
  void stall_subject(Time span) {
    rig.idle_worker = kSubject;
    rig.run_for(span);
    rig.idle_worker.reset();
    rig.run_for(300 * kMillisecond);
  }
  void set_threshold(Time threshold) {
    Fleet fleet = here.fleet;
    fleet.settings.silence_threshold = Duration(threshold);
    for (Computer& computer : rig.computers) computer.install(fleet);
    rig.run_for(2 * kSecond);
    ASSERT_EQ(here.view()->header->silence_threshold.load(), threshold);
  }

  Computer& here = rig.computers[4];
  std::uint64_t cursor = 0;
};

TEST_F(WatchGaps, ASilenceWithinAPauseOfItsAgentIsMissed) {
  here.pause_agent(true);
  stall_subject(3 * kSecond);
  here.pause_agent(false);
  rig.run_for(3 * kSecond);
  EXPECT_EQ(changes(), Kinds{Kind::missed});
}

TEST_F(WatchGaps, ASilenceBetweenTwoAgentsIsMissed) {
  here.kill_agent();
  stall_subject(3 * kSecond);
  ASSERT_TRUE(here.start_agent());
  rig.run_for(3 * kSecond);
  EXPECT_EQ(changes(), Kinds{Kind::missed});
}

TEST_F(WatchGaps, ASilenceWhileItsMachinesWordIsAwaitedIsMissed) {
  for (const std::size_t other : {0, 2, 3}) rig.cut(here, rig.computers[other]);
  rig.run_for(3 * kSecond);
  changes();
  rig.network.tamper = [&](const Station& writer, std::vector<std::byte>& records) {
    if (&writer == &rig.computers[1].station) hide_bulletins_of(0, records);
  };
  stall_subject(3 * kSecond);
  EXPECT_EQ(changes(), Kinds{});
  rig.network.tamper = nullptr;
  rig.run_for(3 * kSecond);
  EXPECT_EQ(changes(), Kinds{Kind::missed});
}

TEST_F(WatchGaps, AGapThatCanHideNoSilenceIsNotMissed) {
  set_threshold(10 * kSecond);
  here.pause_agent(true);
  stall_subject(3 * kSecond);
  here.pause_agent(false);
  rig.run_for(3 * kSecond);
  EXPECT_EQ(changes(), Kinds{});
}

TEST_F(WatchGaps, AShorterGapIsMissedIfAWorkerWasNearlySilent) {
  set_threshold(10 * kSecond);
  rig.idle_worker = kSubject;
  rig.run_for(9 * kSecond);
  here.pause_agent(true);
  stall_subject(3 * kSecond);
  here.pause_agent(false);
  rig.run_for(3 * kSecond);
  EXPECT_EQ(changes(), Kinds{Kind::missed});
}

// Its link state tells of the boot, and its roll comes only after the retirement.
TEST_F(WatchGaps, ABootIsMissedOnceThoughItsMachineIsRetiredMeanwhile) {
  cut_power(3);
  rig.network.tamper = [](const Station&, std::vector<std::byte>& records) {
    hide_bulletins_of(3, records);
  };
  restore_power(3);
  start(3);
  rig.run_for(2 * kSecond);
  EXPECT_EQ(std::ranges::count(changes(), Kind::missed), 1);
  Fleet fleet = here.fleet;
  fleet.machines[3].retired = true;
  fleet.machines[3].witness = false;
  for (WorkerEntry& worker : fleet.workers) worker.retired |= worker.machine == 3;
  for (const std::size_t machine : {0, 1, 2, 4}) rig.computers[machine].install(fleet);
  ASSERT_TRUE(rig.run_until([&] { return here.in_force().machines[3].retired; }, 5 * kSecond));
  changes();
  rig.network.tamper = nullptr;
  rig.run_for(2 * kSecond);
  EXPECT_EQ(std::ranges::count(changes(), Kind::missed), 0);
}

}  // namespace
}  // namespace hearsay::sim::watch_gaps_test
