// A machine counts the time that its neighbours show its clock to have missed, and no other.
#include "sim/pause_fixture.hpp"

namespace hearsay::sim::hidden_pause_test {
namespace {

TEST_P(HiddenPause, AgesCountIt) {
  rig.require_delivery(3, 2);
  rig.workers[3].reset();
  const Time died_at = rig.timeline.now();
  rig.run_for(500 * kMillisecond);
  pause(10 * kSecond);
  const ViewReader asker(*guest.view(), nullptr);
  const auto lists = [&] {
    const Silent answer = asker.silent(Duration(8 * kSecond), Silence::life, guest.now());
    return answer.coverage.reliable && answer.workers.size() == 1 &&
           answer.workers[0].worker == 3 && answer.workers[0].silent_for >= Duration(8 * kSecond);
  };
  ASSERT_TRUE(rig.run_until(lists, 2 * kSecond));
  const Presence dead = asker.presence(3, guest.now());
  for (const Duration age : {dead.silent_for, dead.unheard_for}) {
    EXPECT_GE(age.count(), rig.timeline.now() - died_at);
    EXPECT_LT(age.count(), rig.timeline.now() - died_at + 100 * kMillisecond);
  }
}

// The pause may be one that never was, and in a true one the worker could not work.
TEST_P(HiddenPause, ABusyWorkerKeepsAllOfItsSpan) {
  const auto busy = std::move(rig.workers[GetParam()]);
  ASSERT_TRUE(busy->endpoint().busy_for(Duration(5 * kSecond), guest.now()));
  pause(10 * kSecond);
  const ViewReader asker(*guest.view(), nullptr);
  const auto is_blamed = [&] {
    return asker.presence(GetParam(), guest.now()).cause == Cause::stalled;
  };
  EXPECT_FALSE(rig.run_until(is_blamed, 5 * kSecond));
  EXPECT_GE(made_up(guest), 10 * kSecond);
  EXPECT_TRUE(rig.run_until(is_blamed, 1100 * kMillisecond));
}

TEST_P(HiddenPause, WhatItSentBeforeIsNotHandedOverLate) {
  for (const Time duration : {300 * kMillisecond, 10 * kSecond}) {
    pause(duration, [&] { send_expiring(GetParam(), 2, duration - 10 * kMillisecond); });
    EXPECT_FALSE(receives(2));
    send_expiring(GetParam(), 2, 100 * kMillisecond);
    EXPECT_TRUE(receives(2)) << duration;
  }
}

TEST_P(HiddenPause, WhatIsSentOnceItIsCountedHasNotWaitedForIt) {
  for (const Time span : {600 * kMillisecond, 1500 * kMillisecond, 5 * kSecond}) {
    const Time total = made_up(guest) + span;
    pause(span);
    ASSERT_TRUE(rig.run_until([&] { return made_up(guest) >= total; }, kSecond));
    for (int round = 0; round < 60; ++round, rig.run_for(50 * kMillisecond)) {
      expect_true_wait(GetParam(), 2);
      expect_true_wait(2, GetParam());
    }
  }
}

// Rolls reach machine 2 by one of two relays. When that one reboots, the other is asked for a roll
// that it had before, and dates it as if it had been paused since.
TEST_P(HiddenPause, ARelayThatIsUnsureOfOneLengthensNoWait) {
  rig.cut(guest, rig.computers[2]);
  Time worst = 0;
  const auto stream = [&](Time span) {
    for (const Time end = rig.timeline.now() + span; rig.timeline.now() < end;
         rig.run_for(2 * kMillisecond)) {
      const Time now = rig.timeline.now();
      std::ignore = rig.send(GetParam(), 2, std::as_bytes(std::span(&now, 1)));
      while (const auto message = rig.receive(2)) {
        const Time error = message->waited.count() - (now - Reader(message->payload).fixed<Time>());
        ASSERT_GE(error, 0);
        worst = std::max(worst, error);
      }
    }
  };
  for (Time off = 0; off < 300 * kMillisecond; off += 30 * kMillisecond) {
    for (const WorkerId relay : {1 - GetParam(), WorkerId{3}}) {
      rig.run_for(2 * kSecond);
      stream(100 * kMillisecond);
      power_off(relay);
      rig.computers[relay].clocks.wall_origin += 20 * kSecond;
      stream(off);
      power_on(relay);
      stream(500 * kMillisecond);
    }
  }
  EXPECT_GT(worst, 0);
  EXPECT_LT(worst, 100 * kMillisecond);
}

TEST_P(HiddenPause, WhatWaitedInItsQueueExpires) {
  send_expiring(2, GetParam(), 5 * kSecond);
  rig.run_for(100 * kMillisecond);
  pause(10 * kSecond);
  rig.run_for(kSecond);
  EXPECT_FALSE(receives(GetParam()));
  send_expiring(2, GetParam(), 100 * kMillisecond);
  EXPECT_TRUE(receives(GetParam()));
}

TEST_P(HiddenPause, OnlyItsOwnClockIsMovedAndANewAgentKeepsThat) {
  pause(10 * kSecond);
  rig.run_for(5 * kSecond);
  guest.kill_agent();
  ASSERT_TRUE(guest.start_agent());
  rig.run_for(5 * kSecond);
  EXPECT_GE(made_up(guest), 10 * kSecond);
  EXPECT_LT(made_up(guest), 10 * kSecond + 50 * kMillisecond);
  for (const Computer& other : rig.computers) EXPECT_TRUE(&other == &guest || made_up(other) == 0);
  rig.require_delivery(GetParam(), 2);
}

TEST_P(HiddenPause, AnAgentThatStartsAfterItStillFindsIt) {
  send_expiring(2, GetParam(), 5 * kSecond);
  rig.run_for(100 * kMillisecond);
  pause(10 * kSecond);
  guest.kill_agent();
  ASSERT_TRUE(guest.start_agent());
  rig.run_for(kSecond);
  EXPECT_GE(made_up(guest), 10 * kSecond);
  EXPECT_LT(made_up(guest), 10 * kSecond + 50 * kMillisecond);
  EXPECT_FALSE(receives(GetParam()));
}

TEST_P(HiddenPause, NeighboursThatHaveBootedDuringItShowIt) {
  send_expiring(2, GetParam(), 9 * kSecond);
  rig.run_for(100 * kMillisecond);
  pause(10 * kSecond, [&] {
    auto process = std::move(rig.workers[GetParam()]);
    rig.run_for(3 * kSecond);
    rig.workers[GetParam()] = std::move(process);
    for (WorkerId other = 0; other < kMachines; ++other) {
      if (other != GetParam()) reboot(other);
    }
  });
  rig.run_for(3 * kSecond);
  EXPECT_GE(made_up(guest), 13 * kSecond);
  EXPECT_LT(made_up(guest), 13 * kSecond + 100 * kMillisecond);
  EXPECT_FALSE(receives(GetParam()));
}

TEST_P(HiddenPause, NeighboursWhoseWallClocksAreAlwaysBehindShowIt) {
  for (Computer& other : rig.computers)
    other.clocks.wall_origin -= &other != &guest ? 20 * kSecond : 0;
  const auto reboot_others = [&] {
    for (WorkerId other = 0; other < kMachines; ++other) {
      if (other != GetParam()) reboot(other);
    }
  };
  reboot_others();
  rig.run_for(5 * kSecond);
  pause(10 * kSecond, reboot_others);
  rig.run_for(5 * kSecond);
  EXPECT_GE(made_up(guest), 10 * kSecond);
  EXPECT_LT(made_up(guest), 10 * kSecond + 100 * kMillisecond);
}

TEST_P(HiddenPause, ASecondOneWithBootsIsCountedToo) {
  for (int count = 0; count < 2; ++count) {
    pause(10 * kSecond, [&] {
      for (WorkerId other = 0; other < kMachines; ++other) {
        if (other != GetParam()) reboot(other);
      }
    });
    rig.run_for(5 * kSecond);
  }
  EXPECT_GE(made_up(guest), 20 * kSecond);
  EXPECT_LT(made_up(guest), 20 * kSecond + 200 * kMillisecond);
}

TEST_P(HiddenPause, ACloneShowsNoneWhileItsOriginalIsHeard) {
  for (const WorkerId other : {1U - GetParam(), 3U}) power_off(other);
  Computer& clone = rig.add_computer(2, guest.fleet);
  clone.clocks.wall_origin += 3600 * kSecond;
  rig.cut(clone, guest);
  ASSERT_TRUE(clone.start_agent());
  rig.run_for(3 * kSecond);
  rig.mend(clone, guest);
  rig.run_for(5 * kSecond);
  EXPECT_EQ(made_up(guest), 0);
}

TEST_P(HiddenPause, ALoneLateNeighbourWhoseWallClockIsAheadShowsNone) {
  for (const Computer& other : rig.computers) rig.cut(guest, other);
  rig.computers[2].clocks.wall_origin += 3600 * kSecond;
  reboot(2);
  rig.run_for(3 * kSecond);
  rig.mend(guest, rig.computers[2]);
  rig.run_for(6 * kSecond);
  EXPECT_EQ(made_up(guest), 0);
}

TEST_P(HiddenPause, NeighboursThatBootWithOtherWallClocksShowNone) {
  for (WorkerId other = 0; other < kMachines; ++other) {
    if (other == GetParam()) continue;
    rig.computers[other].clocks.wall_origin += 3600 * kSecond;
    reboot(other);
  }
  rig.run_for(5 * kSecond);
  EXPECT_EQ(made_up(guest), 0);
}

// Its agent stalls at each step of their greeting in turn.
TEST_P(HiddenPause, ANeighbourThatWasHeardOnlyLateShowsNoneWhenItReboots) {
  for (const WorkerId other : {1U - GetParam(), 3U}) rig.cut(guest, rig.computers[other]);
  for (Time stall_at = 0; stall_at < 12 * kDelay; stall_at += kDelay) {
    reboot(2);
    rig.run_for(stall_at);
    guest.pause_agent(true);
    rig.run_for(200 * kMillisecond);
    reboot(2);
    rig.run_for(2 * kSecond);
    guest.pause_agent(false);
    rig.run_for(3 * kSecond);
    ASSERT_EQ(made_up(guest), 0) << stall_at;
  }
}

// A time server steps the neighbour's clock, and perhaps this machine's, after they have met.
TEST_P(HiddenPause, AWallClockThatWasSetRightLongAgoShowsNone) {
  constexpr Time kSlow = 3600 * kSecond;
  Computer& neighbour = rig.computers[2];
  for (const bool are_both_slow : {false, true}) {
    neighbour.clocks.wall_origin -= kSlow;
    guest.clocks.wall_origin -= are_both_slow ? kSlow : 0;
    neighbour.kill_agent();
    ASSERT_TRUE(neighbour.start_agent());
    rig.run_for(2 * kSecond);
    neighbour.clocks.wall_origin += kSlow;
    guest.clocks.wall_origin += are_both_slow ? kSlow : 0;
    rig.run_for(2 * kSecond);
    for (const Computer& other : rig.computers) rig.cut(guest, other);
    reboot(2);
    rig.run_for(3 * kSecond);
    rig.mend(guest, neighbour);
    rig.run_for(6 * kSecond);
    EXPECT_EQ(made_up(guest), 0);
    for (const Computer& other : rig.computers) {
      if (&other != &neighbour) rig.mend(guest, other);
    }
    rig.run_for(4 * kSecond);
  }
}

TEST_P(HiddenPause, OneThatWasPausedWithItDoesNotHideIt) {
  const auto fellow = std::move(rig.workers[3]);
  Computer& host_mate = rig.computers[3];
  host_mate.pause_agent(true);
  pause(10 * kSecond, [&] {
    for (const WorkerId other : {1U - GetParam(), 2U}) reboot(other);
  });
  host_mate.clocks.origin -= 10 * kSecond;
  host_mate.clocks.wall_origin -= 10 * kSecond;
  host_mate.pause_agent(false);
  rig.run_for(5 * kSecond);
  for (const Computer* one : {&guest, &host_mate}) {
    EXPECT_GE(made_up(*one), 10 * kSecond);
    EXPECT_LT(made_up(*one), 10 * kSecond + 100 * kMillisecond);
  }
}

TEST_P(HiddenPause, NeighboursThatWentDownLongBeforeItShowItBeforeAnyAnswerIsReliable) {
  for (Computer& other : rig.computers) {
    if (&other != &guest) power_off(other.machine());
  }
  rig.run_for(4 * kSecond);
  pause(3 * kSecond, [&] {
    auto process = std::move(rig.workers[GetParam()]);
    rig.run_for(7 * kSecond);
    rig.workers[GetParam()] = std::move(process);
    for (Computer& other : rig.computers) {
      if (&other != &guest) power_on(other.machine());
    }
  });
  ASSERT_TRUE(rig.run_until([&] { return is_reliable(); }, 5 * kSecond));
  EXPECT_GE(unsure(guest), 10 * kSecond);
  rig.run_for(5 * kSecond);
  EXPECT_EQ(made_up(guest), 0);
}

// The witness is younger than the silence, as in a fleet whose machines have all rebooted in turn.
TEST_P(HiddenPause, ALateNeighbourWhoseWallClockIsAheadShowsNoneWhileAnotherIsHeard) {
  Computer& late = rig.computers[2];
  power_off(2);
  for (const WorkerId other : {1U - GetParam(), 3U}) reboot(other);
  rig.run_for(5 * kSecond);
  late.clocks.wall_origin += 3600 * kSecond;
  rig.cut(late, guest);
  power_on(2);
  rig.run_for(3 * kSecond);
  rig.mend(late, guest);
  EXPECT_FALSE(rig.run_until([&] { return !is_reliable(); }, 5 * kSecond));
  EXPECT_EQ(made_up(guest), 0);
}

TEST_P(HiddenPause, WallClocksThatNeverAgreedShowNoneToANewAgent) {
  for (Computer& other : rig.computers) {
    if (&other == &guest) continue;
    other.clocks.wall_origin += 3600 * kSecond;
    reboot(other.machine());
  }
  rig.run_for(3 * kSecond);
  guest.kill_agent();
  for (Computer& other : rig.computers) {
    if (&other != &guest) reboot(other.machine());
  }
  rig.run_for(3 * kSecond);
  ASSERT_TRUE(guest.start_agent());
  rig.run_for(5 * kSecond);
  EXPECT_EQ(made_up(guest), 0);
  EXPECT_TRUE(is_reliable());
}

TEST_P(HiddenPause, AnOriginalThatIsHeardAgainAfterItsCloneShowsNone) {
  Computer& original = rig.computers[2];
  Computer& clone = rig.add_computer(2, guest.fleet);
  for (const Computer& other : rig.computers) {
    if (&other != &original) rig.cut(original, other);
  }
  rig.run_for(2 * kSecond);
  clone.clocks.wall_origin -= 3600 * kSecond;
  ASSERT_TRUE(clone.start_agent());
  rig.run_for(3 * kSecond);
  clone.power_off();
  rig.mend(original, guest);
  rig.run_for(5 * kSecond);
  EXPECT_EQ(made_up(guest), 0);
}

INSTANTIATE_TEST_SUITE_P(Machines, HiddenPause, testing::Values(0, 1));

}  // namespace
}  // namespace hearsay::sim::hidden_pause_test
