// What is known of a message's fate is kept until its sender reads it.
#include "protocol/common/memory_plan.hpp"
#include "sim/channel_fixture.hpp"

namespace hearsay::sim::kept_fates_test {
namespace {

constexpr WorkerId kReader = 0;
constexpr WorkerId kSender = 1;
// About as many as fit, of which a sender has read no outcome.
constexpr std::size_t kPairsInSendersTable = 12'000;
constexpr std::size_t kPairsInBothTables = 35'000;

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
    rig->workers[worker]->finish_work();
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
  queue_pairs(kPairs);
  rig->endpoint(kReader).stop_receiving();
  rig->workers[kReader]->ring_if_needed();
  rig->run_for(100 * kMillisecond);
  send(kSender, kReader);
  ASSERT_EQ(read(kReader, kPairs, 4 * kSecond), kPairs);
  read(kReader, 1, 100 * kMillisecond);
  close(kReader);
  rig->run_for(500 * kMillisecond);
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
  constexpr std::size_t kPairs = kPairsInBothTables;
  start(roomy());
  leave_gaps(kPairs);
  restart_agent(0);
  rig->run_for(kSecond);
  restart_agent(0);
  expect_exact(kPairs);
}

TEST_F(KeptFates, OutlastItWhileItsRunFolderIsFull) {
  constexpr std::size_t kPairs = kPairsInSendersTable;
  start(roomy());
  computer(0).run_folder_room = 0;
  leave_gaps(kPairs);
  restart_agent(0);
  rig->run_for(kSecond);
  restart_agent(0);
  expect_exact(kPairs);
}

// It dies while gaps are made, and while they are read back.
TEST_F(KeptFates, OutlastTheReceiversAgentWhereverItDies) {
  for (const std::size_t room : {SIZE_MAX, std::size_t{0}}) {
    const std::size_t pairs = room != 0 ? kPairsInBothTables : kPairsInSendersTable;
    start(roomy());
    queue_pairs(pairs);
    computer(0).run_folder_room = room;
    int deaths = 0;
    const auto keep_dying = [&] {
      if (computer(0).agent() != nullptr) return;
      ASSERT_TRUE(computer(0).start_agent());
      if (++deaths % 4 == 0) rig->run_for(kSecond);
      if (computer(0).agent() != nullptr) computer(0).agent()->doom(1 + deaths * 7 % 60);
    };
    computer(0).kill_agent();
    std::size_t count = 0;
    const auto has_read_all = [&] {
      keep_dying();
      while (rig->receive(kReader)) ++count;
      return count == pairs;
    };
    ASSERT_TRUE(rig->run_until(has_read_all, 600 * kSecond));
    EXPECT_GT(deaths, 10);
    for (int round = 0; round < 8; ++round) {
      computer(0).kill_agent();
      ASSERT_TRUE(computer(0).start_agent());
      fates(kSender, 2 * pairs * (round + 1) / 10, 20 * kSecond);
    }
    expect_exact(pairs);
  }
}

TEST_F(KeptFates, WithNoRoomAnywhereHoldUpNoReader) {
  start(roomy());
  queue_pairs(5000);
  computer(0).run_folder_room = 0;
  computer(0).disk.full = 1;
  EXPECT_EQ(read(kReader, 5000, kSecond), 5000U);
  computer(0).run_folder_room = SIZE_MAX;
  restart_agent(0);
  expect_exact(5000);
}

// The sender is never more than 200 runs behind, and its log is never empty.
TEST_F(KeptFates, TakeThePlacesOfThoseThatWereRead) {
  constexpr std::size_t kStep = 50;
  start(roomy());
  leave_gaps(kStep);
  std::size_t pairs = kStep;
  for (; pairs < 6000; pairs += kStep) {
    leave_gaps(kStep);
    fates(kSender, 2 * pairs, kSecond);
  }
  EXPECT_LT(OutcomePages::places_in(rig->workers[kSender]->mailbox().outcomes(Traffic::sent).used),
            5 * kStep);
  leave_gaps(kStep);
  lose_readers_machine();
  computer(1).kill_agent();
  ASSERT_TRUE(computer(1).start_agent());
  expect_exact(pairs + kStep);
}

// It reads its outcomes each millisecond, which is far less than its failures would need.
TEST_F(KeptFates, OfASenderThatOutrunsThemDoNotHoldUpASuccessor) {
  start(roomy());
  const auto flood = [&] {
    for (int pair = 0; pair < 100 && try_send(kSender, kReader); ++pair)
      try_send(kSender, kReader, 1, 0);
    fates(kSender);
    while (rig->receive(kReader)) {
    }
    return false;
  };
  rig->run_until(flood, 3 * kSecond);
  EXPECT_GT(fates(kSender).size(), 10'000U);
  read(kReader, SIZE_MAX, 100 * kMillisecond);
  close(kReader);
  rig->workers[kReader] = open(0, kReader);
  rig->run_for(200 * kMillisecond);
  ASSERT_TRUE(rig->run_until([&] { return fates(kSender), try_send(kSender, kReader); }, kSecond));
  EXPECT_EQ(read(kReader, 1, 500 * kMillisecond), 1U);
}

// Its sender can learn of none of the gaps behind it.
TEST_F(KeptFates, BehindOneUnsettledMessageDoNotStopTheirChannel) {
  constexpr std::size_t kCount = 1'000'000;
  Fleet first = roomy();
  first.settings.spill_quota = 128 << 10;
  start(first);
  rig->workers[kReader].reset();
  rig->workers[kReader] = open(0, kReader, Confirm::individual);
  rig->run_for(kSecond);
  Endpoint& reader = rig->endpoint(kReader);
  std::size_t sent = 0;
  std::size_t got = 0;
  MessageId long_job;
  const auto flood = [&] {
    for (int count = 0; count < 200 && sent < kCount; ++count, ++sent) {
      if (!try_send(kSender, kReader, 1, sent % 2 == 0 ? kEndOfTime : 0)) break;
    }
    while (const Result<Message> message = rig->receive(kReader)) {
      if (got++ == 0) long_job = message->id;
      EXPECT_TRUE(message->id == long_job || reader.confirm(message->id));
    }
    return fates(kSender), got == kCount / 2;
  };
  ASSERT_TRUE(rig->run_until(flood, 30 * kSecond)) << got;
  send(3, kReader);
  EXPECT_EQ(read(kReader, 1, 100 * kMillisecond), 1U);

  ASSERT_TRUE(reader.confirm(long_job));
  const std::vector<Fate>& told = fates(kSender, kCount, 60 * kSecond);
  ASSERT_EQ(told.size(), kCount);
  for (std::size_t index = 0; index < kCount; ++index) {
    const bool may_be_merged = index != 0 && index < kCount - 40'000;
    if (may_be_merged && told[index] == Fate::unknown) continue;
    ASSERT_EQ(told[index], index % 2 == 0 ? Fate::delivered : Fate::not_delivered) << index;
  }
}

// Its sender has given them up in a cut, and so has no reason to ask about them.
TEST_F(KeptFates, ThatNobodyWantsDoNotCloseTheirChannel) {
  constexpr std::size_t kPairs = 45'000;
  for (const bool reader_restarts : {false, true}) {
    Fleet first = roomy();
    first.settings.spill_quota = 128 << 10;
    start(first);
    rig->workers[kReader].reset();
    rig->workers[kReader] = open(0, kReader, Confirm::manual);
    std::size_t sent = 0;
    const auto flood = [&] {
      for (int count = 0; count < 200 && sent < 2 * kPairs; ++count, ++sent) {
        if (!try_send(kSender, kReader, 1, sent % 2 == 0 ? kEndOfTime : 0)) break;
      }
      while (rig->receive(kReader)) {
      }
      return false;
    };
    rig->run_until(flood, 4 * kSecond);
    ASSERT_GT(metrics(0).outcomes_merged, 0U);
    isolate(0);
    ASSERT_EQ(fates(kSender, sent, 30 * kSecond).size(), sent);
    if (reader_restarts) {
      rig->workers[kReader].reset();
      rig->workers[kReader] = open(0, kReader);
    }
    rig->mend(computer(0), computer(1));
    rig->run_for(3 * kSecond);
    read(kReader, SIZE_MAX, 100 * kMillisecond);
    for (int count = 0; count < 2; ++count) {
      send(kSender, kReader);
      EXPECT_EQ(read(kReader, 1, 3 * kSecond), 1U) << reader_restarts;
    }
  }
}

TEST_F(KeptFates, AreAllToldToASenderThatCloses) {
  start(roomy());
  leave_gaps(1000);
  rig->run_for(kSecond);
  Endpoint& sender = rig->endpoint(kSender);
  sender.begin_close();
  Ledger::Target target = sender.ledger().flush_target();
  ASSERT_TRUE(rig->run_until([&] { return sender.ledger().reached(target); }, kSecond));
  EXPECT_EQ(sender.ledger().verdict(target).error().code, Errc::undelivered);
  sender.finish_close();
  expect_exact(1000);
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

TEST_F(KeptFates, OfADrainThatEndsWhileItsAgentIsStoppedOrDeadAreExact) {
  for (const bool dies : {false, true}) {
    start(roomy());
    queue_pairs(2);
    dies ? computer(0).kill_agent() : computer(0).ask_agent_to_stop();
    rig->run_for(500 * kMillisecond);
    rig->endpoint(kReader).stop_receiving();
    rig->run_for(dies ? 2 * kSecond : kMillisecond);
    EXPECT_FALSE(rig->endpoint(kReader).drained());
    EXPECT_EQ(read(kReader, 2, kSecond), 2U);
    EXPECT_TRUE(rig->endpoint(kReader).drained());
    close(kReader);
    ASSERT_TRUE(computer(0).start_agent());
    expect_exact(2);
  }
}

TEST_F(KeptFates, CostNoMessageOnAFullDisk) {
  constexpr std::size_t kPairs = 200'000;
  start(roomy());
  queue_pairs(kPairs);
  computer(0).spill_room = 0;
  EXPECT_EQ(read(kReader, kPairs, 20 * kSecond), kPairs);
}

}  // namespace
}  // namespace hearsay::sim::kept_fates_test
