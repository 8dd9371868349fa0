// How clients share a machine's desks, and how many requests a snapshot keeps in flight.
#include <gtest/gtest.h>

#include <numeric>
#include <set>

#include "protocol/common/memory_plan.hpp"
#include "sim/world/fetch_process.hpp"
#include "sim/world/rig.hpp"

namespace hearsay::sim::desks_test {
namespace {

class SharedDesks : public testing::Test {
 protected:
  static constexpr std::size_t kWorkers = 96;

  void SetUp() override {
    ASSERT_TRUE(rig.boot());
    rig.run_for(2 * kSecond);
    std::iota(all.begin(), all.end(), 0);
  }

  static std::string state_of(WorkerId q, std::size_t bytes) {
    std::string state(bytes, static_cast<char>(q));
    return state;
  }
  void publish_all(const std::function<std::size_t(WorkerId)>& size_of) {
    for (const WorkerId q : all) {
      sizes[q] = size_of(q);
      ASSERT_TRUE(
          rig.endpoint(q).publish(as_bytes(state_of(q, sizes[q])), rig.computer_of(q).now()));
      rig.workers[q]->ring_if_needed();
    }
    rig.run_for(kSecond);
  }
  // Reads what has come, up to `most` states, and says how many that was.
  std::size_t read(FetchProcess& process, std::size_t most = kWorkers) {
    std::size_t count = 0;
    for (; count < most; ++count) {
      const std::optional<State> state = process.poll();
      if (!state) break;
      EXPECT_TRUE(as_text(state->bytes) == state_of(state->worker, sizes[state->worker]));
      EXPECT_TRUE(seen[&process].insert(state->worker).second);
    }
    return count;
  }
  bool finishes_within(FetchProcess& process, Time limit) {
    return rig.run_until([&] { return read(process), process.is_done(); }, limit);
  }
  // More snapshots than there are desks, each of which has been polled once.
  std::deque<FetchProcess> crowd() {
    std::deque<FetchProcess> processes;
    while (processes.size() < 2U * asker.view()->header->geometry.state.desks) {
      read(processes.emplace_back(asker, all), 1);
      rig.run_for(kMillisecond);
    }
    return processes;
  }

  Rig rig{make_fleet(12, kWorkers)};
  Computer& asker = rig.computers[0];
  std::array<WorkerId, kWorkers> all{};
  std::array<std::size_t, kWorkers> sizes{};
  std::map<const FetchProcess*, std::set<WorkerId>> seen;
};

TEST_F(SharedDesks, StoppedClientsHoldUpNoOtherAndLaterFinishThemselves) {
  publish_all([](WorkerId q) { return 100 + q * 600U; });
  std::deque<FetchProcess> stopped = crowd();
  FetchProcess fetch(asker, std::array<WorkerId, 1>{7});
  EXPECT_TRUE(finishes_within(fetch, Fetcher::kLease + 20 * kMillisecond));
  FetchProcess snapshot(asker, all);
  EXPECT_TRUE(finishes_within(snapshot, kSecond));
  for (FetchProcess& process : stopped) {
    EXPECT_TRUE(finishes_within(process, kSecond));
    EXPECT_EQ(seen[&process].size(), kWorkers);
  }
}

TEST_F(SharedDesks, SlowReadersHoldUpNoOtherAndAllGetOn) {
  publish_all([](WorkerId) { return 4096; });
  std::deque<FetchProcess> slow = crowd();
  FetchProcess fetch(asker, std::array<WorkerId, 1>{7});
  for (int round = 0; round < 25; ++round) {
    for (FetchProcess& process : slow) read(process, 1);
    finishes_within(fetch, 20 * kMillisecond);
  }
  EXPECT_TRUE(fetch.is_done());
  const auto all_are_done = [&] {
    for (FetchProcess& process : slow) read(process, 1);
    return std::ranges::all_of(slow, &FetchProcess::is_done);
  };
  EXPECT_TRUE(rig.run_until(all_are_done, 30 * kSecond, 20 * kMillisecond));
}

// As the tasks of one event loop do: each asks again in the turn that brings its answer.
struct FetchLoop {
  explicit FetchLoop(Computer& home)
      : computer(home),
        tasks(3U * home.view()->header->geometry.state.desks),
        answers(tasks.size()) {}

  void turn() {
    for (std::size_t task = 0; task < tasks.size(); ++task) {
      if (tasks[task] && !tasks[task]->poll()) continue;
      answers[task] += tasks[task] ? 1 : 0;
      tasks[task].emplace(computer, std::array<WorkerId, 1>{7}).poll();
    }
  }

  Computer& computer;
  std::vector<std::optional<FetchProcess>> tasks;
  std::vector<int> answers;
};

TEST_F(SharedDesks, ClientsThatAskAgainAtOnceDoNotKeepTheDesksFromOthers) {
  publish_all([](WorkerId) { return 1; });
  FetchLoop loop(asker);
  for (int turn = 0; turn < 1000; ++turn) {
    loop.turn();
    rig.run_for(kMillisecond);
  }
  EXPECT_GE(std::ranges::min(loop.answers), 10);
}

TEST_F(SharedDesks, QuickClientsTakeTurnsWhileASlowOneHasAllTheLongLeases) {
  publish_all([](WorkerId) { return 1; });
  FetchLoop slow(asker);
  for (int turn = 0; turn < 3; ++turn) {
    rig.run_for(4 * kSecond);
    slow.turn();
  }
  FetchLoop quick(asker);
  for (int turn = 0; turn < 1000; ++turn) {
    quick.turn();
    rig.run_for(kMillisecond);
  }
  EXPECT_GE(std::ranges::min(quick.answers), 10);
}

TEST_F(SharedDesks, ClientsThatSeldomPollDoNotVoidEachOthersAnswersOrHoldUpAQuickOne) {
  publish_all([](WorkerId) { return 1; });
  const std::array<WorkerId, 1> subject{7};
  for (const Time gap : {150 * kMillisecond, 2 * kSecond}) {
    std::array<std::deque<FetchProcess>, 2> loops;
    for (auto& loop : loops) {
      while (loop.size() < asker.view()->header->geometry.state.desks)
        loop.emplace_back(asker, subject);
    }
    for (std::size_t turn = 0; turn < 24; ++turn) {
      for (FetchProcess& process : loops[turn % 2]) process.poll();
      const Time next_turn = rig.timeline.now() + gap;
      FetchProcess quick(asker, subject);
      ASSERT_TRUE(rig.run_until([&] { return quick.poll().has_value(); }, gap, kMillisecond));
      EXPECT_LE(rig.timeline.now() + gap - next_turn, Fetcher::kLease + 20 * kMillisecond);
      rig.run_for(next_turn - rig.timeline.now());
    }
    for (const auto& loop : loops)
      EXPECT_TRUE(std::ranges::all_of(loop, &FetchProcess::is_done)) << gap;
  }
}

TEST_F(SharedDesks, RepliesThatAreLateHoldUpNoOtherRequest) {
  publish_all([](WorkerId) { return 16 << 10; });
  rig.computers[5].pause_agent(true);
  FetchProcess snapshot(asker, all);
  finishes_within(snapshot, 100 * kMillisecond);
  EXPECT_GE(seen[&snapshot].size(), kWorkers / 2);
  rig.computers[5].pause_agent(false);
  EXPECT_TRUE(finishes_within(snapshot, kSecond));
}

TEST_F(SharedDesks, ThoseThatALowerBoundHasNoRoomForCloseUnderTheirClients) {
  publish_all([](WorkerId q) { return 100 + q * 600U; });
  std::deque<FetchProcess> busy = crowd();
  Fleet lowered = asker.fleet;
  const Geometry& geometry = asker.view()->header->geometry;
  while (plan_memory(lowered, 0, &geometry).value().open_desks != 1)
    lowered.settings.agent_memory -= 64 << 10;
  asker.install(lowered);
  rig.run_for(kSecond);
  const Desks desks{asker.state_file->base(), geometry.state};
  EXPECT_EQ(desks.open_count(), 1U);
  for (FetchProcess& process : busy) {
    EXPECT_TRUE(finishes_within(process, 5 * kSecond));
    EXPECT_EQ(seen[&process].size(), kWorkers);
  }
}

TEST_F(SharedDesks, AVersionIsDescribedWithoutItsBytes) {
  publish_all([](WorkerId) { return 5000; });
  FetchProcess process(asker, std::array<WorkerId, 1>{7}, 0, false);
  std::optional<State> state;
  ASSERT_TRUE(rig.run_until([&] { return state || (state = process.poll()); }, kSecond));
  EXPECT_EQ(state->stamp, rig.endpoint(7).state().published());
  EXPECT_EQ(state->size, 5000);
  EXPECT_TRUE(state->bytes.empty());
  EXPECT_EQ(std::set(state->kept_on.begin(), state->kept_on.end()).size(), 3);
  EXPECT_EQ(std::ranges::count(state->kept_on, 7), 1);
}

TEST(ManyDesks, RequestsBeyondWhatTheAgentTakesAtOnceWaitTheirTurn) {
  Fleet fleet = make_fleet(72, 576);
  fleet.settings = {.max_message_bytes = 16 << 10};
  Rig rig(fleet);
  ASSERT_TRUE(rig.boot());
  rig.run_for(2 * kSecond);
  Computer& asker = rig.computers[0];
  ASSERT_GT(asker.view()->header->geometry.state.snapshot_desks * kDeskPlaces, kMostLookups);
  std::vector<WorkerId> subjects(3 * kMostLookups);
  for (std::size_t index = 0; index < subjects.size(); ++index) subjects[index] = index % 576;
  FetchProcess snapshot(asker, subjects, 0, false);
  const auto is_done = [&] {
    while (const auto state = snapshot.poll()) EXPECT_FALSE(state->out_of_reach);
    return snapshot.is_done();
  };
  EXPECT_TRUE(rig.run_until(is_done, kSecond));
}

}  // namespace
}  // namespace hearsay::sim::desks_test
