// Expiry and purges, between two machines whose clocks have nothing in common.
#include <gtest/gtest.h>

#include "sim/world/agent_process.hpp"
#include "sim/world/rig.hpp"

namespace hearsay::sim::drops_test {
namespace {

constexpr WorkerId kReader = 0;
constexpr WorkerId kSender = 1;
constexpr WorkerId kOther = 3;

class Dropping : public testing::Test {
 protected:
  static Fleet roomy_fleet(std::size_t machines = 2) {
    Fleet fleet = make_fleet(machines, 4);
    fleet.settings.spill_quota = 1 << 30;
    return fleet;
  }

  explicit Dropping(const Fleet& fleet = roomy_fleet()) : rig(fleet) {}
  void SetUp() override {
    ASSERT_TRUE(rig.boot());
    rig.run_for(2 * kSecond);
  }

  // Waits for room, and takes the outcomes as it goes.
  void send(WorkerId from, std::uint64_t count, Time lifetime = kEndOfTime) {
    const auto send_all_that_fit = [&] {
      take_outcomes();
      const Time now = rig.computer_of(from).now();
      const Time expires_at = lifetime == kEndOfTime ? kEndOfTime : now + lifetime;
      while (count != 0 && rig.endpoint(from).try_send(kReader, as_bytes("x"), now, expires_at))
        --count;
      rig.workers[from]->ring_if_needed();
      return count == 0;
    };
    ASSERT_TRUE(send_all_that_fit() ||
                rig.run_until(send_all_that_fit, 600 * kSecond, 100 * kMicrosecond));
  }

  void take_outcomes() {
    for (const WorkerId sender : {kSender, kOther}) {
      for (const auto& [first, last, fate] : rig.endpoint(sender).ledger().outcomes())
        fates[sender].insert(fates[sender].end(), last.number - first.number + 1, fate);
    }
  }
  bool settles(WorkerId sender, std::size_t count, Time limit) {
    return rig.run_until([&] { return take_outcomes(), fates[sender].size() >= count; }, limit);
  }
  std::size_t count(WorkerId sender, Fate fate) { return std::ranges::count(fates[sender], fate); }

  std::vector<MessageId> read_all() {
    std::vector<MessageId> ids;
    for (int idle = 0; idle < 50; ++idle) {
      for (Result<Message> message; (message = rig.receive(kReader)); idle = 0)
        if (message) ids.push_back(message->id);
      rig.run_for(kMillisecond);
    }
    return ids;
  }

  void purge(WorkerId sender, Time age = 0) {
    rig.run_for(200 * kMillisecond);
    ticket = drops().purge(Purges::order(sender, rig.computers[0].now() - age)).value();
  }
  std::uint64_t purged() { return drops().purges.dropped(ticket); }
  Drops& drops() { return reader_mailbox().port->drops; }
  Mailbox reader_mailbox() {
    return {rig.computers[0].mailbox_files.at(kReader)->base(),
            rig.computers[0].view()->header->geometry};
  }
  QueueStatus queue() {
    rig.run_for(300 * kMillisecond);
    return ViewReader(*rig.computers[0].view(), nullptr).status(rig.computers[0].now()).queues[0];
  }
  void restart_agents() {
    for (Computer& computer : rig.computers) {
      computer.kill_agent();
      ASSERT_TRUE(computer.start_agent());
    }
  }

  Rig rig;
  Purges::Ticket ticket;
  std::map<WorkerId, std::vector<Fate>> fates;
};

TEST_F(Dropping, AMessageIsHandedOverUntilItExpiresAndNotAfter) {
  send(kSender, 2, kSecond);
  rig.run_until([] { return false; }, 980 * kMillisecond);
  EXPECT_TRUE(rig.receive(kReader));
  rig.computers[0].pause_agent(true);
  rig.run_for(21 * kMillisecond);
  EXPECT_FALSE(rig.receive(kReader));
  rig.computers[0].pause_agent(false);
  ASSERT_TRUE(settles(kSender, 2, kSecond));
  EXPECT_EQ(fates[kSender], (std::vector{Fate::delivered, Fate::not_delivered}));
}

TEST_F(Dropping, AMessageThatNeverLeftFailsWhenItExpires) {
  rig.workers[kReader].reset();
  rig.run_for(kSecond);
  send(kSender, 3, 200 * kMillisecond);
  EXPECT_FALSE(settles(kSender, 1, 190 * kMillisecond));
  ASSERT_TRUE(settles(kSender, 3, 100 * kMillisecond));
  EXPECT_EQ(count(kSender, Fate::not_delivered), 3U);
}

TEST_F(Dropping, ASpilledQueueExpiresUnderAPausedReaderAndThroughRestarts) {
  constexpr std::uint64_t kCount = 1'000'000;
  auto paused = std::move(rig.workers[kReader]);
  send(kSender, kCount, 600 * kSecond);
  send(kSender, 1);
  const Metrics& metrics = rig.computers[0].agent()->metrics();
  ASSERT_TRUE(
      rig.run_until([&] { return metrics.messages_accepted > kCount; }, 300 * kMillisecond));
  EXPECT_EQ(queue().unread, kCount + 1);
  EXPECT_GT(rig.computers[0].disk.spill_bytes(kReader), 50U << 20);
  restart_agents();
  ASSERT_TRUE(settles(kSender, kCount / 2, 700 * kSecond));
  restart_agents();
  ASSERT_TRUE(settles(kSender, kCount, 700 * kSecond));
  EXPECT_EQ(count(kSender, Fate::not_delivered), kCount);
  EXPECT_EQ(queue().unread, 1U);
  EXPECT_LT(queue().spilled_bytes, 100U);

  rig.workers[kReader] = std::move(paused);
  EXPECT_EQ(rig.endpoint(kReader).stats().unread, 1U);
  const std::vector<MessageId> read = read_all();
  ASSERT_EQ(read.size(), 1U);
  EXPECT_EQ(read[0].number, kCount + 1);
}

TEST_F(Dropping, ASlowHandlersMessageIsDeliveredAndThoseBehindItExpire) {
  send(kSender, 10, kSecond);
  rig.run_for(100 * kMillisecond);
  ASSERT_TRUE(rig.receive(kReader));
  auto paused = std::move(rig.workers[kReader]);
  const Time timeout = rig.computers[0].fleet.settings.delivery_timeout.count();
  EXPECT_FALSE(settles(kSender, 1, 3 * timeout));
  rig.workers[kReader] = std::move(paused);
  EXPECT_FALSE(rig.receive(kReader));
  ASSERT_TRUE(settles(kSender, 10, 2 * kSecond));
  EXPECT_EQ(fates[kSender][0], Fate::delivered);
  EXPECT_EQ(count(kSender, Fate::not_delivered), 9U);
}

TEST_F(Dropping, AMessageThatAFullQueueTurnedAwayFailsWhenItExpires) {
  rig.computers[0].disk.full = 1;
  while (rig.run_until([&] { return rig.send(kOther, kReader, as_bytes("x")).has_value(); },
                       kSecond)) {
  }
  for (std::size_t round = 1; round <= 3; ++round) {
    send(kSender, 1, kSecond);
    EXPECT_FALSE(settles(kSender, round, 990 * kMillisecond));
    ASSERT_TRUE(settles(kSender, round, 200 * kMillisecond));
  }
  EXPECT_EQ(count(kSender, Fate::not_delivered), 3U);
  send(kSender, 1);
  EXPECT_EQ(std::ranges::count(read_all(), kSender, &MessageId::sender), 1);
  ASSERT_TRUE(settles(kSender, 4, kSecond));
  EXPECT_EQ(fates[kSender].back(), Fate::delivered);
}

TEST_F(Dropping, FreshMessagesAreTakenWhileOldOnesExpireAtASlowReader) {
  for (int sent = 0; sent < 6000; ++sent) {
    const Time now = rig.computers[1].now();
    ASSERT_TRUE(rig.endpoint(kSender).try_send(kReader, {}, now, now + kSecond)) << sent;
    rig.workers[kSender]->ring_if_needed();
    if (sent % 10 == 0) (void)rig.receive(kReader);
    if (sent % 1000 == 0) take_outcomes();
    rig.run_for(kMillisecond);
  }
  read_all();
  ASSERT_TRUE(settles(kSender, 6000, kSecond));
  EXPECT_EQ(count(kSender, Fate::unknown), 0U);
  EXPECT_GT(count(kSender, Fate::not_delivered), 4000U);
}

// Its agent looks for signs of life only at ticks, so each round wakes it at another phase.
TEST_F(Dropping, AReaderThatHasJustWokenIsNotTakenForPaused) {
  const Time timeout = rig.computers[0].fleet.settings.delivery_timeout.count();
  const auto send_to_itself = [&](Time lifetime) {
    const Time now = rig.computers[0].now();
    ASSERT_TRUE(rig.endpoint(kReader).try_send(kReader, as_bytes("x"), now, now + lifetime));
    rig.workers[kReader]->ring_if_needed();
    rig.run_for(kMillisecond);
  };
  rig.workers[kReader].reset();
  rig.workers[kReader] =
      std::make_unique<WorkerProcess>(rig.computers[0], kReader, Confirm::manual);
  ASSERT_TRUE(rig.boot());
  for (int round = 0; round < 5; ++round) {
    auto paused = std::move(rig.workers[kReader]);
    rig.run_for(timeout + kSecond + 3 * kMillisecond);
    rig.workers[kReader] = std::move(paused);
    for (const Time lifetime : {kSecond, 2 * kMillisecond, kSecond}) send_to_itself(lifetime);
    const std::vector<MessageId> read = read_all();
    ASSERT_EQ(read.size(), 2U);
    for (const MessageId& id : read) ASSERT_TRUE(rig.endpoint(kReader).confirm(id));
    rig.workers[kReader]->ring_if_needed();
    rig.run_for(kSecond);
    const auto outcomes = rig.endpoint(kReader).ledger().outcomes();
    ASSERT_EQ(outcomes.size(), 3U);
    for (const auto& [first, last, fate] : outcomes) EXPECT_NE(fate, Fate::unknown);
  }
}

// The reader takes one message in five, so nearly every outcome differs from the one before.
TEST_F(Dropping, AnOverloadedReadersOutcomesAreExact) {
  std::vector<Fate> truth(25'000, Fate::not_delivered);
  const auto read_one = [&] {
    const Result<Message> message = rig.receive(kReader);
    if (message) truth[message->id.number - 1] = Fate::delivered;
    return message.has_value();
  };
  for (std::size_t sent = 0; sent < truth.size(); sent += 5) {
    send(kSender, 5, 200 * kMillisecond);
    rig.run_for(kMillisecond);
    read_one();
  }
  while (read_one()) rig.run_for(kMillisecond);
  ASSERT_TRUE(settles(kSender, truth.size(), 10 * kSecond));
  EXPECT_TRUE(fates[kSender] == truth) << count(kSender, Fate::unknown) << " are unknown";
  EXPECT_GT(count(kSender, Fate::not_delivered), truth.size() / 2);
}

class FarBehind : public Dropping {
 protected:
  // Nearly as many as the tables hold.
  static constexpr std::size_t kPairs = 20 * GapLog::kCapacity;

  // Every other message is dropped, while the senders read no outcomes.
  void leave_gaps(bool disk_is_full = false) {
    for (std::size_t pair = 0; pair < kPairs; ++pair) {
      for (const WorkerId sender : {kSender, kOther}) {
        send(sender, 1);
        send(sender, 1, 0);
      }
    }
    rig.run_for(kSecond);
    rig.computers[0].disk.full = disk_is_full ? 1 : 0;
    EXPECT_EQ(read_all().size(), 2 * kPairs);
  }
  // Returns how many outcomes are unknown.
  std::size_t expect_nothing_false() {
    for (const WorkerId sender : {kSender, kOther}) {
      EXPECT_TRUE(settles(sender, 2 * kPairs, 60 * kSecond));
      std::size_t wrong = 0;
      for (std::size_t index = 0; index < fates[sender].size(); ++index)
        wrong += fates[sender][index] == (index % 2 == 0 ? Fate::not_delivered : Fate::delivered);
      EXPECT_EQ(wrong, 0U);
    }
    return count(kSender, Fate::unknown) + count(kOther, Fate::unknown);
  }
  std::uint32_t table_pages() { return reader_mailbox().outcomes(Traffic::received).used; }
};

TEST_F(FarBehind, EveryOutcomeIsExact) {
  leave_gaps();
  EXPECT_GT(table_pages(), 0U);
  // A flush says that the outcomes must be read, instead of waiting.
  Ledger& ledger = rig.endpoint(kSender).ledger();
  Ledger::Target target = ledger.flush_target();
  ASSERT_TRUE(rig.run_until([&] { return ledger.reached(target); }, kSecond));
  EXPECT_EQ(ledger.verdict(target).error().code, Errc::outcomes_unread);
  EXPECT_EQ(expect_nothing_false(), 0U);
  rig.run_for(kSecond);
  EXPECT_EQ(table_pages(), 0U);
}

TEST_F(Dropping, TheGapsOfAQueueThatHasEndedOutlastBothAgents) {
  for (int pair = 0; pair < 100; ++pair) {
    send(kSender, 1);
    send(kSender, 1, 0);
  }
  rig.run_for(3 * kSecond);
  rig.computer_of(kSender).pause_agent(true);
  EXPECT_EQ(read_all().size(), 100U);
  rig.workers[kReader].reset();
  rig.workers[kReader] = std::make_unique<WorkerProcess>(rig.computer_of(kReader), kReader);
  rig.run_for(100 * kMillisecond);
  restart_agents();
  rig.computer_of(kSender).pause_agent(false);
  ASSERT_TRUE(rig.boot());
  EXPECT_TRUE(settles(kSender, 200, 5 * kSecond));
}

TEST_F(FarBehind, AFullDiskCostsNoOutcome) {
  leave_gaps(true);
  EXPECT_EQ(expect_nothing_false(), 0U);
}

TEST_F(FarBehind, MoreGapsThanTheTablesHoldOnAFullDiskCostNoMessageAndGiveNoFalseOutcome) {
  constexpr std::size_t kMany = 150'000;
  for (std::size_t pair = 0; pair < kMany; ++pair) {
    send(kSender, 1);
    send(kSender, 1, 0);
  }
  rig.run_for(kSecond);
  send(kOther, 100);
  rig.run_for(kSecond);
  rig.computers[0].disk.full = 1;
  const std::size_t before_wait = read_all().size();
  rig.run_for(2200 * kMillisecond);
  EXPECT_EQ(before_wait + read_all().size(), kMany + 100);
  ASSERT_TRUE(settles(kSender, 2 * kMany, 120 * kSecond));
  for (std::size_t index = 0; index < 2 * kMany; ++index)
    ASSERT_NE(fates[kSender][index], index % 2 == 0 ? Fate::not_delivered : Fate::delivered);
  EXPECT_GT(count(kSender, Fate::delivered), kPairs);
  EXPECT_EQ(count(kOther, Fate::delivered), 100U);
  rig.require_delivery(kSender, kReader);
}

TEST_F(FarBehind, ANewAgentKnowsThemAll) {
  leave_gaps();
  restart_agents();
  EXPECT_EQ(expect_nothing_false(), 0U);
}

// Its inbox holds more letters than its log does gaps.
class LargeInbox : public Dropping {
 protected:
  static Fleet fleet() {
    Fleet fleet = roomy_fleet();
    fleet.settings.max_message_bytes = 1 << 20;
    return fleet;
  }
  LargeInbox() : Dropping(fleet()) {}
};

TEST_F(LargeInbox, AReaderWaitsForItsAgentRatherThanForgetGaps) {
  constexpr std::size_t kPairs = 3 * GapLog::kCapacity;
  for (std::size_t pair = 0; pair < kPairs; ++pair) {
    send(kSender, 1, 2 * kSecond);
    send(kSender, 1);
  }
  rig.run_for(1500 * kMillisecond);
  rig.computers[0].pause_agent(true);
  rig.run_for(kSecond);
  const std::size_t read = read_all().size();
  EXPECT_EQ(read, GapLog::kCapacity - 2);
  rig.computers[0].pause_agent(false);
  EXPECT_EQ(read + read_all().size(), kPairs);
  ASSERT_TRUE(settles(kSender, 2 * kPairs, 20 * kSecond));
  EXPECT_EQ(count(kSender, Fate::not_delivered), kPairs);
}

TEST_F(Dropping, APurgeCountsWhatTheReaderSkipsToo) {
  send(kSender, 100'000);
  ASSERT_TRUE(rig.receive(kReader));
  purge(kSender);
  const auto is_done = [&] {
    return !rig.receive(kReader) && drops().purges.load() == Purges::Orders{};
  };
  ASSERT_TRUE(is_done() || rig.run_until(is_done, 10 * kSecond, 20 * kMicrosecond));
  ASSERT_TRUE(settles(kSender, 100'000, kSecond));
  EXPECT_EQ(count(kSender, Fate::not_delivered), 99'999U);
  EXPECT_EQ(purged(), 99'999U);
}

TEST_F(Dropping, AQueueBehindAHungDiskHasItsTrueAge) {
  send(kSender, 100'000);
  rig.run_for(3 * kSecond);
  rig.computers[0].disk.latency = 800 * kSecond;
  read_all();
  rig.run_for(5 * kSecond);
  read_all();
  const QueueStatus stuck = queue();
  EXPECT_GT(stuck.unread, 1000U);
  EXPECT_GT(stuck.oldest_unread.count(), 8 * kSecond);
  EXPECT_LT(stuck.oldest_unread.count(), 10 * kSecond);
  EXPECT_GT(stuck.disk_wait.count(), 4 * kSecond);
  EXPECT_EQ(rig.computers[0].agent()->metrics().spill_stalls, 1U);
  const Health health =
      ViewReader(*rig.computers[1].view(), nullptr).health(rig.computers[1].now());
  EXPECT_EQ(health.backlogs.size(), 1U);
}

TEST_F(Dropping, ARetiredSendersUnreadOutcomesDoNotKeepItsMailbox) {
  for (int pair = 0; pair < 20; ++pair) {
    send(kSender, 1);
    send(kSender, 1, 0);
  }
  EXPECT_EQ(read_all().size(), 20U);
  rig.workers[kSender].reset();
  Fleet fleet = roomy_fleet();
  fleet.workers[kSender].retired = true;
  for (Computer& computer : rig.computers) computer.install(fleet);
  EXPECT_TRUE(rig.run_until([&] { return !rig.computers[1].mailbox_files.contains(kSender); },
                            30 * kSecond));
}

class DroppingAmongThree : public Dropping {
 protected:
  DroppingAmongThree() : Dropping(roomy_fleet(3)) {}
};

TEST_F(DroppingAmongThree, AMovedSendersOvertakenMessagesFailWithoutLeaving) {
  rig.computers[1].pause_agent(true);
  send(kSender, 2000);
  rig.workers[kSender].reset();
  Fleet fleet = roomy_fleet(3);
  fleet.workers[kSender].machine = 0;
  ++fleet.workers[kSender].moves;
  fleet.workers[kSender].takes_over = true;
  rig.computers[0].install(fleet);
  WorkerProcess moved(rig.computers[0], kSender);
  ASSERT_TRUE(rig.run_until([&] { return moved.try_open(); }, kSecond));
  ASSERT_TRUE(moved.endpoint().try_send(kReader, {}, rig.computers[0].now()));
  moved.ring_if_needed();
  EXPECT_EQ(read_all().size(), 1U);

  rig.computers[1].pause_agent(false);
  EXPECT_EQ(read_all().size(), 0U);
  rig.run_for(kSecond);
  const Metrics& metrics = rig.computers[1].agent()->metrics();
  EXPECT_EQ(metrics.outcomes_unknown + metrics.outcomes_not_delivered, 2000U);
  EXPECT_GT(metrics.outcomes_not_delivered, 1000U);
}

TEST_F(Dropping, APurgeBySenderSparesTheOthersInASpilledQueue) {
  auto paused = std::move(rig.workers[kReader]);
  for (int round = 0; round < 100; ++round) {
    send(kSender, 1000);
    send(kOther, 10);
  }
  purge(kSender);
  restart_agents();
  ASSERT_TRUE(settles(kSender, 100'000, 20 * kSecond));
  EXPECT_EQ(count(kSender, Fate::not_delivered), 100'000U);
  EXPECT_EQ(queue().unread, 1000U);
  EXPECT_EQ(purged(), 100'000U);
  EXPECT_EQ(drops().purges.load(), Purges::Orders{});

  send(kSender, 1);
  rig.workers[kReader] = std::move(paused);
  std::size_t read = 0;
  const auto read_some = [&] {
    while (rig.receive(kReader)) {
      ++read;
    }
    return take_outcomes(), fates[kSender].size() == 100'001;
  };
  ASSERT_TRUE(rig.run_until(read_some, 20 * kSecond, 100 * kMicrosecond));
  EXPECT_EQ(read, 1001U);
  EXPECT_EQ(fates[kSender].back(), Fate::delivered);
  EXPECT_TRUE(settles(kOther, 1000, kSecond));
  EXPECT_EQ(count(kOther, Fate::delivered), 1000U);
}

TEST_F(Dropping, APurgeByAgeHoldsAtOnceEvenWithoutAnAgent) {
  send(kSender, 5);
  rig.run_for(3 * kSecond);
  send(kSender, 2);
  rig.run_for(100 * kMillisecond);
  rig.computers[0].kill_agent();
  purge(Purges::kAnySender, 2 * kSecond);
  EXPECT_EQ(rig.receive(kReader).value().id.number, 6U);
  restart_agents();
  EXPECT_EQ(read_all().size(), 1U);
  ASSERT_TRUE(settles(kSender, 7, 5 * kSecond));
  EXPECT_EQ(count(kSender, Fate::not_delivered), 5U);
  EXPECT_EQ(count(kSender, Fate::delivered), 2U);
}

}  // namespace
}  // namespace hearsay::sim::drops_test
