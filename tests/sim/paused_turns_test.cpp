// What an agent may conclude just after it was paused.
#include "sim/channel_fixture.hpp"

namespace hearsay::sim::paused_turns_test {
namespace {

using PausedTurns = Channels;

// The simulator cannot stop a turn half way. To that turn, the message comes from the future.
TEST_F(PausedTurns, AMessageSentDuringThePauseHasNotWaitedForAllOfIt) {
  constexpr Time kPause = 300 * kMillisecond;
  start(make_fleet(1, 2));
  ASSERT_TRUE(rig->endpoint(0).try_send(1, {}, computer(0).now() + kPause));
  bool has_paused = false;
  computer(0).on_step = [&] {
    if (!std::exchange(has_paused, true)) computer(0).pause_agent(true);
  };
  computer(0).wake_agent();
  rig->run_for(kPause);
  computer(0).on_step = [] {};
  computer(0).pause_agent(false);
  rig->run_for(5 * kMillisecond);
  EXPECT_LT(rig->receive(1).value().waited.count(), 10 * kMillisecond);
}

TEST_F(PausedTurns, AMessageFromAfterThePauseHoldsUpNoRestartInACut) {
  start(make_fleet(3, 4));
  isolate(0);
  computer(0).pause_agent(true);
  rig->run_for(2 * kSecond);
  computer(0).pause_agent(false);
  rig->run_for(3 * kSecond);
  send(0, 3);
  rig->run_for(kSecond);
  rig->workers[3].reset();
  WorkerProcess heir(computer(0), 3);
  EXPECT_TRUE(rig->run_until([&] { return heir.try_open() && heir.receive(); }, kSecond));
}

// Worker 1's queue is kept on machine 1, which is then paused.
class PausedQueue : public Channels {
 protected:
  void SetUp() override {
    Fleet file = make_fleet(5, 2);
    file.settings.queue_grace = Duration(600 * kSecond);
    start(file);
    rig->workers[1].reset();
    send(0, 1);
    rig->run_for(kSecond);
    computer(1).pause_agent(true);
  }
};

TEST_F(PausedQueue, IsNotReadAfterACloneHasReadOn) {
  Computer& clone = rig->add_computer(1, fleet);
  isolate(1);
  rig->run_for(kSecond);
  ASSERT_TRUE(clone.start_agent());
  auto twin = open(clone.index(), 1);
  ASSERT_EQ(fates(0, 1, 20 * kSecond), std::vector{Fate::unknown});
  send(0, 1);
  ASSERT_TRUE(rig->run_until([&] { return twin->receive().has_value(); }, 5 * kSecond));
  twin.reset();
  clone.power_off();

  computer(1).pause_agent(false);
  WorkerProcess late(computer(1), 1);
  EXPECT_FALSE(rig->run_until([&] { return late.try_open() && late.receive(); }, 5 * kSecond));
  late.mailbox().header->fresh_queue.store(1);
  ASSERT_TRUE(rig->run_until([&] { return late.try_open(); }, kSecond));
  EXPECT_FALSE(late.receive());
}

TEST_F(PausedQueue, IsReadOnceTheFleetHasBeenHeard) {
  rig->run_for(3 * kSecond);
  computer(1).pause_agent(false);
  WorkerProcess heir(computer(1), 1);
  EXPECT_TRUE(rig->run_until([&] { return heir.try_open() && heir.receive(); }, kSecond));
}

}  // namespace
}  // namespace hearsay::sim::paused_turns_test
