// `freshest` in a busy fleet, while three in five machines lose power and as they boot again.
#include <gtest/gtest.h>

#include <deque>

#include "sim/world/rig.hpp"

namespace hearsay::sim::most_lost_test {
namespace {

constexpr WorkerId kMachines = 50;
constexpr WorkerId kWorkers = 8 * kMachines;
constexpr Time kPollEvery = 10 * kMillisecond;

class MostLost : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(rig.boot());
    poll(4 * kSecond);
    for (WorkerId worker = 0; worker < kWorkers; ++worker) {
      if (is_lost(worker)) rig.workers[worker].reset();
    }
    for (Computer& computer : rig.computers) {
      if (is_lost(computer.index())) computer.power_off();
    }
  }

  // Of a machine or a worker.
  static bool is_lost(std::size_t id) { return id % 5 >= 2; }
  [[nodiscard]] bool is_open(WorkerId worker) {
    return rig.workers[worker] && rig.workers[worker]->try_open();
  }

  // Each worker sends ten messages a second. Returns the best that any other knows of each.
  std::vector<Stamp> work() {
    std::vector<Stamp> best(kWorkers);
    for (WorkerId worker = 0; worker < kWorkers; ++worker) {
      if (!is_open(worker)) continue;
      while (rig.receive(worker)) {
      }
      std::ignore = rig.endpoint(worker).ledger().outcomes();
      if (rig.timeline.random.one_in(10))
        std::ignore = rig.send(worker, rig.timeline.random.below(kWorkers), {});
      for (WorkerId q = 0; q < kWorkers; ++q) {
        if (q != worker && !is_lost(worker))
          best[q] = std::max(best[q], rig.endpoint(worker).knows(q));
      }
    }
    return best;
  }

  // Checks every answer that is reliable in view, and returns their share.
  double poll(Time duration) {
    Computer& asker = rig.computers[0];
    double answers = 0;
    double usable = 0;
    const auto step = [&] {
      past.push_front(work());
      asker.asked_rows.insert(kAskedAboutHolders);
      for (const Freshest& answer :
           ViewReader(*asker.view(), nullptr).freshest_all({}, asker.now())) {
        ++answers;
        if (!answer.coverage.reliable_in_view) continue;
        ++usable;
        const Holder& winner = answer.holders[0];
        const Time lag = 2 * kSecond + std::min(winner.feed_age.count(), 60 * kSecond);
        if (const auto back = static_cast<std::size_t>(lag / kPollEvery + 1); back < past.size()) {
          EXPECT_GE(winner.stamp, past[back][answer.subject])
              << "w" << answer.subject << " at " << seconds(rig.timeline.now());
        }
      }
      return HasFailure();
    };
    rig.run_until(step, duration, kPollEvery);
    return usable / answers;
  }

  Rig rig{make_fleet(kMachines, kWorkers)};
  std::deque<std::vector<Stamp>> past;  // One for each poll, the newest first.
};

TEST_F(MostLost, FreshestIsRightThroughoutAndUsableAsTheyReturn) {
  poll(3 * kSecond);
  EXPECT_EQ(poll(3 * kSecond), 1);
  double usable = 0;
  for (Computer& computer : rig.computers) {
    if (!is_lost(computer.index())) continue;
    computer.power_on();
    ASSERT_TRUE(computer.start_agent());
    for (WorkerId worker = computer.index(); worker < kWorkers; worker += kMachines)
      rig.workers[worker] = std::make_unique<WorkerProcess>(computer, worker);
    usable += poll(100 * kMillisecond) / (0.6 * kMachines);
  }
  EXPECT_GE((usable + poll(3 * kSecond)) / 2, 0.99);
}

}  // namespace
}  // namespace hearsay::sim::most_lost_test
