// A pause that only a wall clock suggests is shown, since it can be neither counted nor ruled out.
#include "protocol/liveness/hidden_pauses.hpp"
#include "sim/pause_fixture.hpp"

namespace hearsay::sim::unsure_time_test {
namespace {

// Machine 2 boots, and machine 3 shares the guest's host.
class UnsureTime : public HiddenPause {
 protected:
  // Machine 3's clock then denies the pause, and only machine 2's wall clock shows it.
  void pause_together_during_an_outage() {
    for (const WorkerId other : {1U - GetParam(), 2U}) power_off(other);
    rig.run_for(4 * kSecond);
    auto process = std::move(rig.workers[3]);
    Computer& fellow = rig.computers[3];
    fellow.pause_agent(true);
    pause(10 * kSecond);
    fellow.clocks.origin -= 10 * kSecond;
    fellow.clocks.wall_origin -= 10 * kSecond;
    fellow.pause_agent(false);
    rig.workers[3] = std::move(process);
    power_on(2);
    rig.run_for(3 * kSecond);
  }
  void boot_ahead(Time gain) {
    rig.computers[2].clocks.wall_origin += gain;
    reboot(2);
    rig.run_for(3 * kSecond);
  }
  static Presence presence(const Computer& asker, WorkerId worker) {
    return ViewReader(*asker.view(), nullptr).presence(worker, asker.now());
  }
  [[nodiscard]] ViewReader asker() const { return {*guest.view(), nullptr}; }
  bool next_may_have_expired() { return rig.receive(GetParam()).value().may_have_expired; }
};

TEST_P(UnsureTime, NoAgeIsShort) {
  rig.require_delivery(3, GetParam());
  rig.workers[3].reset();
  pause_together_during_an_outage();
  EXPECT_EQ(made_up(guest), 0);
  for (const Computer* computer : {&guest, &rig.computers[2], &rig.computers[3]}) {
    EXPECT_EQ(presence(*computer, 3).silent_for, kUnknownAge) << computer->index();
    EXPECT_EQ(presence(*computer, 3).unheard_for, kUnknownAge) << computer->index();
    EXPECT_LT(presence(*computer, GetParam()).silent_for.count(), kSecond) << computer->index();
  }
  EXPECT_EQ(asker().freshest(3, {}, guest.now()).holders[0].age, kUnknownAge);
  EXPECT_EQ(asker().knows(1 - GetParam(), 3, guest.now()).age, kUnknownAge);
}

// Worker 3 has made no call for 17 s, of which the guest's clock has seen 7.
TEST_P(UnsureTime, OnlyAnAnswerThatItCouldChangeIsNotReliable) {
  const auto stalled = std::move(rig.workers[3]);
  pause_together_during_an_outage();
  for (const Time seconds : {1, 6, 8, 16, 18}) {
    const Silent answer = asker().silent(Duration(seconds * kSecond), Silence::life, guest.now());
    EXPECT_EQ(answer.coverage.reliable, seconds < 7 || seconds > 17) << seconds;
  }
}

TEST_P(UnsureTime, ACrashedOptionalWorkerIsNotExcused) {
  Fleet fleet = guest.fleet;
  fleet.workers[3].optional = true;
  for (Computer& computer : rig.computers) computer.install(fleet);
  rig.run_for(2 * kSecond);
  rig.workers[3].reset();
  pause_together_during_an_outage();
  ASSERT_TRUE(presence(guest, 3).optional);
  EXPECT_TRUE(presence(guest, 3).is_silent());
  EXPECT_GE(presence(guest, 3).silent_for.count(), 17 * kSecond);
}

TEST_P(UnsureTime, OnlyMessagesThatMayHaveExpiredAreMarked) {
  for (const Time lifetime : {5 * kSecond, 9 * kSecond, 20 * kSecond})
    send_expiring(3, GetParam(), lifetime);
  ASSERT_TRUE(rig.send(3, GetParam(), as_bytes("x")));
  pause_together_during_an_outage();
  send_expiring(3, GetParam(), kSecond);
  rig.run_for(100 * kMillisecond);
  for (const bool is_marked : {true, false, false, false})
    EXPECT_EQ(next_may_have_expired(), is_marked);
}

TEST_P(UnsureTime, ANewAgentKeepsIt) {
  pause_together_during_an_outage();
  guest.kill_agent();
  ASSERT_TRUE(guest.start_agent());
  rig.run_for(kSecond);
  boot_ahead(5 * kSecond);
  EXPECT_GE(unsure(guest), 15 * kSecond);
}

TEST_P(UnsureTime, AWrongWallClockExpiresNothingAndIsForgottenOnceItIsSet) {
  rig.workers[3].reset();
  for (int count = 0; count < 2; ++count) send_expiring(2, GetParam(), 60 * kSecond);
  rig.run_for(100 * kMillisecond);
  boot_ahead(3600 * kSecond);
  EXPECT_TRUE(next_may_have_expired());
  rig.computers[2].clocks.wall_origin -= 3600 * kSecond;
  rig.run_for(kSecond);
  EXPECT_FALSE(next_may_have_expired());
  EXPECT_LT(presence(guest, 3).silent_for.count(), 4500 * kMillisecond);
}

TEST_P(UnsureTime, TheUsualErrorOfAHardwareClockIsNone) {
  boot_ahead(900 * kMillisecond);
  EXPECT_EQ(unsure(guest), 0);
}

TEST_P(UnsureTime, ItEndsWhenANeighboursSystemClockShowsThePause) {
  for (const WorkerId other : {1U - GetParam(), 3U}) rig.cut(guest, rig.computers[other]);
  power_off(2);
  pause(10 * kSecond);
  power_on(2);
  rig.run_for(2 * kSecond);
  EXPECT_GE(unsure(guest), 10 * kSecond);
  rig.mend(guest, rig.computers[3]);
  rig.run_for(4 * kSecond);
  EXPECT_GE(made_up(guest), 10 * kSecond);
  EXPECT_EQ(unsure(guest), 0);
}

TEST_P(UnsureTime, ACloneCountsForNoLongerThanItRanBesideItsOriginal) {
  for (const WorkerId other : {1U - GetParam(), 3U}) power_off(other);
  Computer& clone = rig.add_computer(2, guest.fleet);
  clone.clocks.wall_origin += 3600 * kSecond;
  rig.cut(clone, guest);
  ASSERT_TRUE(clone.start_agent());
  rig.run_for(2 * kSecond);
  power_off(2);
  rig.mend(clone, guest);
  rig.run_for(5 * kSecond);
  EXPECT_LE(made_up(guest), 2 * kSecond);
  EXPECT_GE(made_up(guest) + unsure(guest), 3600 * kSecond);
}

// One boot's last greeting arrives after the next has come and gone, with a wall clock far ahead.
TEST_P(UnsureTime, ADeadBootsLateGreetingIsNoPause) {
  Computer& neighbour = rig.computers[2];
  Path& way = rig.network.path(neighbour.station, guest.station);
  const auto is_linked = [&] {
    return std::ranges::any_of(neighbour.station.links, [&](LinkId link) {
      return rig.network.peer_station(link) == &guest.station;
    });
  };
  rig.cut(neighbour, guest);
  boot_ahead(368 * kSecond);
  way.extra_delay = 1500 * kMillisecond;
  rig.mend(neighbour, guest);
  ASSERT_TRUE(rig.run_until(is_linked, 10 * kSecond));
  rig.run_for(4 * kDelay);
  neighbour.kill_agent();
  way.extra_delay = 0;
  neighbour.clocks.wall_origin -= 368 * kSecond;
  reboot(2);
  rig.run_for(1200 * kMillisecond);
  power_off(2);
  send_expiring(3, GetParam(), 3 * kSecond);
  rig.run_for(2 * kSecond);
  ASSERT_GE(made_up(guest) + unsure(guest), 360 * kSecond) << "the greeting was not read";
  EXPECT_EQ(made_up(guest), 0);
  EXPECT_TRUE(is_reliable());
  EXPECT_TRUE(receives(GetParam()));
}

// Two boots of a machine are remembered, so the first is new again at its next frame.
TEST(ForgottenBoot, HasNoWallClockForItsSuccessorToGainOn) {
  constexpr Time kWall = Time{1'800'000'000} * kSecond;
  const auto view = std::make_unique<ViewHeader>();
  HiddenPauses pauses(*view, kSecond);
  const auto hear = [&](std::uint64_t copy, Time now, bool greets) {
    if (greets) pauses.greet(1, {.copy = copy}, 0, now, kWall + now, now);
    pauses.observe(1, {.copy = copy}, now, now);
    pauses.bound(1, 0, 0, now);
  };
  for (const int copy : {1, 2, 3}) hear(copy, copy * kSecond, true);
  hear(1, 4 * kSecond, false);
  hear(4, 5 * kSecond, true);
  EXPECT_EQ(view->unsure_before.load(), 0);
}

INSTANTIATE_TEST_SUITE_P(Machines, UnsureTime, testing::Values(0, 1));

}  // namespace
}  // namespace hearsay::sim::unsure_time_test
