// Holders in a fleet large enough that only the machines that ask get standings.
#include <gtest/gtest.h>

#include "sim/world/agent_process.hpp"
#include "sim/world/load.hpp"

namespace hearsay::sim::clerks_test {
namespace {

constexpr WorkerId kWorkers = 288;
constexpr WorkerId kSubject = 0;
constexpr Time kStep = 5 * kMillisecond;

Fleet fleet_with(Time resolution) {
  Fleet fleet = make_fleet(24, kWorkers);
  fleet.settings.event_resolution = Duration(resolution);
  return fleet;
}

class Clerks : public testing::TestWithParam<Time> {
 protected:
  void SetUp() override {
    ASSERT_TRUE(rig.boot());
    run(3 * kSecond);
  }

  // The subject sends to workers of every other machine. Returns how long `freshest` lagged at
  // most, which its `feed_age` must admit to unless it is brief.
  Time run(Time duration) {
    Time worst = 0;
    for (Time done = 0; done < duration; done += kStep) {
      const auto receiver = static_cast<WorkerId>(rig.timeline.random.below(kWorkers) | 1);
      if (is_sending) std::ignore = rig.send(kSubject, receiver, {});
      rig.run_for(kStep);
      if (reaches_asker) std::ignore = rig.send(kSubject, asker().index(), {});
      for (WorkerId reader = 1; reader < kWorkers; reader += 2) {
        if (!rig.workers[reader]) continue;
        while (const auto message = rig.receive(reader)) {
          first_read.emplace(message->stamp, rig.timeline.now());
          last_send = std::max(last_send, message->send_count);
        }
      }
      const Holder best = answer().holders[0];
      const auto later = first_read.upper_bound(best.stamp);
      if (!best.stamp.known() || later == first_read.end()) continue;
      const Time lag = rig.timeline.now() - later->second;
      EXPECT_LT(lag, std::max(best.feed_age.count(), 75 * kMillisecond));
      worst = std::max(worst, lag);
    }
    return worst;
  }

  void cut_power(std::size_t machine) {
    for (std::size_t id = machine; id < kWorkers; id += 24) rig.workers[id].reset();
    rig.computers[machine].power_off();
  }

  Computer& asker() { return rig.computers.back(); }
  Freshest answer() {
    if (is_asking) asker().asked_rows.insert(kAskedAboutSubject + kSubject);
    return ViewReader(*asker().view(), nullptr).freshest(kSubject, {}, asker().now());
  }

  Rig rig{fleet_with(GetParam())};
  bool is_sending = true;
  bool is_asking = true;
  bool reaches_asker = false;  // The subject also sends to a worker there.
  std::map<Stamp, Time> first_read;
  std::uint64_t last_send = 0;
};

TEST_P(Clerks, TellOnlyWhileSomeoneAsks) {
  EXPECT_LT(run(2 * kSecond), 40 * kMillisecond);
  EXPECT_LT(answer().holders[0].feed_age.count(), 250 * kMillisecond);
  is_asking = false;
  run(AnswerTuning().interest_lasts + 3 * kSecond);
  EXPECT_EQ(answer().coverage.doubt, Doubt::awaited);
  is_asking = true;
  run(300 * kMillisecond);
  EXPECT_TRUE(answer().coverage.reliable);
}

TEST_P(Clerks, SoonPassOverNomineesThatAreLost) {
  reaches_asker = true;
  run(1200 * kMillisecond);
  for (std::size_t machine = 1; machine < asker().index(); machine += 2) cut_power(machine);
  EXPECT_LT(run(kSecond), 75 * kMillisecond);
}

TEST_P(Clerks, FindTheLastReaderOfOneThatPauses) {
  is_sending = false;
  run(350 * kMillisecond);
  EXPECT_EQ(answer().readers[0].send_count, last_send);
}

TEST_P(Clerks, FindTheLastReaderOfOneThatLosesPower) {
  run(380 * kMillisecond);
  is_sending = false;
  cut_power(0);
  run(500 * kMillisecond);
  EXPECT_EQ(answer().readers[0].send_count, last_send);
}

TEST_P(Clerks, TheNextReaderIsInPlaceWhenTheLastIsLostWithItsSubject) {
  constexpr WorkerId kDoomed = 2;
  for (Time done = 0; done < 700 * kMillisecond; done += kStep) {
    rig.require_delivery(kSubject, kDoomed);
    rig.run_for(kStep);
  }
  ASSERT_EQ(answer().readers[0].worker, kDoomed);
  is_sending = false;
  cut_power(0);
  cut_power(kDoomed);
  run(kStep);
  EXPECT_FALSE(
      rig.run_until([&] { return answer().readers[0].send_count < last_send; }, 2 * kSecond));
  EXPECT_EQ(answer().readers[0].send_count, last_send);
}

// Each message comes just after another of the same event, so its reader is not nominated.
TEST_P(Clerks, AStarvedMachineSoonNamesItsLastReaders) {
  constexpr WorkerId kReader = 2;
  is_sending = false;
  rig.starve(rig.computers[kReader], 60);
  asker().asked_rows.insert(kAskedAboutHolders);
  rig.run_for(4 * kSecond);
  for (const WorkerId subject : {4, 6, 8, 10}) {
    rig.require_delivery(subject, 12);
    ASSERT_TRUE(rig.send(subject, kReader, {}));
    rig.run_for(20 * kMillisecond);
    cut_power(subject);
    const auto is_named = [&] {
      std::ignore = rig.receive(kReader);
      const ViewReader queries(*asker().view(), nullptr);
      return queries.freshest(subject, {}, asker().now()).readers[0].worker == kReader;
    };
    EXPECT_TRUE(rig.run_until(is_named, 700 * kMillisecond)) << subject;
  }
}

// Every machine soon reads the successor, and its table still has the predecessor. That is no
// reason for each to tell all others: the first second should cost about as much as a later one.
TEST_P(Clerks, ARestartSetsOffNoFloodOfClaims) {
  for (WorkerId id = 0; id < kWorkers / 3; ++id) rig.workers[id].reset();
  rig.run_for(2 * kSecond);
  for (WorkerId id = 0; id < kWorkers / 3; ++id)
    rig.workers[id] = std::make_unique<WorkerProcess>(rig.computer_of(id), id);
  ASSERT_TRUE(rig.boot());
  Load load(rig);
  const auto bytes_of_a_second = [&] {
    const std::uint64_t before = load.total(&Metrics::bulletin_bytes);
    load.run({{{0, kWorkers}, {0, kWorkers}, 16, 200}}, kSecond, 2 * kMillisecond);
    return load.total(&Metrics::bulletin_bytes) - before;
  };
  const std::uint64_t first = bytes_of_a_second();
  const std::uint64_t later = bytes_of_a_second();
  EXPECT_LT(first, later + 1000 * kWorkers);
}

INSTANTIATE_TEST_SUITE_P(AtEachResolution, Clerks,
                         testing::Values(100 * kMillisecond, 500 * kMillisecond));

}  // namespace
}  // namespace hearsay::sim::clerks_test
