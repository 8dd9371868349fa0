// Answers are the same on both sides of each size at which a fleet changes how it gets them.
#include <gtest/gtest.h>

#include "sim/world/rig.hpp"

namespace hearsay::sim::thresholds_test {
namespace {

using Size = std::pair<WorkerId, WorkerId>;  // Machines and workers.

// Worker 0 reads what all others send, and machine 1 asks.
class Thresholds : public testing::TestWithParam<Size> {
 protected:
  static Fleet fleet() {
    Fleet fleet = make_fleet(GetParam().first, GetParam().second);
    fleet.settings.worker_memory = 16 << 20;
    fleet.settings.agent_memory = 2ULL << 30;
    return fleet;
  }
  void SetUp() override {
    ASSERT_TRUE(rig.boot());
    rig.run_for(2 * kSecond);
  }

  ViewReader reader() { return {*asker.view(), nullptr}; }
  // Returns each worker's stamp.
  std::vector<Stamp> have_all_send() {
    std::vector<Stamp> stamps(workers);
    for (WorkerId q = 1; q < workers; ++q) EXPECT_TRUE(rig.send(q, 0, {}));
    std::size_t count = 1;
    const auto has_read_all = [&] {
      for (; const auto message = rig.receive(0); ++count) stamps[message->sender] = message->stamp;
      return count == workers;
    };
    EXPECT_TRUE(rig.run_until(has_read_all, 5 * kSecond));
    rig.run_for(kSecond);
    return stamps;
  }
  void restart_all() {
    for (WorkerId q = 1; q < workers; ++q) {
      rig.workers[q].reset();
      rig.workers[q] = std::make_unique<WorkerProcess>(rig.computer_of(q), q);
    }
    ASSERT_TRUE(rig.boot());
  }
  void expect_holders(const FreshestOptions& options, const std::vector<Stamp>& stamps) {
    std::size_t unsure = 0;
    const auto are_all_sure = [&] {
      unsure = 0;
      for (const Freshest& answer : reader().freshest_all(
               options, asker.now(), [&](AskId ask) { asker.asked_rows.insert(ask); })) {
        if (answer.subject == 0) continue;
        unsure +=
            answer.coverage.reliable && answer.holders[0].stamp == stamps[answer.subject] ? 0 : 1;
      }
      return unsure == 0;
    };
    EXPECT_TRUE(rig.run_until(are_all_sure, 5 * kSecond, 200 * kMillisecond)) << unsure;
  }

  const WorkerId workers = GetParam().second;
  Rig rig{fleet()};
  Computer& asker = rig.computers[1];
};

TEST_P(Thresholds, EveryWorkersPreviousIncarnationHasItsHolderAfterEachDeploy) {
  std::vector<Stamp> stamps = have_all_send();
  for (int deploy = 0; deploy < 2; ++deploy) {
    restart_all();
    expect_holders({.previous_incarnation = true}, std::exchange(stamps, have_all_send()));
    expect_holders({}, stamps);
  }
}

TEST_P(Thresholds, ALostMachinesWorkersAloneAreSilentAndKeepTheirHolder) {
  const std::vector<Stamp> stamps = have_all_send();
  std::vector<WorkerId> lost;
  for (WorkerId q = 2; q < workers; q += GetParam().first)
    rig.workers[lost.emplace_back(q)].reset();
  rig.computers[2].power_off();
  asker.asked_rows.insert(0);
  rig.run_for(2 * kSecond);
  const Silent silent = reader().silent(Duration(kSecond), Silence::life, asker.now());
  EXPECT_TRUE(silent.coverage.reliable);
  EXPECT_TRUE(std::ranges::equal(silent.workers, lost, {}, &Presence::worker));
  for (const WorkerId q : lost) EXPECT_EQ(reader().knows(0, q, asker.now()).stamp, stamps[q]);
  expect_holders({}, stamps);
}

INSTANTIATE_TEST_SUITE_P(Sizes, Thresholds,
                         testing::Values(Size{5, 64}, Size{5, 65}, Size{5, 256}, Size{5, 257},
                                         Size{8, 1024}, Size{8, 1025}, Size{32, 40}, Size{33, 40}),
                         [](const auto& size) {
                           return fmt::format("{}On{}", size.param.second, size.param.first);
                         });

}  // namespace
}  // namespace hearsay::sim::thresholds_test
