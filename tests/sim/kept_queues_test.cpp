// A backlog outlives its reader.
#include "sim/channel_fixture.hpp"

namespace hearsay::sim::kept_queues_test {
namespace {

constexpr WorkerId kReader = 0;
constexpr WorkerId kSender = 1;
constexpr WorkerId kThird = 2;
constexpr Time kGrace = Settings().delivery_timeout.count();
using enum Fate;
using Numbers = std::vector<std::uint64_t>;

class KeptQueue : public Channels {
 protected:
  void SetUp() override {
    Fleet file = make_fleet(3, 3);
    file.settings.spill_quota = 1 << 30;
    start(file);
  }
  Endpoint& reader() { return rig->endpoint(kReader); }
  void queue(std::size_t count) {
    for (std::size_t index = 0; index < count; ++index) send(kSender, kReader);
    rig->run_for(300 * kMillisecond);
  }
  void crash() { rig->workers[kReader].reset(); }
  void close() {
    rig->workers[kReader]->finish_work();
    reader().begin_close();
    reader().finish_close();
    crash();
    computer(0).wake_agent();
  }
  void succeed(bool fresh_queue = false, Role role = Role::receives_too) {
    rig->workers[kReader] = std::make_unique<WorkerProcess>(computer(0), kReader);
    rig->workers[kReader]->fresh_queue = fresh_queue;
    rig->workers[kReader]->role = role;
    ASSERT_TRUE(rig->boot());
  }
  // Leaves the last in hand if it gets as many.
  Numbers take(std::size_t most = SIZE_MAX) {
    Numbers numbers;
    for (int idle = 0; idle < 50 && numbers.size() < most; ++idle) {
      if (const Result<Message> message = rig->receive(kReader)) {
        numbers.push_back(message->id.number);
        idle = 0;
      } else {
        rig->run_for(kMillisecond);
      }
    }
    return numbers;
  }
  std::vector<Outcome> left_unsettled(std::uint64_t number) {
    const MessageId id{kSender, kReader, rig->endpoint(kSender).incarnation(), number};
    return {{id, id, unknown}};
  }
  void kill_and_start_agent() {
    computer(0).kill_agent();
    ASSERT_TRUE(computer(0).start_agent());
  }
};

TEST_F(KeptQueue, OfAMillionPassesThroughClosesCrashesAndNewAgentsInOrder) {
  constexpr std::size_t kStep = 100'000;
  queue(10 * kStep);
  Numbers got;
  for (int round = 0; round < 6; ++round) {
    std::ranges::copy(take(kStep), std::back_inserter(got));
    round % 2 == 0 ? close() : crash();
    if (round % 3 == 0) kill_and_start_agent();
    queue(kStep);
    succeed();
  }
  std::ranges::copy(take(), std::back_inserter(got));
  ASSERT_EQ(got.size(), 16 * kStep);
  const std::vector<Fate>& told = fates(kSender, got.size(), 5 * kSecond);
  ASSERT_EQ(told.size(), got.size());
  for (std::size_t number = 1; number <= got.size(); ++number) {
    ASSERT_EQ(got[number - 1], number);
    const bool was_in_hand = number % (2 * kStep) == 0 && number <= 6 * kStep;
    ASSERT_EQ(told[number - 1], was_in_hand ? unknown : delivered) << number;
  }
}

TEST_F(KeptQueue, EachMessageThatCrashesItsReaderCostsOneCrashAndIsNamedToTheNext) {
  queue(10);
  EXPECT_TRUE(reader().left_unsettled().empty());
  for (std::uint64_t number = 1; number <= 10; ++number) {
    ASSERT_EQ(take(1), Numbers{number});
    crash();
    // Its sender need not wait for a successor to hear of it.
    if (number % 2 == 0) {
      EXPECT_EQ(fates(kSender, number, kSecond), std::vector(number, unknown));
    }
    succeed();
    EXPECT_EQ(reader().left_unsettled(), left_unsettled(number));
  }
  // The last gap is logged only after its sender has learnt of it, and must not stay for good.
  rig->require_delivery(kSender, kReader);
  rig->run_for(kSecond);
  EXPECT_EQ(rig->workers[kReader]->mailbox().port->gaps_logged, 0U);
}

// It dies after taking a letter, after recording that, and after counting it.
TEST_F(KeptQueue, NeitherRepeatsNorMissesALetterWhereverItsReaderDies) {
  for (const int stores : {1, 2, 3}) {
    ASSERT_NO_FATAL_FAILURE(SetUp());
    queue(3);
    take(1);
    const Mailbox mailbox = rig->workers[kReader]->mailbox();
    const std::uint64_t read = mailbox.port->inbox_read;
    const Reading reading = mailbox.contact(kSender).read.load();
    take(1);
    mailbox.port->inbox_read = read;
    if (stores < 3) --mailbox.port->letters_taken;
    if (stores < 2) mailbox.contact(kSender).read.store(reading);
    crash();
    succeed();
    EXPECT_EQ(reader().stats().unread, stores < 2 ? 2U : 1U);
    EXPECT_EQ(take(), (stores < 2 ? Numbers{2, 3} : Numbers{3}));
    EXPECT_EQ(fates(kSender, 3, kSecond),
              (std::vector{delivered, stores < 2 ? delivered : unknown, delivered}));
  }
}

TEST_F(KeptQueue, FailsEachMessageBackOnceItHasWaitedForTheGrace) {
  queue(1);
  crash();
  rig->run_for(kGrace - kSecond);
  queue(1);
  EXPECT_EQ(metrics(0).messages_accepted, 2U);
  EXPECT_TRUE(fates(kSender, 1, 650 * kMillisecond).empty());
  EXPECT_EQ(fates(kSender, 1, 400 * kMillisecond), std::vector{not_delivered});
  rig->run_for(kSecond);
  queue(1);
  EXPECT_EQ(metrics(0).messages_accepted, 2U);
  EXPECT_EQ(fates(kSender, 2, 2 * kSecond).size(), 1U);
  EXPECT_EQ(fates(kSender, 2, kSecond), std::vector(2, not_delivered));
  succeed();
  rig->run_for(500 * kMillisecond);
  EXPECT_EQ(take(), Numbers{3});
}

TEST_F(KeptQueue, WaitsAsLongAsTheFleetOrElseItsWorkerSays) {
  fleet.settings.queue_grace = std::chrono::seconds(30);
  install_everywhere();
  queue(1);
  crash();
  rig->run_for(29 * kSecond);
  succeed();
  EXPECT_EQ(take(), Numbers{1});
  EXPECT_FALSE(reader().set_queue_grace(Duration(-1)));
  ASSERT_TRUE(reader().set_queue_grace(Duration()));
  queue(1);
  crash();
  EXPECT_EQ(fates(kSender, 2, 500 * kMillisecond), (std::vector{delivered, not_delivered}));
}

TEST_F(KeptQueue, OutlastsALongAbsenceOfItsAgent) {
  send(kReader, kReader);
  rig->run_for(100 * kMillisecond);
  close();
  rig->run_for(100 * kMillisecond);
  computer(0).kill_agent();
  rig->run_for(3 * kGrace);
  ASSERT_TRUE(computer(0).start_agent());
  rig->run_for(kSecond);
  succeed();
  EXPECT_EQ(take(), Numbers{1});
}

TEST_F(KeptQueue, GetsNoNewGraceFromARestartOfItsAgent) {
  queue(1);
  close();
  for (int restarts = 0; restarts < 4; ++restarts) {
    ASSERT_TRUE(fates(kSender, 1, kGrace / 5).empty());
    kill_and_start_agent();
  }
  EXPECT_EQ(fates(kSender, 1, 2 * kGrace / 5), std::vector{not_delivered});
}

TEST_F(KeptQueue, FailsNoMessageEarlyThoughReadersKeepCrashing) {
  std::vector<Time> sent_at;
  crash();
  for (int round = 0; round < 60; ++round) {
    if (round < 20) {
      sent_at.push_back(rig->timeline.now());
      send(kSender, kReader);
    }
    succeed();
    rig->run_for(200 * kMillisecond);
    crash();
    const std::size_t failed = fates(kSender).size();
    if (failed == 0) continue;
    ASSERT_GT(rig->timeline.now() - sent_at[failed - 1], kGrace - 50 * kMillisecond) << round;
  }
  EXPECT_EQ(fates(kSender), std::vector(20, not_delivered));
}

TEST_F(KeptQueue, FailsBackAtOnceForASuccessorThatWantsAFreshOne) {
  queue(2);
  take(1);
  crash();
  succeed(true);
  EXPECT_EQ(fates(kSender, 2, kSecond), (std::vector{unknown, not_delivered}));
  queue(1);
  EXPECT_EQ(take(), Numbers{3});
}

TEST_F(KeptQueue, FailsBackOnceFiveReadersInARowHaveCrashedWithoutReading) {
  queue(1);
  for (int crashes = 0; crashes < 5; ++crashes) {
    crash();
    succeed();
    ASSERT_TRUE(fates(kSender, 1, kSecond).empty());
  }
  crash();
  EXPECT_EQ(fates(kSender, 1, kSecond), std::vector{not_delivered});
}

TEST_F(KeptQueue, HasItsWholeGraceAndNoMoreThoughReadersKeepOpeningAndClosing) {
  queue(1);
  const Time left_at = rig->timeline.now();
  do {
    close();
    succeed();
  } while (fates(kSender, 1, 50 * kMillisecond).empty() &&
           rig->timeline.now() < left_at + 2 * kGrace);
  EXPECT_EQ(fates(kSender), std::vector{not_delivered});
  EXPECT_NEAR(seconds(rig->timeline.now() - left_at), seconds(kGrace) + 0.1, 0.11);
}

TEST_F(KeptQueue, KeepsItsLongGraceThroughASuccessorThatDiesAsItStarts) {
  ASSERT_TRUE(reader().set_queue_grace(Duration(4 * kGrace)));
  queue(1);
  crash();
  succeed();
  crash();
  rig->run_for(3 * kGrace);
  succeed();
  EXPECT_EQ(take(), Numbers{1});
}

// The agent's table is too small to sort out what the two readers have logged.
TEST_F(KeptQueue, WhatExpiredAmongTheMessagesInHandIsNotDeliveredAfterACrash) {
  crash();
  rig->workers[kReader] = open(0, kReader, Confirm::individual);
  rig->run_for(kSecond);
  computer(0).tuning.residents.most_ranges = 2;
  kill_and_start_agent();
  rig->run_for(2 * kSecond);
  for (int number = 1; number <= 7; ++number)
    send(kSender, kReader, 1, number % 2 == 0 ? kSecond : kEndOfTime);
  queue(1);
  rig->run_for(kSecond);
  computer(1).pause_agent(true);
  ASSERT_EQ(take(4), (Numbers{1, 3, 5, 7}));
  crash();
  succeed();
  EXPECT_EQ(take(), Numbers{8});
  computer(1).pause_agent(false);
  EXPECT_EQ(fates(kSender, 8, kSecond), (std::vector{unknown, not_delivered, unknown, not_delivered,
                                                     unknown, not_delivered, unknown, delivered}));
}

TEST_F(KeptQueue, HearsItsSenderUntilTheGraceIsOverAndShowsHowManyMessagesWait) {
  const auto is_unheard = [&] {
    const Silent answer = rig->workers[kThird]->queries().silent(Duration(kSecond), Silence::state,
                                                                 computer(2).now());
    return std::ranges::count(answer.workers, kSender, &Presence::worker) != 0;
  };
  crash();
  for (int round = 0; round < 10; ++round) queue(1);
  EXPECT_FALSE(is_unheard());
  rig->run_for(kSecond);
  const Status status = rig->workers[kSender]->queries().status(computer(1).now());
  ASSERT_EQ(status.stuck.size(), 1U);
  EXPECT_EQ(status.stuck[0].obstacle, Obstacle::receiver_not_running);
  EXPECT_EQ(status.stuck[0].waiting, 10U);
  for (int round = 0; round < 10; ++round) queue(1);
  EXPECT_TRUE(is_unheard());
}

TEST_F(KeptQueue, IsLeftAloneByAnIncarnationThatOnlySends) {
  queue(2);
  take(1);
  crash();
  succeed(false, Role::only_sends);
  queue(1);
  EXPECT_TRUE(take().empty());
  close();
  succeed();
  EXPECT_EQ(reader().left_unsettled(), left_unsettled(1));
  EXPECT_EQ(take(), (Numbers{2, 3}));
}

TEST_F(KeptQueue, GoesOnTakingMessagesDuringALongDrainForASuccessor) {
  queue(2);
  reader().stop_receiving(Drain::for_successor);
  queue(2);
  rig->run_for(3 * kGrace);
  EXPECT_FALSE(reader().drained());
  EXPECT_EQ(take(), (Numbers{1, 2}));
  EXPECT_TRUE(reader().drained());
  close();
  succeed();
  EXPECT_EQ(take(), (Numbers{3, 4}));
  EXPECT_EQ(fates(kSender, 4, kSecond), std::vector(4, delivered));
}

TEST_F(KeptQueue, ADrainForASuccessorTakesNoLaterMessageThoughItsBacklogExpires) {
  for (int count = 0; count < 50'000; ++count) send(kSender, kReader, 1, 2 * kSecond);
  rig->run_for(kSecond);
  reader().stop_receiving(Drain::for_successor);
  rig->run_for(3 * kSecond);
  queue(10);
  EXPECT_TRUE(take().empty());
  EXPECT_TRUE(reader().drained());
}

TEST_F(KeptQueue, IsDrainedWholeThoughItsAgentRestarts) {
  queue(100'000);
  reader().stop_receiving();
  computer(0).ask_agent_to_stop();
  rig->run_for(500 * kMillisecond);
  const std::size_t in_memory = take().size();
  EXPECT_FALSE(reader().drained());
  ASSERT_TRUE(computer(0).start_agent());
  rig->run_for(500 * kMillisecond);
  EXPECT_EQ(in_memory + take().size(), 100'000U);
  EXPECT_TRUE(reader().drained());
  EXPECT_EQ(rig->receive(kReader).error().code, Errc::empty);
}

TEST_F(KeptQueue, EndsItsDrainWithAnErrorIfNoAgentBringsBackWhatIsOnDisk) {
  queue(100'000);
  computer(0).ask_agent_to_stop();
  rig->run_for(500 * kMillisecond);
  reader().stop_receiving(Drain::for_successor);
  const std::size_t in_memory = take().size();
  rig->run_for(computer(0).view()->header->delivery_timeout);
  EXPECT_TRUE(reader().drained());
  EXPECT_EQ(rig->receive(kReader).error().code, Errc::no_agent);
  close();
  succeed();
  EXPECT_EQ(in_memory + take().size(), 100'000U);
}

TEST_F(KeptQueue, WhoseSpillIsDamagedBlocksNoStart) {
  constexpr std::size_t kCount = 100'000;
  queue(kCount);
  crash();
  computer(0).disk.spill_of(kReader).data()[1 << 20] ^= std::byte{1};
  succeed();
  const std::size_t got = take().size();
  const std::vector<Fate>& told = fates(kSender, kCount, 3 * kSecond);
  EXPECT_EQ(std::ranges::count(told, delivered), got);
  EXPECT_EQ(std::ranges::count(told, not_delivered), kCount - got);
  EXPECT_LT(got, kCount);
  rig->require_delivery(kSender, kReader);
}

TEST_F(KeptQueue, TeachesTheSuccessorAndNotTheReaderThatEnded) {
  rig->require_delivery(kThird, kReader);
  const Stamp before = reader().knows(kThird);
  crash();
  rig->run_for(500 * kMillisecond);
  rig->endpoint(kThird).tick(computer(2).now());
  rig->require_delivery(kThird, kSender);
  const Stamp later = rig->endpoint(kSender).knows(kThird);
  ASSERT_GT(later, before);
  queue(1);
  for (int round = 0; round < 2; ++round) {
    rig->run_for(kSecond);
    EXPECT_EQ(rig->workers[kSender]->queries().knows(kReader, kThird, computer(1).now()).stamp,
              before);
    kill_and_start_agent();
  }
  succeed();
  EXPECT_EQ(take(), Numbers{1});
  EXPECT_EQ(reader().knows(kThird), later);
}

}  // namespace
}  // namespace hearsay::sim::kept_queues_test
