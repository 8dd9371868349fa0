// What is known of a message's fate is kept until its sender reads it.
#include "protocol/common/memory_plan.hpp"
#include "sim/channel_fixture.hpp"

namespace hearsay::sim {
namespace {

constexpr WorkerId kReader = 0;
constexpr WorkerId kSender = 1;

class KeptFates : public Channels {
 protected:
  static Fleet roomy(std::size_t workers = 4) {
    Fleet fleet = make_fleet(2, workers);
    fleet.settings.spill_quota = 1 << 30;
    return fleet;
  }
  // Every other message is dropped, and the sender reads no outcome.
  void queue_pairs(std::size_t count, WorkerId sender = kSender) {
    for (std::size_t pair = 0; pair < count; ++pair) {
      send(sender, kReader);
      send(sender, kReader, 1, 0);
    }
    rig->run_for(kSecond);
  }
  void leave_gaps(std::size_t count, WorkerId sender = kSender) {
    queue_pairs(count, sender);
    ASSERT_EQ(read(kReader, count, 10 * kSecond), count);
    read(kReader, 1, 100 * kMillisecond);
  }
  void expect_exact(std::size_t pairs, WorkerId sender = kSender) {
    const std::vector<Fate>& told = fates(sender, 2 * pairs, 60 * kSecond);
    ASSERT_EQ(told.size(), 2 * pairs);
    std::size_t wrong = 0;
    for (std::size_t index = 0; index < told.size(); ++index)
      wrong += told[index] != (index % 2 == 0 ? Fate::delivered : Fate::not_delivered);
    EXPECT_EQ(wrong, 0U);
  }
  void close(WorkerId worker) {
    rig->endpoint(worker).finish_message();
    rig->endpoint(worker).begin_close();
    rig->endpoint(worker).finish_close();
    rig->workers[worker].reset();
    rig->computer_of(worker).wake_agent();
  }
  void lose_readers_machine() {
    for (std::size_t id = 0; id < rig->workers.size(); id += 2) rig->workers[id].reset();
    computer(0).power_off();
  }
};

TEST_F(KeptFates, OfABusySenderOutlastItsAgentAndTheReceiversMachine) {
  start(roomy());
  leave_gaps(100);
  rig->run_for(kSecond);
  lose_readers_machine();
  computer(1).kill_agent();
  ASSERT_TRUE(computer(1).start_agent());
  rig->run_for(10 * kSecond);
  expect_exact(100);
}

TEST_F(KeptFates, OfACrashedSenderDoNotKeepItsLastMessagesFromASuccessor) {
  start(roomy());
  // The second is more than any log takes.
  for (const std::size_t pairs : {10, 30'000}) {
    queue_pairs(pairs);
    rig->endpoint(kReader).stop_receiving();
    rig->workers[kReader]->ring_if_needed();
    rig->run_for(100 * kMillisecond);
    for (int count = 0; count < 10; ++count) send(kSender, kReader);
    rig->workers[kSender].reset();
    ASSERT_EQ(read(kReader, pairs, 4 * kSecond), pairs);
    close(kReader);
    rig->workers[kReader] = open(0, kReader);
    EXPECT_EQ(read(kReader, 10, pairs == 10 ? kSecond : 8 * kSecond), 10U);
    rig->workers[kSender] = open(1, kSender);
    rig->run_until([&] { return rig->endpoint(kSender).ledger().outcomes(), false; }, kSecond);
  }
}

TEST_F(KeptFates, OfACrashedSenderGiveWayOnlyToASuccessor) {
  constexpr std::size_t kPairs = 30'000;
  start(roomy());
  leave_gaps(kPairs);
  close(kReader);
  rig->run_for(500 * kMillisecond);
  send(kSender, kReader);
  rig->workers[kSender].reset();
  rig->run_for(8 * kSecond);
  rig->workers[kSender] = open(1, kSender);
  const std::vector<Fate>& told = fates(kSender, kPairs, 20 * kSecond);
  EXPECT_EQ(std::ranges::count(told, Fate::unknown), 0);
  EXPECT_GE(told.size(), kPairs);
}

TEST_F(KeptFates, ThatAreUnreadDoNotShortenTheWaitForASuccessor) {
  start(make_fleet(2, 2));
  queue_pairs(10);
  while (rig->run_until([&] { return try_send(kSender, kReader, 8000); }, 500 * kMillisecond)) {
  }
  // Fills the queue again behind what it has read.
  for (int count = 0; count < 10; ++count) ASSERT_TRUE(rig->receive(kReader));
  rig->run_for(7 * kSecond);
  close(kReader);
  rig->run_until([&] { return rig->endpoint(kSender).ledger().outcomes(), false; }, 2 * kSecond);
  rig->workers[kReader] = open(0, kReader);
  EXPECT_GT(read(kReader, 1, kSecond), 0U);
}

TEST_F(KeptFates, OutlastAnOrderlyRestartOfTheReceiversAgent) {
  constexpr std::size_t kPairs = 50'000;
  start(roomy());
  leave_gaps(kPairs);
  restart_agent(0);
  rig->run_for(kSecond);
  restart_agent(0);
  expect_exact(kPairs);
}

TEST_F(KeptFates, OutlastItWithCompactMailboxes) {
  Fleet first = make_fleet(2, 200);
  first.settings = {.max_message_bytes = 1 << 10, .agent_memory = 64 << 20};
  while (mailboxes_for(first, 0, 100) == Mailboxes::full) first.settings.agent_memory -= 1 << 20;
  start(first);
  ASSERT_TRUE(computer(0).view()->header->geometry.is_compact());
  leave_gaps(500);
  restart_agent(0);
  expect_exact(500);
}

TEST_F(KeptFates, OutlastItWhateverGapsOthersLeave) {
  start(roomy());
  leave_gaps(300);
  leave_gaps(1500, 3);
  expect_exact(1500, 3);
  restart_agent(0);
  expect_exact(300);
}

TEST_F(KeptFates, AreToldBeforeTheReceiversAgentStops) {
  constexpr WorkerId kWorkers = 20;
  start(roomy(kWorkers));
  // On so many channels, statuses wait for company.
  for (int round = 0; round < 30; ++round) {
    for (WorkerId sender = 1; sender < kWorkers; sender += 2) send(sender, kReader);
    ASSERT_EQ(read(kReader, kWorkers / 2, kSecond), kWorkers / 2);
    rig->run_for(round < 29 ? 3 * kMillisecond : 0);
  }
  close(kReader);
  computer(0).ask_agent_to_stop();
  ASSERT_TRUE(rig->run_until([&] { return computer(0).agent() == nullptr; }, 200 * kMillisecond));
  for (WorkerId sender = 1; sender < kWorkers; sender += 2)
    EXPECT_EQ(fates(sender, 30, 7 * kSecond), std::vector(30, Fate::delivered)) << sender;
}

TEST_F(KeptFates, FindRoomOnAFullDiskWhereTheirLettersWere) {
  constexpr std::size_t kPairs = 200'000;
  start(roomy());
  queue_pairs(kPairs);
  computer(0).spill_room = 0;
  EXPECT_EQ(read(kReader, kPairs, 20 * kSecond), kPairs);
}

}  // namespace
}  // namespace hearsay::sim
