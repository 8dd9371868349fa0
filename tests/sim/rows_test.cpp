// Other workers' rows in a fleet large enough to share them, which random runs reach only with
// shrunken limits.
#include <gtest/gtest.h>

#include <numeric>

#include "client/row_interest.hpp"
#include "protocol/common/memory_plan.hpp"
#include "sim/row_history.hpp"
#include "sim/world/agent_process.hpp"
#include "sim/world/load.hpp"
#include "sim/world/rig.hpp"

namespace hearsay::sim::rows_test {
namespace {

constexpr std::size_t kMachines = 12;
constexpr std::size_t kWorkers = 288;
constexpr Time kStep = 10 * kMillisecond;
constexpr Time kLookEvery = 100 * kMillisecond;

Fleet fleet_of(std::size_t workers) {
  Fleet fleet = make_fleet(kMachines, workers);
  if (workers > kWorkers) fleet.settings = {.max_message_bytes = 1 << 10, .agent_memory = 1 << 30};
  return fleet;
}

class Rows : public testing::Test {
 protected:
  explicit Rows(std::size_t workers = kWorkers) : rig(fleet_of(workers)) {}
  void SetUp() override { ASSERT_TRUE(rig.boot()); }

  // Each of these workers sends this many messages a second, to any of them.
  void talk(WorkerId first, WorkerId end, std::size_t rate) {
    groups.push_back({first, end, rate});
  }

  void step() {
    Random& random = rig.timeline.random;
    for (const Group& group : groups) {
      for (WorkerId from = group.first; from < group.end; ++from) {
        if (!rig.workers[from] || random.below(kSecond / kStep) >= group.rate) continue;
        const auto to = static_cast<WorkerId>(group.first + random.below(group.end - group.first));
        if (rig.workers[to]) std::ignore = rig.send(from, to, {});
      }
    }
    on_step();
    if (ticking) rig.endpoint(*ticking).tick(rig.computer_of(*ticking).now());
    rig.run_for(kStep);
    for (std::size_t id = 0; id < rig.workers.size(); ++id) {
      while (rig.workers[id] && rig.receive(static_cast<WorkerId>(id))) {
      }
    }
  }

  [[nodiscard]] ViewReader observer() const { return {*rig.computers.back().view(), nullptr}; }

  static std::vector<WorkerId> everyone() {
    std::vector<WorkerId> all(kWorkers);
    std::iota(all.begin(), all.end(), 0);
    return all;
  }

  // Runs the traffic, and returns the greatest staleness of these workers' rows.
  Time stalest(Time duration, const std::vector<WorkerId>& watched) {
    std::map<WorkerId, RowHistory> histories;
    Time worst = 0;
    for (Time done = 0; done < duration; done += kStep) {
      step();
      if (done % kLookEvery != 0) continue;
      rig.computers.back().asked_rows.insert(asked.begin(), asked.end());
      for (const WorkerId worker : watched)
        worst = std::max(worst, histories[worker].staleness(rig, worker, observer()));
    }
    return worst;
  }

  struct Group {
    WorkerId first;
    WorkerId end;
    std::size_t rate;
  };

  Rig rig;
  std::vector<Group> groups;
  std::optional<WorkerId> ticking;
  std::function<void()> on_step = [] {};
  std::vector<WorkerId> asked;  // Whose rows the observer keeps asking about.
};

TEST_F(Rows, TwoBusyGroupsThatShareNoBaseStayFresh) {
  talk(0, 100, 60);
  talk(100, 200, 60);
  stalest(3 * kSecond, {});
  EXPECT_LT(stalest(3 * kSecond, {0, 50, 99, 100, 150, 199}), 1800 * kMillisecond);
}

// The observer keeps one base, and the next has always come by a quicker way than the row.
TEST_F(Rows, StayFreshThoughTheirBasesAreDroppedWhileTheyTravel) {
  Computer& here = rig.computers.back();
  here.tuning.bases.kept = 1;
  here.kill_agent();
  ASSERT_TRUE(here.start_agent());
  for (Computer& other : rig.computers)
    rig.network.path(rig.computers[0].station, other.station).extra_delay = 150 * kMillisecond;
  talk(0, 60, 60);
  asked = {0};
  stalest(kSecond, {});
  EXPECT_LT(stalest(4 * kSecond, {0, 12}), 3 * kSecond);
}

// The agent is told only of the first question in a round.
TEST(AskedRow, StaysFreshForTenSecondsAfterTheLastQuestionOfARound) {
  Rig rig(make_fleet(2, 2));
  Computer& here = rig.computers[0];
  here.tuning.answers.most_columns_kept = 0;
  ASSERT_TRUE(rig.boot());
  here.asked_rows.insert(1);
  rig.run_for(RowInterest::kRound + 10 * kSecond);
  EXPECT_LT(ViewReader(*here.view(), nullptr).knows(1, 0, here.now()).age.count(), kSecond);
}

TEST_F(Rows, QuietWorkersAmongBusyOnesStayWithinTheTarget) {
  talk(0, 100, 40);
  talk(0, kWorkers, 1);
  EXPECT_LT(stalest(7 * kSecond, {7, 100, 150, 200, 250}), 5 * kSecond);
}

TEST_F(Rows, StayFreshWhenMostBusyWorkersDie) {
  talk(0, 100, 60);
  stalest(3 * kSecond, {});
  ASSERT_TRUE(observer().knows(99, 0, rig.computers.back().now()).stamp.known());
  for (std::size_t id = 0; id < 80; ++id) rig.workers[id].reset();
  groups.clear();
  talk(80, 100, 60);
  EXPECT_LT(stalest(3 * kSecond, {80, 90, 99}), 3 * kSecond);
  EXPECT_LT(stalest(3 * kSecond, {80, 90, 99}), 1800 * kMillisecond);
}

TEST_F(Rows, StayFreshWhenHalfOfTheBusyWorkersDie) {
  talk(0, 100, 100);
  stalest(3 * kSecond, {});
  for (std::size_t id = 0; id < 50; ++id) rig.workers[id].reset();
  groups.clear();
  talk(50, 100, 100);
  EXPECT_LT(stalest(3 * kSecond, {80, 90, 99}), 1100 * kMillisecond);
}

TEST_F(Rows, ThoseOfAFewBusyWorkersAreSoonFresh) {
  for (WorkerId first = 0; first < 32; first += 8) {
    groups.clear();
    stalest(kSecond, {});
    talk(first, first + 8, 100);
    stalest(1400 * kMillisecond, {});
    EXPECT_LT(stalest(kSecond, {first}), 800 * kMillisecond) << first;
  }
}

// The traffic is too sparse to pass bases, so these rows are fresh only if they are pulled.
TEST_F(Rows, AsksOfDeadMachinesDoNotHoldUpOtherPulls) {
  asked = everyone();
  talk(0, kWorkers, 6);
  stalest(3 * kSecond, {});
  std::vector<WorkerId> survivors;
  for (const WorkerId id : everyone()) {
    id % kMachines < 5 ? rig.workers[id].reset() : survivors.push_back(id);
  }
  for (std::size_t machine = 0; machine < 5; ++machine) rig.computers[machine].power_off();
  EXPECT_LT(stalest(3 * kSecond, survivors), kSecond);
}

TEST_F(Rows, ARestartedAgentAsksForRowsThatNoLongerChange) {
  talk(0, kWorkers, 5);
  stalest(2 * kSecond, {});
  groups.clear();
  rig.run_for(4 * kSecond);
  rig.computers.back().kill_agent();
  ASSERT_TRUE(rig.computers.back().start_agent());
  EXPECT_LT(stalest(6 * kSecond, {0, 100, 200, kWorkers - 1}), 5 * kSecond);
}

TEST_F(Rows, ARestartedAgentSoonHasRowsThatHaveJustStoppedChanging) {
  talk(0, 100, 100);
  stalest(3 * kSecond, {});
  groups.clear();
  stalest(kSecond / 2, {});
  rig.computers.back().kill_agent();
  ASSERT_TRUE(rig.computers.back().start_agent());
  EXPECT_LT(stalest(4 * kSecond, {20, 50, 99}), 1200 * kMillisecond);
}

TEST_F(Rows, ARestartedAgentAsksForTheRowOfAWorkerThatOnlyTicks) {
  rig.require_delivery(2, 0);
  ticking = 0;
  stalest(10 * kSecond, {});
  ticking.reset();
  stalest(2 * kSecond, {});
  ticking = 0;
  stalest(2 * kSecond, {});
  rig.computers.back().kill_agent();
  ASSERT_TRUE(rig.computers.back().start_agent());
  EXPECT_LT(stalest(8 * kSecond, {0}), 3 * kSecond);
}

TEST_F(Rows, SparseRowsThatFitStayWithinFiveSeconds) {
  talk(0, kWorkers, 1);
  EXPECT_LT(stalest(10 * kSecond, everyone()), 5 * kSecond);
}

TEST_F(Rows, StayWithinFiveSecondsThoughListsAreLost) {
  talk(0, 100, 100);
  stalest(4 * kSecond, {});
  Time steps = 0;
  on_step = [&] {
    if (++steps != 3 * kSecond / kStep) return;
    for (const LinkId link : rig.computers.back().station.links) rig.network.swallow(link);
  };
  EXPECT_LT(stalest(8 * kSecond, {24, 25, 26, 27, 28, 29, 30, 31, 32, 33, 34}), 5 * kSecond);
}

TEST(RowsOnCrowdedMachines, KeepTheirRoomWhenSendBuffersMustShrink) {
  Fleet crowded = make_fleet(5, 512);
  crowded.settings = {.agent_memory = 1 << 30};
  Fleet spread = make_fleet(64, 512);
  spread.settings = {};
  const Geometry tight = plan_memory(crowded, 0, nullptr).value().geometry;
  const Geometry roomy = plan_memory(spread, 0, nullptr).value().geometry;
  ASSERT_LT(tight.send_blocks, roomy.send_blocks);
  EXPECT_EQ(tight.matrix_bytes, roomy.matrix_bytes);
}

TEST(RowsOfManyIds, OneThatIsAskedAboutComesInTheLeastArena) {
  for (const WorkerId ids : {16'000, 32'000}) {
    Rig rig(make_fleet(3, 3));
    Fleet fleet = make_fleet(3, ids);
    fleet.settings = {};
    if (ids > 24'000) fleet.settings.worker_memory = 64 << 20;
    for (WorkerEntry& worker : fleet.workers) worker.retired = worker.id >= 3;
    for (Computer& computer : rig.computers) computer.fleet = fleet;
    ASSERT_TRUE(rig.boot());
    rig.require_delivery(0, 1);
    const Computer& asker = rig.computers[2];
    asker.asked_rows.insert(1);
    const auto has_come = [&] {
      return ViewReader(*asker.view(), nullptr).knows(1, 0, asker.now()).stamp.known();
    };
    EXPECT_TRUE(rig.run_until(has_come, 2 * kSecond)) << ids;
  }
}

// In each step one more worker restarts, a block further on than the last.
class RowsAmidRestarts : public Rows {
 protected:
  static constexpr WorkerId kMany = 16 * kBlockCells;

  RowsAmidRestarts() : Rows(kMany) {}

  void begin_restarts() {
    talk(0, kMany, 100);
    stalest(2 * kSecond, {});
    on_step = [this] {
      const auto id = static_cast<WorkerId>(restarts_ % 16 * kBlockCells + 32 + restarts_ / 16);
      ++restarts_;
      rig.workers[id].reset();
      starting_[id] = std::make_unique<WorkerProcess>(rig.computer_of(id), id);
      for (auto& [worker, process] : starting_) {
        if (process && process->try_open()) rig.workers[worker] = std::move(process);
      }
    };
  }

 private:
  std::size_t restarts_ = 0;
  std::map<WorkerId, std::unique_ptr<WorkerProcess>> starting_;
};

TEST_F(RowsAmidRestarts, StayFresh) {
  asked = {kWorkers - 1};
  begin_restarts();
  EXPECT_LT(stalest(3 * kSecond, {20, 150, 900}), kSecond);
}

class RowsOfAStarvedMachine : public Rows {
 protected:
  // Its budget then holds about as many rows as the usual one does of whole ones at 4,000 workers.
  RowsOfAStarvedMachine() { rig.computers[0].tuning.answers.pull_bytes_per_second /= 14; }
};

TEST_F(RowsOfAStarvedMachine, AreStillPulled) {
  asked = everyone();
  std::vector<WorkerId> own;
  for (WorkerId id = 0; id < kWorkers; id += kMachines) own.push_back(id);
  talk(0, kWorkers, 6);
  rig.starve(rig.computers[0], 60);
  stalest(5 * kSecond, {});
  EXPECT_LT(stalest(6 * kSecond, own), kSecond);
}

// So few are each pulled five times a second, which is more than that budget holds.
TEST_F(RowsOfAStarvedMachine, AreStillPulledWhenNoOthersAreAskedAbout) {
  for (WorkerId id = 0; id < kWorkers; id += kMachines) asked.push_back(id);
  talk(0, kWorkers, 6);
  rig.starve(rig.computers[0], 60);
  stalest(5 * kSecond, {});
  EXPECT_LT(stalest(9 * kSecond, asked), kSecond);
}

class RowsWithFewAsks : public Rows {
 protected:
  RowsWithFewAsks() { rig.computers.back().tuning.answers.most_open_asks = 8; }
};

TEST_F(RowsWithFewAsks, AreRepairedWhileOthersAreAskedAbout) {
  for (WorkerId id = 100; id < kWorkers; ++id) asked.push_back(id);
  talk(0, 100, 100);
  talk(100, kWorkers, 20);
  stalest(4 * kSecond, {});
  // The last lists of the first group are lost.
  Time steps = 0;
  on_step = [&] {
    if (++steps == 50) groups.erase(groups.begin());
    if (steps < 40 || steps > 150) return;
    for (const LinkId link : rig.computers.back().station.links) rig.network.swallow(link);
  };
  EXPECT_LT(stalest(9 * kSecond, {24, 25, 26, 27, 28, 29, 30, 31, 32, 33, 34}), 5 * kSecond);
}

class RowsInLittleMemory : public Rows {
 protected:
  // Room for some sixty rows.
  RowsInLittleMemory() {
    for (Computer& computer : rig.computers) computer.tuning.answers.most_arena_bytes = 12 << 10;
  }
};

TEST_F(RowsInLittleMemory, ThoseAskedAboutStayFreshUnderAnyTraffic) {
  asked = {3, 11, 100, 250};
  for (const std::size_t rate : {1, 4, 30}) {
    groups = {{0, kWorkers, rate}};
    stalest(3 * kSecond, {});
    EXPECT_LT(stalest(3 * kSecond, asked), kSecond / 2) << rate;
    for (const WorkerId worker : asked)
      EXPECT_LT(observer().knows(worker, 0, rig.computers.back().now()).age.count(), kSecond / 2);
  }
  EXPECT_GT(rig.computers.back().agent()->metrics().rows_coarsened, 0U);
}

TEST_F(RowsInLittleMemory, TakeTurnsWhenMoreAreAskedAboutThanFit) {
  talk(0, kWorkers, 4);
  asked = everyone();
  stalest(4 * kSecond, {});
  std::set<WorkerId> waiting(asked.begin(), asked.end());
  on_step = [&] {
    std::erase_if(waiting, [&](WorkerId worker) {
      return observer().knows(worker, 0, rig.computers.back().now()).age.count() < kSecond;
    });
  };
  stalest(3 * kSecond, {});
  EXPECT_EQ(waiting.size(), 0U);
}

// As a fleet of thousands is.
class RowsOfTooManyToKeep : public RowsInLittleMemory {
 protected:
  RowsOfTooManyToKeep() {
    for (Computer& computer : rig.computers) computer.tuning.answers.most_columns_kept = 0;
  }
};

TEST_F(RowsOfTooManyToKeep, CostNothingUntilOneIsAskedAbout) {
  talk(0, kWorkers, 50);
  stalest(3 * kSecond, {});
  EXPECT_EQ(Load(rig).total(&Metrics::other_row_bytes), 0U);
  asked = {20};
  stalest(kLookEvery, {});
  EXPECT_LT(observer().knows(20, 0, rig.computers.back().now()).age.count(), 2 * kLookEvery);
}

TEST_F(RowsOfTooManyToKeep, AreAllFreshAtOnceWhileTheirWorkersAreBusy) {
  talk(0, kWorkers, 100);
  asked = everyone();
  stalest(3 * kSecond, {});
  Duration oldest{};
  on_step = [&] {
    oldest = std::max(oldest, observer().known_by(asked, 0, rig.computers.back().now()).age);
  };
  EXPECT_LT(stalest(3 * kSecond, {0, 20, 150, 287}), kSecond);
  EXPECT_LT(oldest.count(), kSecond);
}

class RowsThatCannotBePulledWhole : public RowsOfTooManyToKeep {
 protected:
  RowsThatCannotBePulledWhole() { rig.computers.back().tuning.answers.pull_bytes_per_second = 1; }
};

TEST_F(RowsThatCannotBePulledWhole, StillPassBasesWhenNewsSpreadsSlowly) {
  talk(0, kWorkers, 8);
  asked = everyone();
  stalest(6 * kSecond, {});
  EXPECT_LT(stalest(8 * kSecond, {0, 20, 150, 287}), 4 * kSecond);
}

// Worker 1 never sends, so however short of room the rows are, the event can go no further.
TEST_F(RowsInLittleMemory, AnEventSpreadsOnlyByMessages) {
  talk(2, kWorkers, 1);
  stalest(5 * kSecond, {});
  rig.require_delivery(0, 1);
  stalest(8 * kSecond, {});
  ASSERT_GT(rig.computers.back().agent()->metrics().rows_coarsened, 0U);
  for (WorkerId worker = 2; worker < kWorkers; ++worker) {
    EXPECT_FALSE(rig.endpoint(worker).knows(0).known());
    EXPECT_FALSE(observer().knows(worker, 0, rig.computers.back().now()).stamp.known());
  }
  rig.workers[0].reset();
  rig.workers[1].reset();
  stalest(2 * kSecond, {});
  EXPECT_TRUE(observer().freshest(0, {}, rig.computers.back().now()).holders.empty());
}

}  // namespace
}  // namespace hearsay::sim::rows_test
