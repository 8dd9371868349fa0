// How long an agent's slots are, for its load and for what the controller can afford.
#include "protocol/links/pacer.hpp"

#include <gtest/gtest.h>

#include "protocol/control/rounds.hpp"
#include "sim/world/lone_context.hpp"

namespace hearsay::sim::pacer_test {
namespace {

class Pacing : public testing::Test {
 protected:
  Pacing() { context->topology = Topology(make_fleet(125, 0), 0); }

  // One frame for each message, up to one for each of the four links along a dimension. A frame
  // takes `frame_cost` of the machine's CPU, on top of `others` cores. `in_thread` of that is the
  // agent's own thread's.
  void run(Time duration, double per_second, double cores, double others, Time frame_cost = 0) {
    for (const Time end = context->now + duration; context->now < end;) {
      const Time step = pacer.batching() ? pacer.next_turn() - context->now
                                         : static_cast<Time>(kSecond / per_second);
      context->now += step;
      waiting += per_second * seconds_in(step) + 1e-6;
      if (context->now - sampled_at >= 200 * kMillisecond) {
        const double own = seconds_in(frames * frame_cost) / seconds_in(context->now - sampled_at);
        last = {.cores = cores,
                .busy = std::min(cores, others + own),
                .stolen = stolen,
                .own = own * in_thread};
        controller.note_lateness(stall);
        controller.note_sample(last, cap, context->now);
        sampled_at = context->now;
        frames = 0;
      }
      controller.publish(context->policy, context->now);
      pacer.begin_turn(0);
      const int ready = pacer.is_between_slots() ? 0 : static_cast<int>(waiting);
      waiting -= ready;
      for (int taken = 0; taken < ready; ++taken) {
        pacer.note_demand(1);
        if (taken >= links) continue;
        pacer.note_frame(frame_bytes);
        ++frames;
      }
      pacer.end_turn();
    }
  }
  [[nodiscard]] Time slot() { return context->policy.cycle / 3; }

  LoneContext context;
  Controller controller{{}};
  Pacer pacer{*context, controller};
  Rounds rounds{*context};
  CpuSample last;
  int links = 4;
  std::size_t frame_bytes = 300;
  double cap = 0;
  double in_thread = 1;
  double stolen = 0;
  Time stall = 0;  // One for each sample.
  double waiting = 0;
  Time frames = 0;
  Time sampled_at = 0;
};

TEST_F(Pacing, ALightLoadIsSentAtOnceEvenByABusyMachine) {
  run(2 * kSecond, 300, 1, 1);
  EXPECT_EQ(slot(), 0);
  EXPECT_EQ(rounds.grain(), 0);
}

TEST_F(Pacing, ABusyMachineKeepsTheFramesThatItsCoresAssure) {
  run(2 * kSecond, 40'000, 1, 1);
  EXPECT_EQ(slot(), 3200 * kMicrosecond);
  run(2 * kSecond, 40'000, 2, 2);
  EXPECT_EQ(slot(), 1600 * kMicrosecond);
  run(2 * kSecond, 40'000, 0.5, 0.5);
  EXPECT_EQ(slot(), 6400 * kMicrosecond);
}

TEST_F(Pacing, SpareCoresBuyTheShortestSlotsUntilOthersWantThem) {
  run(2 * kSecond, 40'000, 16, 1, 20 * kMicrosecond);
  EXPECT_EQ(slot(), 100 * kMicrosecond);
  EXPECT_TRUE(context->policy.has_spare_cpu);
  run(2 * kSecond, 40'000, 16, 15, 20 * kMicrosecond);
  EXPECT_EQ(slot(), 800 * kMicrosecond);
  EXPECT_FALSE(context->policy.has_spare_cpu);
}

TEST_F(Pacing, DearFramesStopShortOfTheLimit) {
  in_thread = 0.5;
  run(5 * kSecond, 40'000, 4, 0.5, 120 * kMicrosecond);
  EXPECT_EQ(slot(), 400 * kMicrosecond);
  EXPECT_LT(last.busy, CpuTuning().busy_share * 4);
}

// Four frames in each slot of half that length would take more than the whole thread.
TEST_F(Pacing, DearFramesInTheAgentsOwnThreadGetTheShortestSlotsThatItCanFill) {
  run(5 * kSecond, 40'000, 4, 0.5, 120 * kMicrosecond);
  EXPECT_EQ(slot(), 800 * kMicrosecond);
  EXPECT_LT(last.busy, CpuTuning().busy_share * 4);
  stolen = 0.8;
  for (const Time each : {Time{0}, 30 * kMillisecond}) {
    stall = each;
    run(5 * kSecond, 40'000, 4, 0.5, 120 * kMicrosecond);
    EXPECT_EQ(slot(), 800 * kMicrosecond);
  }
}

TEST_F(Pacing, StolenTimeLengthensSlotsOnceItComesInStalls) {
  in_thread = 0.5;
  run(5 * kSecond, 40'000, 4, 0.5, 120 * kMicrosecond);
  stolen = 0.8;
  run(5 * kSecond, 40'000, 4, 0.5, 120 * kMicrosecond);
  EXPECT_EQ(slot(), 400 * kMicrosecond);
  stall = 30 * kMillisecond;
  run(5 * kSecond, 40'000, 4, 0.5, 120 * kMicrosecond);
  EXPECT_EQ(slot(), 800 * kMicrosecond);
}

TEST_F(Pacing, SpareCoresAreNotSpentOnSlotsFarShorterThanTheNetworksDelay) {
  controller.note_round_trip(1200 * kMicrosecond);
  run(2 * kSecond, 40'000, 16, 1, 20 * kMicrosecond);
  EXPECT_EQ(slot(), 800 * kMicrosecond);
}

TEST_F(Pacing, AThrottledMachineThatIsStillTooBusyHalvesItsFramesUntilItIsNot) {
  stolen = 0.05;
  stall = 30 * kMillisecond;
  run(3 * kSecond, 40'000, 1, 0.5, 80 * kMicrosecond);
  EXPECT_EQ(slot(), 6400 * kMicrosecond);
  run(12 * kSecond, 40'000, 1, 0.3, 80 * kMicrosecond);
  EXPECT_EQ(slot(), 3200 * kMicrosecond);
}

TEST_F(Pacing, BurstsOfOtherWorkDoNotHalveAThrottledMachinesFrames) {
  stolen = 0.05;
  stall = 30 * kMillisecond;
  for (int second = 0; second < 5; ++second) {
    run(200 * kMillisecond, 40'000, 2, 1.9);
    run(800 * kMillisecond, 40'000, 2, 1.0);
  }
  EXPECT_EQ(slot(), 1600 * kMicrosecond);
}

TEST_F(Pacing, AMachineThatLosesTimeKeepsTheFleetsSlotsWhileItHasTimeIdle) {
  stolen = 0.7;
  stall = 30 * kMillisecond;
  run(5 * kSecond, 40'000, 2, 0.6);
  ASSERT_GT(context->policy.handicap, 1U);
  EXPECT_EQ(slot(), 1600 * kMicrosecond);
  EXPECT_EQ(rounds.length(), 0);
  run(5 * kSecond, 40'000, 2, 1.1);
  EXPECT_EQ(slot(), 3200 * kMicrosecond);
  EXPECT_EQ(rounds.length(), slot());
}

TEST_F(Pacing, FullFramesEndSlotsOnlyIfTheyAreForFewLinks) {
  run(2 * kSecond, 40'000, 2, 2);
  frame_bytes = 64 << 10;
  run(2 * kSecond, 40'000, 2, 2);
  EXPECT_EQ(slot(), 1600 * kMicrosecond);
  links = 1;
  run(2 * kSecond, 40'000, 2, 2);
  EXPECT_EQ(slot(), 0);
}

TEST_F(Pacing, AStarvedAgentTakesUpSlotsHoweverFullItsManyFrames) {
  context->policy = {.starved = true, .affordable_frames = 200, .assured_frames = 200};
  for (int turn = 0; turn < 50; ++turn) {
    context->now += 20 * kMillisecond;
    pacer.note_received(1 << 20);
    pacer.begin_turn(0);
    pacer.note_demand(1000);
    for (int link = 0; link < 12; ++link) pacer.note_frame(100 << 10);
    pacer.end_turn();
  }
  EXPECT_TRUE(pacer.batching());
}

TEST_F(Pacing, ALongSlotLooksAtItsLinksOnceMoreBeforeItSends) {
  const auto begin_slot = [&] {
    do {
      context->now = pacer.next_turn();
      pacer.begin_turn(0);
      EXPECT_TRUE(pacer.is_serving() || !pacer.looks_again());
    } while (!pacer.is_serving());
  };
  run(2 * kSecond, 40'000, 2, 2);
  begin_slot();
  ASSERT_TRUE(pacer.looks_again());
  Link link(1, *context);
  link.dimension = pacer.leading_dimension();
  context->now += slot() / 4;
  pacer.begin_turn(0);
  link.send_by(context->now);
  EXPECT_EQ(pacer.leading_dimension(), link.dimension);
  EXPECT_EQ(pacer.send_time(link), context->now);
  EXPECT_FALSE(pacer.is_serving() || pacer.looks_again());
  pacer.end_turn();

  context->policy.starved = true;
  begin_slot();
  EXPECT_FALSE(pacer.looks_again());
  run(2 * kSecond, 40'000, 16, 1, 20 * kMicrosecond);
  begin_slot();
  EXPECT_FALSE(pacer.looks_again());
}

TEST_F(Pacing, OneLinkMoreLengthensSlotsInProportion) {
  context->topology = Topology(make_fleet(150, 0), 0);
  ASSERT_EQ(context->topology.nominal_links(), 14);
  run(2 * kSecond, 40'000, 1, 1);
  EXPECT_NEAR(slot(), 3200 * kMicrosecond * 14.0 / 12, 50 * kMicrosecond);
}

TEST_F(Pacing, ACapHoldsHoweverIdleTheMachine) {
  cap = 0.02;
  run(5 * kSecond, 40'000, 16, 0, 20 * kMicrosecond);
  EXPECT_LE(last.own, cap);
  EXPECT_GT(last.own, cap / 4);
}

TEST_F(Pacing, TheGrainOfDeadlinesFollowsTheSlot) {
  run(2 * kSecond, 40'000, 4, 4);
  EXPECT_EQ(rounds.grain(), 800 * kMicrosecond);
  context->policy.saves_wake_ups = false;
  EXPECT_EQ(rounds.grain(), 400 * kMicrosecond);
  run(2 * kSecond, 40'000, 0.5, 0.5);
  EXPECT_EQ(rounds.grain(), 800 * kMicrosecond);
}

TEST_F(Pacing, WorkersAreLeftAsleepForLongerOnlyWhereFewCoresAreIdle) {
  const auto slack = [&] { return rounds.waking().ordinary_timer_by - context->now; };
  run(5 * kSecond, 40'000, 32, 29);
  EXPECT_FALSE(context->policy.has_spare_cpu);
  EXPECT_EQ(slack(), slot() / 2);
  run(5 * kSecond, 40'000, 32, 31);
  EXPECT_EQ(slack(), 2 * slot());
  EXPECT_EQ(rounds.waking().timer_by - context->now, slot() / 2);
  run(5 * kSecond, 40'000, 2, 1.2);
  EXPECT_EQ(slack(), 2 * slot());
}

TEST_F(Pacing, RoundsOfSeveralSlotsComeOnlyAmongManyBusyWorkersOfABusyMachine) {
  const auto slots_in_round = [&](std::size_t workers, std::uint64_t per_second) {
    Rounds one(*context);
    one.review(0, 0, 0);
    context->now += kSecond;
    one.review(64, workers, per_second);
    return one.length() / slot();
  };
  run(5 * kSecond, 40'000, 2, 0.9);
  EXPECT_EQ(slots_in_round(64, 40'000), 0);
  run(10 * kSecond, 40'000, 2, 2);
  ASSERT_EQ(slot(), 1600 * kMicrosecond);
  EXPECT_EQ(slots_in_round(40, 40'000), 4);
  EXPECT_EQ(slots_in_round(1000, 40'000), 8);
  EXPECT_EQ(slots_in_round(16, 40'000), 0);
  EXPECT_EQ(slots_in_round(64, 4000), 0);
  context->policy.starved = true;
  EXPECT_EQ(slots_in_round(0, 0), 8);
}

TEST_F(Pacing, RoundsThatEndAShortageSeldomChangeButEndWithTheLoad) {
  run(10 * kSecond, 40'000, 2, 2);
  int changes = 0;
  std::uint64_t messages = 0;
  for (const Time end = context->now + 30 * kSecond; context->now < end;) {
    const Time before = rounds.length();
    context->policy.time_per_wake_up = before == 0 ? 200 * kMicrosecond : 0;
    context->now += kTick;
    rounds.review(64, 64, messages += 10'000);
    changes += rounds.length() != before ? 1 : 0;
  }
  EXPECT_LT(changes, 16);
  ASSERT_GT(rounds.length(), slot());
  rounds.review(64, 2, messages);
  EXPECT_EQ(rounds.length(), 0);
}

TEST_F(Pacing, AnAgentAmongIdleCoresLeavesRoomInItsOwnThread) {
  run(10 * kSecond, 100'000, 64, 1, 40 * kMicrosecond);
  EXPECT_LT(last.own, CpuTuning().own_share);
  EXPECT_LE(slot(), 200 * kMicrosecond);
}

TEST_F(Pacing, ARequestsStatusBesideItsReplyIsNoReasonForSlots) {
  run(2 * kSecond, 40'000, 16, 1, 20 * kMicrosecond);
  ASSERT_TRUE(pacer.batching());
  for (int turn = 0; turn < 1000 && pacer.batching(); ++turn) {
    context->now = pacer.next_turn();
    pacer.begin_turn(0);
    if (turn % 2 == 0) {
      pacer.note_demand(1);
      pacer.note_frame(300);
    } else {
      pacer.note_arrival();
      pacer.note_arrival();
    }
    pacer.end_turn();
  }
  EXPECT_FALSE(pacer.batching());
}

class PingPong : public testing::TestWithParam<std::tuple<unsigned, unsigned>> {};

// A request that waits for its reply gains nothing by slots, whatever either machine can afford.
TEST_P(PingPong, SettlesOnSendingAtOnce) {
  Rig rig{make_fleet(2, 2)};
  std::tie(rig.computers[0].cores, rig.computers[1].cores) = GetParam();
  for (Computer& from : rig.computers) {
    from.busy_cores = from.cores;
    for (const Computer& to : rig.computers)
      rig.network.path(from.station, to.station).delay = 5 * kMicrosecond;
  }
  ASSERT_TRUE(rig.boot());
  rig.run_for(kSecond);
  ASSERT_TRUE(rig.send(0, 1, {}));
  int looks = 0;
  int in_slots = 0;
  const auto answer = [&] {
    for (const WorkerId worker : {0, 1}) {
      if (rig.receive(worker)) std::ignore = rig.send(worker, 1 - worker, {});
      in_slots += rig.computers[worker].agent()->metrics().frame_cycle_microseconds != 0 ? 1 : 0;
    }
    return ++looks < 0;
  };
  rig.run_until(answer, 2 * kSecond, 10 * kMicrosecond);
  looks = in_slots = 0;
  rig.run_until(answer, 2 * kSecond, 10 * kMicrosecond);
  EXPECT_LT(in_slots, looks / 20);
}

INSTANTIATE_TEST_SUITE_P(Cores, PingPong,
                         testing::Combine(testing::Values(1, 2, 8), testing::Values(1, 2, 8)));

}  // namespace
}  // namespace hearsay::sim::pacer_test
