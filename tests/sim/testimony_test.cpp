// Each entry of `silent` rests on what the worker's own agent saw.
#include <gtest/gtest.h>

#include "sim/world/agent_process.hpp"
#include "sim/world/rig.hpp"

namespace hearsay::sim::testimony_test {
namespace {

constexpr std::size_t kMachines = 20;
constexpr std::size_t kAsker = kMachines - 1;
constexpr Time kStep = 10 * kMillisecond;

class Grounds : public testing::Test {
 protected:
  void boot(const std::function<void(Settings&)>& change = [](Settings&) {}) {
    Fleet fleet = make_fleet(kMachines, kMachines);
    change(fleet.settings);
    rig.emplace(fleet);
    ASSERT_TRUE(rig->boot());
    rig->run_for(3 * kSecond);
  }

  [[nodiscard]] ViewReader asker() const { return {*rig->computers[kAsker].view(), nullptr}; }
  [[nodiscard]] Time now() const { return rig->computers[kAsker].now(); }
  // Worker 0's entry, if it is listed.
  [[nodiscard]] std::optional<Presence> entry(Silence kind, Time threshold = kSecond) const {
    const Silent answer = asker().silent(Duration(threshold), kind, now());
    return !answer.workers.empty() && answer.workers[0].worker == 0
               ? std::optional(answer.workers[0])
               : std::nullopt;
  }
  // Worker 0 makes no call meanwhile.
  bool pause_until(const std::function<bool()>& done, Time limit) {
    auto process = std::move(rig->workers[0]);
    const bool is_done = rig->run_until(done, limit, kMillisecond);
    rig->workers[0] = std::move(process);
    return is_done;
  }
  // Returns whether worker 0 was ever listed for its state, once word of it could have come.
  bool is_listed_while(const std::function<void()>& act, Time duration) {
    bool listed = false;
    for (Time done = 0; done < duration; done += kStep) {
      act();
      rig->run_for(kStep);
      listed |= done > 300 * kMillisecond && entry(Silence::state).has_value();
    }
    return listed;
  }
  // Whether its own agent lists worker 0 in a report that it writes in the next half second.
  bool is_listed_afresh() {
    const Computer& home = rig->computers[0];
    const Time from = home.now();
    const auto is_listed = [&] {
      const Silent answer =
          ViewReader(*home.view(), nullptr).silent(Duration(kSecond), Silence::state, home.now());
      return !answer.workers.empty() && answer.workers[0].worker == 0 &&
             home.now() - answer.workers[0].report_age.count() > from;
    };
    return rig->run_until(is_listed, kSecond / 2);
  }
  bool becomes_known_to(WorkerId receiver) {
    const Stamp newest = rig->endpoint(0).knows(0);
    return rig->run_until([&] { return rig->endpoint(receiver).knows(0) == newest; }, 2 * kSecond,
                          kStep / 200);
  }
  // Worker 0 is listed until worker 2 opens and gets the message that has waited for it.
  void expect_waiting_message_to_be_news() {
    ASSERT_TRUE(entry(Silence::state).has_value());
    rig->workers[2] = std::make_unique<WorkerProcess>(rig->computers[2], 2);
    ASSERT_TRUE(
        rig->timeline.run_until([&] { return rig->workers[2]->try_open(); }, kSecond, 1000));
    ASSERT_TRUE(becomes_known_to(2));
    rig->computers[2].pause_agent(true);
    EXPECT_FALSE(is_listed_afresh());
  }
  void send_one() {
    (void)rig->send(0, 1, as_bytes("x"));
    while (rig->receive(1)) {
    }
    (void)rig->endpoint(0).ledger().outcomes();
  }

  std::optional<Rig> rig;
};

TEST_F(Grounds, AStalledWorkerIsListedAsOfItsAgentsReport) {
  boot();
  ASSERT_TRUE(pause_until([&] { return entry(Silence::life).has_value(); }, kSecond + kStep));
  EXPECT_EQ(entry(Silence::life)->cause, Cause::stalled);
  EXPECT_LT(entry(Silence::life)->report_age.count(), 250 * kMillisecond);
}

TEST_F(Grounds, AWorkerThatWakesAfterItsAgentIsNotBlamedForTheMachinesPause) {
  boot();
  const auto is_blamed = [&] { return asker().presence(0, now()).cause == Cause::stalled; };
  rig->computers[0].pause_agent(true);
  EXPECT_FALSE(pause_until(is_blamed, 3 * kSecond));
  rig->computers[0].pause_agent(false);
  EXPECT_FALSE(pause_until(is_blamed, 500 * kMillisecond));
  EXPECT_LT(asker().presence(0, now()).report_age.count(), 250 * kMillisecond);
  EXPECT_TRUE(pause_until(is_blamed, 500 * kMillisecond));
}

// A neighbour's start or end sets off a bulletin between two looks at the worker.
TEST_F(Grounds, AHurriedBulletinDoesNotRenewAStallThatHasEnded) {
  for (Time phase = 0; phase < 25 * kMillisecond; phase += 6 * kMillisecond) {
    rig.emplace(make_fleet(2, 3));
    ASSERT_TRUE(rig->boot());
    pause_until([] { return false; }, 2 * kSecond + phase);
    const Time woke_at = rig->computers[1].now();
    rig->run_for(5 * kMillisecond);
    rig->endpoint(2).begin_close();
    rig->endpoint(2).finish_close();
    rig->workers[2].reset();
    rig->computers[0].wake_agent();
    const auto is_blamed_since = [&] {
      const Time now = rig->computers[1].now();
      const Presence seen = rig->workers[1]->queries().presence(0, now);
      return seen.cause == Cause::stalled && now - seen.report_age.count() > woke_at;
    };
    EXPECT_FALSE(rig->run_until(is_blamed_since, 100 * kMillisecond)) << phase;
  }
}

TEST_F(Grounds, AShortPauseIsNotBlamedWhenWordOfItsEndIsLate) {
  boot();
  pause_until([] { return false; }, 400 * kMillisecond);
  rig->computers[0].pause_agent(true);
  ASSERT_TRUE(rig->run_until([&] { return entry(Silence::life).has_value(); }, kSecond));
  EXPECT_EQ(entry(Silence::life)->cause, Cause::machine_unheard);
}

// An idle worker's last call can be 100 ms before its pause begins.
TEST_F(Grounds, HalfASecondTellsSilenceFromAPauseOf300Ms) {
  constexpr Time kThreshold = 500 * kMillisecond;
  boot([&](Settings& settings) { settings.silence_threshold = Duration(kThreshold); });
  const auto is_listed = [&] { return entry(Silence::life, kThreshold).has_value(); };
  for (Time phase = 0; phase < 100 * kMillisecond; phase += 7 * kMillisecond) {
    EXPECT_FALSE(rig->run_until(is_listed, 600 * kMillisecond + phase));
    EXPECT_FALSE(pause_until(is_listed, 400 * kMillisecond));
  }
  EXPECT_FALSE(rig->run_until(is_listed, kSecond));
  ASSERT_TRUE(pause_until(is_listed, kThreshold + kStep));
  EXPECT_EQ(entry(Silence::life, kThreshold)->cause, Cause::stalled);
}

TEST_F(Grounds, ACrashIsListedWhileTheAskersAgentIsDownAndAgesRunOn) {
  boot();
  rig->require_delivery(0, 1);
  rig->workers[0].reset();
  rig->run_for(300 * kMillisecond);
  rig->computers[kAsker].kill_agent();
  rig->run_for(5 * kSecond);
  const Silent answer = asker().silent(Duration(kSecond), Silence::life, now());
  EXPECT_FALSE(answer.coverage.reliable);
  ASSERT_EQ(answer.workers.size(), 1U);
  EXPECT_EQ(answer.workers[0].cause, Cause::crashed);
  EXPECT_GE(answer.workers[0].silent_for.count(), 5300 * kMillisecond);
  EXPECT_GE(answer.workers[0].unheard_for.count(), 5300 * kMillisecond);
  EXPECT_GE(answer.workers[0].report_age.count(), 5 * kSecond);
}

TEST_F(Grounds, AWorkerThatSendsIsHeardAtAnyResolution) {
  for (const Time resolution : {Time{0}, 100 * kMillisecond, 500 * kMillisecond, 10 * kSecond}) {
    boot([&](Settings& settings) { settings.event_resolution = Duration(resolution); });
    EXPECT_FALSE(is_listed_while([&] { send_one(); }, 3 * kSecond)) << resolution;
    EXPECT_FALSE(is_listed_while([] {}, 950 * kMillisecond)) << resolution;
    EXPECT_TRUE(is_listed_while([] {}, 400 * kMillisecond)) << resolution;
  }
}

// Its sender is told `unknown`, often before the agent's next look at what is in flight.
TEST_F(Grounds, AMessageIsHeardThoughItsReceiverIsRetiredBeforeWordGoesBack) {
  for (Time phase = 0; phase < 25 * kMillisecond; phase += 6 * kMillisecond) {
    boot();
    rig->run_for(phase);
    ASSERT_TRUE(rig->send(0, 1, as_bytes("x")));
    ASSERT_TRUE(
        rig->run_until([&] { return rig->endpoint(1).knows(0).known(); }, kSecond, kStep / 200));
    Fleet fleet = rig->computers[1].fleet;
    fleet.workers[1].retired = true;
    rig->workers[1].reset();
    rig->computers[1].install(fleet);
    rig->run_for(300 * kMillisecond);
    EXPECT_FALSE(rig->run_until([&] { return entry(Silence::state).has_value(); }, kSecond / 2))
        << phase;
  }
}

TEST_F(Grounds, AWorkerThatOnlyPublishesIsHeard) {
  boot();
  const auto publish = [&] {
    ASSERT_TRUE(rig->endpoint(0).publish(as_bytes("state"), rig->computers[0].now()));
    rig->workers[0]->ring_if_needed();
  };
  publish();
  rig->run_for(kSecond / 2);
  EXPECT_FALSE(is_listed_while(publish, 3 * kSecond));
  EXPECT_TRUE(is_listed_while([] {}, 1500 * kMillisecond));
}

TEST_F(Grounds, AHolderThatClaimsLateDoesNotShortenARebootedSubjectsAge) {
  boot();
  auto holder = std::move(rig->workers[1]);
  rig->run_for(1500 * kMillisecond);
  ASSERT_TRUE(rig->send(0, 1, as_bytes("x")));
  rig->run_for(50 * kMillisecond);
  const Time heard_by = rig->timeline.now();
  rig->workers[0].reset();
  rig->computers[0].power_off();
  rig->computers[0].power_on();
  ASSERT_TRUE(rig->computers[0].start_agent());
  rig->run_for(2 * kSecond);
  rig->workers[1] = std::move(holder);
  rig->run_for(kSecond);
  EXPECT_GE(asker().presence(0, now()).unheard_for.count(), rig->timeline.now() - heard_by);
}

TEST_F(Grounds, AWorkerWhoseMessagesReachNobodyIsUnheard) {
  boot();
  rig->require_delivery(0, 1);
  rig->computers[1].kill_agent();
  const auto send = [&] { (void)rig->send(0, 1, as_bytes("x")); };
  ASSERT_TRUE(is_listed_while(send, 2500 * kMillisecond));
  // Giving them up is no acceptance.
  is_listed_while(send, 6 * kSecond);
  EXPECT_EQ(entry(Silence::state).value().cause, Cause::none);
  EXPECT_GE(entry(Silence::state)->unheard_for.count(), 8500 * kMillisecond);
}

// The first message is refused by a receiver that is stopping, and is sent again to its successor.
TEST_F(Grounds, AMessageThatWaitedIsHeardWhenItIsAccepted) {
  boot();
  rig->endpoint(2).stop_receiving();
  rig->run_for(100 * kMillisecond);
  ASSERT_TRUE(rig->send(0, 2, as_bytes("early")));
  rig->run_for(100 * kMillisecond);
  rig->require_delivery(0, 1);
  rig->run_for(2 * kSecond);
  ASSERT_TRUE(entry(Silence::state).has_value());
  rig->workers[2].reset();
  rig->workers[2] = std::make_unique<WorkerProcess>(rig->computers[2], 2);
  ASSERT_TRUE(rig->timeline.run_until([&] { return rig->workers[2]->try_open(); }, kSecond, kStep));
  rig->run_for(500 * kMillisecond);
  ASSERT_TRUE(rig->receive(2));
  EXPECT_FALSE(entry(Silence::state).has_value());
  EXPECT_NEAR(seconds(asker().presence(0, now()).unheard_for.count()), 0.5, 0.1);
  rig->run_for(kSecond);
  EXPECT_TRUE(entry(Silence::state).has_value());
}

// Its receiver's machine is busy, and so gives its fate before it says that it was accepted.
TEST_F(Grounds, AMessageThatExpiresInItsQueueIsDatedByItsDeparture) {
  boot([](Settings& settings) { settings.event_resolution = Duration(10 * kSecond); });
  Computer& busy = rig->computers[1];
  busy.tuning.transport.ack_delay = busy.tuning.transport.lazy_ack_delay = 400 * kMillisecond;
  busy.kill_agent();
  ASSERT_TRUE(busy.start_agent());
  rig->run_for(2 * kSecond);
  const auto chatter = [&] {
    for (WorkerId sender = 2; sender < 8; ++sender) ASSERT_TRUE(rig->send(sender, 1, {}));
  };
  rig->endpoint(0).tick(rig->computers[0].now());
  is_listed_while(chatter, 500 * kMillisecond);
  const Time sent_at = rig->computers[0].now();
  ASSERT_TRUE(rig->endpoint(0).try_send(1, {}, sent_at, sent_at + 5 * kMillisecond));
  rig->workers[0]->ring_if_needed();
  is_listed_while(chatter, kSecond);
  EXPECT_LT(asker().presence(0, now()).unheard_for.count(), kSecond + kStep);
}

TEST_F(Grounds, WhatAnExpiredMessageTaughtIsDatedByTheDepartureOfItsRow) {
  boot();
  for (const Computer& other : rig->computers) rig->cut(rig->computers[1], other);
  rig->run_for(3 * kSecond);
  const Time sent_at = rig->computers[0].now();
  ASSERT_TRUE(rig->endpoint(0).try_send(1, {}, sent_at, sent_at + kStep));
  rig->workers[0]->ring_if_needed();
  rig->run_for(kSecond);
  for (const Computer& other : rig->computers) rig->mend(rig->computers[1], other);
  ASSERT_TRUE(
      rig->run_until([&] { return rig->endpoint(1).knows(0).known(); }, 3 * kSecond, kMillisecond));
  ASSERT_EQ(rig->computers[1].agent()->metrics().rows_without_message, 1U);
  rig->run_for(kSecond);
  const Time said = asker().presence(0, now()).unheard_for.count();
  EXPECT_GE(said, kSecond);
  EXPECT_LT(said, kSecond + kStep);
}

// The large message is still on its way when its receiver's agent says that it has none. The rates
// cover the time between that and the row which is owed for it.
TEST_F(Grounds, AMessageThatArrivesAfterItWasGivenUpIsDatedByItsDeparture) {
  boot([](Settings& settings) {
    settings.event_resolution = Duration(10 * kSecond);
    settings.max_message_bytes = 64 << 10;
  });
  Computer& home = rig->computers[0];
  const std::vector<std::byte> payload(60'000);
  for (const int rate : {200'000, 220'000, 240'000, 260'000, 280'000}) {
    for (Computer& other : rig->computers)
      rig->network.path(home.station, other.station).throttle = rate;
    rig->endpoint(0).tick(home.now());
    rig->run_for(kSecond);
    const Time sent_at = home.now();
    ASSERT_TRUE(rig->endpoint(0).try_send(1, payload, sent_at, sent_at + 20 * kMillisecond));
    rig->workers[0]->ring_if_needed();
    rig->run_for(1500 * kMillisecond);
    const Time said = asker().presence(0, now()).unheard_for.count();
    EXPECT_LT(said, 1520 * kMillisecond) << rate;
    EXPECT_GT(said, kSecond) << rate;
  }
}

TEST_F(Grounds, SoIsAReplyThatExpiresOnItsWay) {
  boot([](Settings& settings) { settings.event_resolution = Duration(10 * kSecond); });
  Computer& home = rig->computers[0];
  const Time deadline = rig->computers[1].now() + 100 * kMillisecond;
  const auto request = rig->send(1, 0, {}, Endpoint::postage_of_request(deadline, 0));
  ASSERT_TRUE(request);
  ASSERT_TRUE(rig->run_until([&] { return rig->receive(0).has_value(); }, kSecond));
  rig->run_for(deadline + 900 * kMillisecond - rig->computers[1].now());
  for (Computer& other : rig->computers) rig->network.path(other.station, home.station).held = true;
  ASSERT_TRUE(rig->send(0, 1, {}, *rig->endpoint(0).postage_of_reply(*request)));
  rig->run_for(250 * kMillisecond);
  for (Computer& other : rig->computers) rig->network.release(other.station, home.station);
  rig->run_for(1250 * kMillisecond);
  const Time said = asker().presence(0, now()).unheard_for.count();
  EXPECT_LT(said, 1520 * kMillisecond);
  EXPECT_GT(said, 1490 * kMillisecond);
}

TEST_F(Grounds, AMessageThatWaitedForRoomIsDatedByTheCopyThatWasAccepted) {
  boot([](Settings& settings) { settings.spill_quota = 0; });
  const std::vector<std::byte> payload(rig->computers[0].fleet.settings.max_message_bytes);
  std::uint64_t sent = 0;
  do {
    ASSERT_TRUE(rig->send(0, 1, payload));
    rig->run_for(300 * kMillisecond);
  } while (asker().presence(1, now()).unread == ++sent);
  rig->require_delivery(0, 2);
  rig->run_for(3 * kSecond);
  ASSERT_TRUE(entry(Silence::state).has_value());
  const Time room_at = rig->timeline.now();
  ASSERT_TRUE(rig->run_until([&] { return rig->receive(1) && --sent == 0; }, kSecond));
  rig->run_for(300 * kMillisecond);
  EXPECT_FALSE(entry(Silence::state).has_value());
  EXPECT_LT(asker().presence(0, now()).unheard_for.count(), rig->timeline.now() - room_at + kStep);
}

TEST_F(Grounds, AWorkerWhoseReceiverIsFullIsUnheardHoweverOftenThatAgentRestarts) {
  boot([](Settings& settings) { settings.spill_quota = 0; });
  for (int round = 0; round < 5; ++round, rig->run_for(200 * kMillisecond)) {
    while (rig->send(0, 1, std::vector<std::byte>(1000))) {
    }
  }
  rig->run_for(2 * kSecond);
  for (int round = 0; round < 6; ++round) {
    rig->computers[1].kill_agent();
    ASSERT_TRUE(rig->computers[1].start_agent());
    ASSERT_FALSE(rig->run_until([&] { return !entry(Silence::state); }, 700 * kMillisecond));
  }
  EXPECT_TRUE(rig->run_until([&] { return rig->receive(1) && !entry(Silence::state).has_value(); },
                             2 * kSecond));
}

TEST_F(Grounds, AMachineThatHasJustBootedDoesNotSayWhoWasUnheardBefore) {
  boot();
  rig->require_delivery(0, 1);
  rig->run_for(6 * kSecond);
  ASSERT_TRUE(rig->send(0, 1, as_bytes("x")));
  ASSERT_TRUE(becomes_known_to(1));
  rig->workers[0].reset();
  rig->computers[0].power_off();
  rig->run_for(kSecond / 2);
  const Time booted_at = now();
  rig->computers[0].power_on();
  ASSERT_TRUE(rig->computers[0].start_agent());
  const auto is_listed_since = [&] {
    const auto listed = entry(Silence::state, 5 * kSecond);
    return listed && now() - listed->report_age.count() > booted_at;
  };
  EXPECT_FALSE(rig->run_until(is_listed_since, 4 * kSecond));
  EXPECT_TRUE(rig->run_until(is_listed_since, 2 * kSecond));
}

TEST_F(Grounds, AnUnheardWorkerStaysListedWhileItsRebootedMachineCatchesUp) {
  boot();
  rig->require_delivery(0, 1);
  rig->workers[0].reset();
  rig->computers[0].power_off();
  rig->run_for(3 * kSecond);
  rig->computers[0].power_on();
  ASSERT_TRUE(rig->computers[0].start_agent());
  EXPECT_FALSE(rig->run_until([&] { return !entry(Silence::state); }, 4 * kSecond, kMillisecond));
  EXPECT_EQ(entry(Silence::state).value().cause, Cause::never_started);
}

TEST_F(Grounds, AnUnheardWorkerStaysListedWhileItsAgentCatchesUpAfterAPause) {
  boot();
  rig->require_delivery(0, 1);
  rig->run_for(2 * kSecond);
  rig->computers[0].pause_agent(true);
  rig->run_for(2 * kSecond);
  rig->computers[0].pause_agent(false);
  EXPECT_FALSE(rig->run_until([&] { return !entry(Silence::state); }, 3 * kSecond, kMillisecond));
}

// Its second copy leaves with the sender's row as it is by then.
TEST_F(Grounds, AnOldMessageThatBringsALaterEventIsNews) {
  for (Time phase = 0; phase < 25 * kMillisecond; phase += 6 * kMillisecond) {
    boot();
    rig->computers[2].kill_agent();
    ASSERT_TRUE(rig->send(0, 2, as_bytes("early")));
    rig->run_for(100 * kMillisecond);
    rig->require_delivery(0, 1);
    rig->run_for(2500 * kMillisecond + phase);
    rig->endpoint(0).tick(rig->computers[0].now());
    ASSERT_TRUE(rig->computers[2].start_agent());
    ASSERT_TRUE(becomes_known_to(2));
    // Its status has left, but not its claim.
    rig->run_for(3 * kMillisecond);
    rig->computers[2].pause_agent(true);
    EXPECT_FALSE(is_listed_afresh()) << phase;
  }
}

TEST_F(Grounds, AMessageThatWaitedThroughACutIsHeardBeforeWordComesBack) {
  boot();
  for (const Computer& other : rig->computers) rig->cut(rig->computers[1], other);
  ASSERT_TRUE(rig->send(0, 1, as_bytes("x")));
  rig->run_for(2500 * kMillisecond);
  ASSERT_TRUE(entry(Silence::state).has_value());
  for (const Computer& other : rig->computers) rig->mend(rig->computers[1], other);
  ASSERT_TRUE(becomes_known_to(1));
  rig->computers[1].pause_agent(true);
  EXPECT_FALSE(is_listed_afresh());
}

TEST_F(Grounds, AMessageIsHeardThoughItsAgentDiesBeforeItsNextReport) {
  for (Time phase = 0; phase < 25 * kMillisecond; phase += 6 * kMillisecond) {
    boot();
    rig->run_for(phase);
    rig->require_delivery(0, 1);
    rig->computers[1].pause_agent(true);
    rig->computers[0].kill_agent();
    ASSERT_TRUE(rig->computers[0].start_agent());
    EXPECT_FALSE(is_listed_afresh()) << phase;
  }
}

// Above a resolution of 0, a version says nothing of the events before it.
TEST_F(Grounds, AnEventIsNewsThoughALaterVersionHasBeenSaved) {
  boot([](Settings& settings) { settings.event_resolution = Duration(100 * kMillisecond); });
  rig->endpoint(3).stop_receiving();
  ASSERT_TRUE(rig->endpoint(2).set_queue_grace({}));
  rig->workers[2].reset();
  rig->run_for(200 * kMillisecond);
  for (const WorkerId receiver : {2, 3}) ASSERT_TRUE(rig->send(0, receiver, as_bytes("x")));
  rig->run_for(kSecond / 2);
  ASSERT_TRUE(rig->endpoint(0).publish(as_bytes("state"), rig->computers[0].now()));
  rig->workers[0]->ring_if_needed();
  rig->run_for(3 * kSecond);
  expect_waiting_message_to_be_news();
}

// Departures are dated in whole milliseconds.
TEST_F(Grounds, AnEventIsNewsThoughTheOneBeforeItLeftInTheSameMillisecond) {
  boot([](Settings& settings) { settings.event_resolution = Duration(0); });
  rig->endpoint(3).stop_receiving();
  ASSERT_TRUE(rig->endpoint(2).set_queue_grace({}));
  rig->workers[2].reset();
  rig->run_for(200 * kMillisecond);
  ASSERT_TRUE(rig->send(0, 2, as_bytes("x")));
  ASSERT_TRUE(rig->send(0, 1, as_bytes("x")));
  rig->timeline.run_for(400 * kMicrosecond);
  ASSERT_TRUE(rig->send(0, 3, as_bytes("x")));
  rig->run_for(3 * kSecond);
  expect_waiting_message_to_be_news();
}

TEST_F(Grounds, ASuccessorThatWaitedForItsPermitHasNotStalled) {
  boot();
  Computer& home = rig->computers[0];
  Fleet fleet = home.fleet;
  const auto move_to = [&](MachineId machine) {
    fleet.workers[0].machine = machine;
    ++fleet.workers[0].moves;
    for (Computer& computer : rig->computers) computer.install(fleet);
  };
  home.pause_agent(true);
  rig->workers[0].reset();
  WorkerProcess waiting(home, 0);
  ASSERT_FALSE(waiting.try_open());
  move_to(1);
  home.pause_agent(false);
  rig->run_for(kSecond);
  {
    WorkerProcess between(rig->computers[1], 0);
    ASSERT_TRUE(rig->run_until([&] { return between.try_open(); }, kSecond));
  }
  rig->run_for(kSecond);
  home.kill_agent();
  ASSERT_TRUE(home.start_agent());
  rig->run_for(kSecond);
  move_to(0);
  const auto is_blamed = [&] { return asker().presence(0, now()).cause == Cause::stalled; };
  EXPECT_FALSE(rig->run_until(is_blamed, 300 * kMillisecond));
  EXPECT_TRUE(waiting.try_open());
}

// It may be running, and be heard, on a machine that the asker does not hear.
TEST_F(Grounds, AnAgentDoesNotVouchForAWorkerSinceItMovedAway) {
  boot();
  for (const Computer& other : rig->computers) rig->cut(rig->computers[1], other);
  Fleet fleet = rig->computers[0].fleet;
  fleet.workers[0].machine = 1;
  ++fleet.workers[0].moves;
  for (Computer& computer : rig->computers) computer.install(fleet);
  const Time moved_at = rig->timeline.now();
  for (int agents = 0; agents < 2; ++agents) {
    rig->run_for(2 * kSecond);
    EXPECT_EQ(entry(Silence::state).value().cause, Cause::closed);
    const Time age = entry(Silence::state)->report_age.count();
    EXPECT_LT(std::abs(rig->timeline.now() - moved_at - age), 50 * kMillisecond) << agents;
    rig->computers[0].kill_agent();
    ASSERT_TRUE(rig->computers[0].start_agent());
  }
}

// Worker 0 sends from another computer while its first is cut off, and then that one finds out.
class Ousted : public Grounds {
 protected:
  void SetUp() override {
    boot();
    for (const Computer& other : rig->computers) rig->cut(rig->computers[0], other);
    rig->run_for(2 * kSecond);
  }
  void expect_no_verdict_after_a_run_on(Computer& home) {
    WorkerProcess successor(home, 0);
    ASSERT_TRUE(rig->run_until([&] { return successor.try_open(); }, 10 * kSecond));
    ASSERT_TRUE(successor.endpoint().try_send(1, {}, home.now()));
    successor.ring_if_needed();
    rig->run_for(100 * kMillisecond);
    // Its own word would soon put the first computer right.
    home.pause_agent(true);
    rig->run_for(300 * kMillisecond);
    Computer& old = rig->computers[0];
    for (std::size_t other = 0; other < kMachines; ++other) rig->mend(old, rig->computers[other]);
    const auto is_ousted = [&] {
      return old.agent() == nullptr || !old.view()->permit(0)->load().hosted;
    };
    ASSERT_TRUE(rig->timeline.run_until(is_ousted, 5 * kSecond, 10 * kMicrosecond));
    rig->timeline.run_for(kMillisecond);
    const Silent answer =
        ViewReader(*old.view(), nullptr).silent(Duration(4 * kSecond), Silence::state, old.now());
    for (const Presence& one : answer.workers)
      EXPECT_TRUE(one.worker != 0 || one.cause == Cause::machine_unheard) << name(one.cause);
  }
};

TEST_F(Ousted, AMachineThatLearnsOfATakeoverDoesNotCallTheWorkersStateUnheard) {
  Fleet fleet = rig->computers[1].fleet;
  fleet.workers[0].machine = 2;
  ++fleet.workers[0].moves;
  fleet.workers[0].takes_over = true;
  rig->computers[1].install(fleet);
  expect_no_verdict_after_a_run_on(rig->computers[2]);
}

TEST_F(Ousted, NorDoesOneThatLearnsOfItsClone) {
  Computer& clone = rig->add_computer(0, rig->computers[0].fleet);
  ASSERT_TRUE(clone.start_agent());
  expect_no_verdict_after_a_run_on(clone);
}

TEST_F(Grounds, AnAgentDoesNotPassOnTheSignsOfLifeOfASuccessorElsewhere) {
  boot();
  const Computer& late = rig->computers[kAsker];
  for (const Computer& other : rig->computers) rig->cut(late, other);
  const Incarnation first = rig->endpoint(0).incarnation();
  Fleet fleet = late.fleet;
  fleet.workers[0].machine = 1;
  ++fleet.workers[0].moves;
  for (Computer& computer : rig->computers) computer.install(fleet);
  rig->workers[0] = std::make_unique<WorkerProcess>(rig->computers[1], 0);
  const Time moved_at = now();
  ASSERT_TRUE(rig->boot());
  rig->run_for(2 * kSecond);
  for (const Computer& other : rig->computers) rig->cut(rig->computers[1], other);
  rig->run_for(kSecond);
  for (const Computer& other : rig->computers) rig->mend(late, other);
  ASSERT_TRUE(
      rig->run_until([&] { return late.view()->life(0).phase != Phase::running; }, 5 * kSecond));
  EXPECT_EQ(late.view()->life(0).incarnation, first);
  EXPECT_LE(late.view()->life(0).alive_at, moved_at);
}

TEST_F(Grounds, AnEventThatOnlyAQueryTaughtCountsFromWhenItWasMade) {
  boot();
  const Time made_at = rig->timeline.now();
  rig->endpoint(1).learn(0, rig->endpoint(0).tick(rig->computers[0].now()));
  rig->run_for(800 * kMillisecond);
  EXPECT_FALSE(entry(Silence::state).has_value());
  const Time excess =
      asker().presence(0, now()).unheard_for.count() - (rig->timeline.now() - made_at);
  EXPECT_GE(excess, 0);
  EXPECT_LT(excess, 50 * kMillisecond);
}

TEST_F(Grounds, WhatAQueryTaughtWhileItsAgentWasPausedIsNotDatedByTheEndOfThat) {
  boot();
  const Time learnt_at = rig->timeline.now();
  rig->computers[1].pause_agent(true);
  rig->endpoint(1).learn(0, rig->endpoint(0).tick(rig->computers[0].now()));
  rig->run_for(900 * kMillisecond);
  rig->computers[1].pause_agent(false);
  rig->run_for(2 * kSecond);
  const Time excess =
      asker().presence(0, now()).unheard_for.count() - (rig->timeline.now() - learnt_at);
  EXPECT_GE(excess, 0);
  EXPECT_LT(excess, 800 * kMillisecond);
}

TEST_F(Grounds, ALongIntervalDoesNotAgeWhatAQueryTaught) {
  boot([](Settings& settings) { settings.event_resolution = Duration(20 * kSecond); });
  rig->require_delivery(0, 1);
  rig->require_delivery(1, 0);
  const Stamp event = rig->endpoint(0).tick(rig->computers[0].now());
  rig->run_for(3 * kSecond);
  ASSERT_LT(rig->endpoint(1).knows(0), event);
  const Time learnt_at = rig->timeline.now();
  rig->endpoint(2).learn(0, event);
  rig->run_for(2 * kSecond);
  const Time excess =
      asker().presence(0, now()).unheard_for.count() - (rig->timeline.now() - learnt_at);
  EXPECT_GE(excess, 0);
  EXPECT_LT(excess, 800 * kMillisecond);
}

// The receiver's machine is still heard, so the message may yet arrive.
TEST_F(Grounds, AnEventThatAQueryTaughtCountsWhileAMessageWithItIsOnItsWay) {
  boot();
  for (const Computer& other : rig->computers)
    ++rig->network.path(other.station, rig->computers[1].station).cuts;
  const Time made_at = rig->timeline.now();
  ASSERT_TRUE(rig->send(0, 1, as_bytes("x")));
  rig->endpoint(2).learn(0, rig->endpoint(0).knows(0));
  rig->run_for(500 * kMillisecond);
  const Time excess =
      asker().presence(0, now()).unheard_for.count() - (rig->timeline.now() - made_at);
  EXPECT_GE(excess, 0);
  EXPECT_LT(excess, 50 * kMillisecond);
}

TEST_F(Grounds, AStarvedAgentElsewhereLeavesTheCheckOnStateUsable) {
  boot();
  rig->require_delivery(0, 1);
  rig->run_for(2 * kSecond);
  for (int round = 0; round < 60; ++round) {
    rig->computers[13].pause_agent(true);
    rig->run_for(80 * kMillisecond);
    rig->computers[13].pause_agent(false);
    rig->run_for(20 * kMillisecond);
    ASSERT_TRUE(asker().coverage(now()).reliable);
    ASSERT_EQ(entry(Silence::state).value().cause, Cause::none);
  }
}

}  // namespace
}  // namespace hearsay::sim::testimony_test
