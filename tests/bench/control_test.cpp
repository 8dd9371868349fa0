// The leader's decisions and the hosts' clocks, in made-up time.
#include <gtest/gtest.h>

#include "bench/control/barrier.hpp"
#include "bench/control/clock_offset.hpp"
#include "bench/load/random.hpp"
#include "sample.hpp"

namespace hearsay::bench {
namespace {

using namespace std::chrono_literals;

constexpr Clock::time_point kBoot(1h);

TEST(ClockOffset, StaysWithinItsErrorThroughDriftAndSlowProbes) {
  Random random(1, 0);
  const auto leader_time = [](Clock::time_point time) {
    return time + 37min + (time - kBoot) / 25'000;
  };
  const auto delay = [&] { return 500us + Duration(std::llround(random.exponential(3e6))); };
  ClockOffset clock;
  for (auto sent = kBoot; sent < kBoot + 10min; sent += 1s) {
    const auto answered = sent + delay();
    const auto received = answered + delay();
    clock.add(sent, leader_time(answered), received);
    const auto later = received + 900ms;
    ASSERT_LE(abs(later + clock.offset() - leader_time(later)), clock.error(later));
    ASSERT_TRUE(sent < kBoot + 30s || clock.error(later) < 2ms);
  }
}

TEST(ClockOffset, FollowsAClockThatStoodStill) {
  ClockOffset clock;
  clock.add(kBoot, kBoot + 1ms, kBoot + 2ms);
  clock.add(kBoot + 1s, kBoot + 6001ms, kBoot + 1002ms);
  EXPECT_EQ(clock.offset(), 5s);
}

class Leading : public testing::Test {
 protected:
  Reply probe(MachineId machine, Progress progress, Ticket ticket = {1, 2}) {
    Probe probe{.ticket = ticket, .progress = static_cast<std::uint64_t>(progress)};
    probe.machines.set(machine);
    barrier_.answer(probe, now_);
    barrier_.advance(now_);
    return barrier_.answer(probe, now_);
  }
  void run_to_the_end() {
    probe(0, Progress::connected);
    now_ = probe(1, Progress::connected).epoch + 12s + 1ms;
  }

  Clock::time_point now_ = kBoot;
  Barrier barrier_{sample_plan(2, 2, {.warmup = 2, .seconds = 10}), {1, 2}, kBoot + 60s, 10s};
};

TEST_F(Leading, TimesTheGapInAFailingMachinesProbes) {
  barrier_ = {sample_plan(2, 2, {.failing = {1}}), {1, 2}, kBoot + 60s, 10s};
  probe(0, Progress::connected);
  const Clock::time_point epoch = probe(1, Progress::connected).epoch;
  now_ = epoch + 100ms;
  probe(1, Progress::connected);
  now_ += 900ms;
  EXPECT_EQ(probe(0, Progress::connected).outage_count, 0U);
  now_ += 2s;
  EXPECT_EQ(probe(0, Progress::connected).outages[0].ended, Outage::kNoEnd);
  const Reply reply = probe(1, Progress::connected);
  EXPECT_EQ(reply.outage_count, 1U);
  EXPECT_EQ(reply.outages[0].began, 100ms);
  EXPECT_EQ(reply.outages[0].ended, 3s);
}

TEST_F(Leading, StartsOnceAllAreConnected) {
  probe(0, Progress::connected);
  probe(1, Progress::opened);
  probe(1, Progress::connected, {1, 3});
  EXPECT_FALSE(barrier_.started());
  const Reply reply = probe(1, Progress::connected);
  EXPECT_GT(reply.epoch, now_);
  EXPECT_TRUE(reply.absent.none());
}

TEST_F(Leading, StartsWithoutThoseThatAreLate) {
  now_ += 61s;
  EXPECT_EQ(probe(0, Progress::opened).absent, MachineSet(0b10));
}

TEST_F(Leading, FinishesOnceAllHaveDrainedAndEndsOnceAllHaveReported) {
  run_to_the_end();
  EXPECT_FALSE(probe(0, Progress::drained).finished);
  EXPECT_TRUE(probe(1, Progress::drained).finished);
  barrier_.reported(0);
  EXPECT_FALSE(barrier_.over(now_));
  EXPECT_TRUE(barrier_.over(now_ + 2min));
  barrier_.reported(1);
  EXPECT_TRUE(barrier_.over(now_));
}

TEST_F(Leading, DoesNotWaitForAHostThatDied) {
  run_to_the_end();
  now_ += 4s;
  EXPECT_TRUE(probe(0, Progress::drained).finished);
  barrier_.reported(0);
  EXPECT_TRUE(barrier_.over(now_));
}

TEST_F(Leading, DoesNotWaitForEverForAHostToDrain) {
  run_to_the_end();
  now_ += 9s;
  EXPECT_FALSE(probe(0, Progress::connected).finished);
  now_ += 2s;
  EXPECT_TRUE(probe(0, Progress::connected).finished);
}

}  // namespace
}  // namespace hearsay::bench
