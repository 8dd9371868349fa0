// Stalls, pauses and refusals that pass must cost no message, and put off no outcome for good.
#include "sim/channel_fixture.hpp"

namespace hearsay::sim::passing_trouble_test {
namespace {

using PassingTrouble = Channels;

TEST_F(PassingTrouble, AReaderPausedAsItTakesAMessageKeepsItThoughTheNextExpires) {
  start(make_fleet(2, 2));
  send(1, 0);
  send(1, 0, 1, 300 * kMillisecond);
  rig->run_for(100 * kMillisecond);
  // The first step of `receive`, which the reader then takes again.
  std::atomic<std::uint64_t>& taken = rig->workers[0]->mailbox().port->inbox_taken;
  taken += letter_bytes(1);
  rig->run_for(kSecond);
  taken -= letter_bytes(1);
  EXPECT_EQ(read(0, 2, kSecond), 1U);
  EXPECT_EQ(fates(1, 2, kSecond), (std::vector{Fate::delivered, Fate::not_delivered}));
}

TEST_F(PassingTrouble, FramesThatAreLateOneWayExpireNothingThatGoesTheOther) {
  start(make_fleet(2, 2));
  Path& late = rig->network.path(computer(0).station, computer(1).station);
  // It grows slowly enough for the link to stay up.
  for (; late.extra_delay < 700 * kMillisecond; late.extra_delay += 10 * kMillisecond)
    rig->run_for(50 * kMillisecond);
  rig->run_for(3 * kSecond);
  for (int sent = 0; sent < 20; ++sent) {
    send(1, 0, 1, 200 * kMillisecond);
    ASSERT_EQ(read(0, 1, 190 * kMillisecond), 1U) << sent;
  }
  EXPECT_LT(rig->workers[0]->queries().presence(1, computer(0).now()).silent_for.count(),
            300 * kMillisecond);
}

TEST_F(PassingTrouble, ASpillOutlastsALackOfDescriptors) {
  constexpr std::size_t kCount = 400;
  Fleet first = make_fleet(2, 2);
  first.settings.spill_quota = 64 << 20;
  start(first);
  for (std::size_t count = 0; count < kCount; ++count) send(1, 0, 8000);
  rig->run_for(kSecond);
  ASSERT_GT(computer(0).disk.spill_bytes(0), 1U << 20);
  computer(0).lacks_descriptors = true;
  const std::size_t early = read(0, kCount, 3 * kSecond);
  ASSERT_LT(early, kCount);
  EXPECT_EQ(metrics(0).spill_stalls, 1U);
  computer(0).lacks_descriptors = false;
  EXPECT_EQ(early + read(0, kCount - early, kSecond), kCount);
  EXPECT_EQ(fates(1, kCount, kSecond), std::vector(kCount, Fate::delivered));
  EXPECT_EQ(metrics(0).spills_damaged, 0U);
}

class Stalling : public Channels {
 protected:
  // For a quarter of each second.
  void keep_stalling(Computer& stalled) {
    stalled.pause_agent(true);
    rig->timeline.after(250 * kMillisecond, [&stalled] { stalled.pause_agent(false); });
    rig->timeline.after(kSecond, [this, &stalled] { keep_stalling(stalled); });
  }
};

TEST_F(Stalling, AnAgentStillFailsMessagesToAWorkerThatIsNotRunning) {
  start(make_fleet(3, 3));
  rig->workers[1].reset();
  keep_stalling(computer(0));
  rig->run_for(kSecond);
  send(0, 1);
  EXPECT_TRUE(fates(0, 1, 5 * kSecond).empty());
  EXPECT_EQ(fates(0, 1, 2500 * kMillisecond), std::vector{Fate::not_delivered});
}

TEST_F(Stalling, AnAgentStillGivesUpOnADeadMachine) {
  start(make_fleet(3, 3));
  rig->require_delivery(0, 1);
  rig->receive(1);
  ASSERT_EQ(fates(0, 1, kSecond).size(), 1U);
  const std::uint64_t resyncs = metrics(0).resyncs;
  keep_stalling(computer(0));
  isolate(1);
  send(0, 1);
  EXPECT_EQ(fates(0, 2, 9 * kSecond).size(), 2U);
  EXPECT_GT(metrics(0).resyncs, resyncs);
}

TEST_F(Stalling, AnAgentThatWakesListensBeforeItGivesUp) {
  start(make_fleet(3, 3));
  rig->workers[1].reset();
  rig->run_for(kSecond);
  send(0, 1);
  rig->run_for(4 * kSecond);
  computer(0).pause_agent(true);
  rig->run_for(500 * kMillisecond);
  rig->workers[1] = open(1, 1);
  rig->run_for(10 * kSecond);
  computer(0).pause_agent(false);
  EXPECT_EQ(read(1, 1, 3 * kSecond), 1U);
}

// On one core each turn of the agent is taken from the reader.
TEST_F(PassingTrouble, AReaderThatIsBehindDoesNotWakeItsAgentForEachMessage) {
  constexpr WorkerId kWorkers = 40;
  start(make_fleet(2, kWorkers));
  std::size_t received = 0;
  std::size_t rings = 0;
  const auto flood_and_read_one = [&] {
    for (WorkerId sender = 1; sender < kWorkers; sender += 2) try_send(sender, 0, 200);
    received += rig->workers[0]->receive() ? 1 : 0;
    if (!rig->endpoint(0).take_ring()) return false;
    ++rings;
    computer(0).wake_agent();
    return false;
  };
  rig->timeline.run_until(flood_and_read_one, 500 * kMillisecond, 50 * kMicrosecond);
  EXPECT_GT(received, 9000U);
  EXPECT_LT(rings, received / 20);
}

}  // namespace
}  // namespace hearsay::sim::passing_trouble_test
