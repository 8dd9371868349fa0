// A pool of contacts that is too small has a floor for each way, a line and a recall.
#include "sim/channel_fixture.hpp"
#include "sim/world/load.hpp"

namespace hearsay::sim::contact_turns_test {
namespace {

class ContactTurns : public Channels, public testing::WithParamInterface<Track> {
 protected:
  static constexpr WorkerId kWorkers = 48;
  static constexpr std::size_t kPool = 9;

  // Only the first so many machines have small pools.
  void boot(std::size_t tight) {
    fleet = make_fleet(4, kWorkers);
    fleet.settings = {.max_message_bytes = 4096};
    rig = std::make_unique<Rig>(fleet);
    for (std::size_t index = 0; index < tight; ++index)
      computer(index).tuning.residents.most_contacts = kPool;
    ASSERT_TRUE(rig->boot(20 * kSecond));
    rig->run_for(2 * kSecond);
  }
  bool post(WorkerId from, WorkerId to) {
    return rig->send(from, to, {}, {.track = GetParam()}).has_value();
  }
  std::size_t drain(WorkerId reader) {
    std::size_t count = 0;
    while (rig->receive(reader)) ++count;
    return count;
  }
};

// Nobody writes back, so no contact serves both ways.
TEST_P(ContactTurns, PoolsThatAnOutageFilledDoNotWaitForEachOther) {
  constexpr WorkerId kEach = 20;
  boot(4);
  for (Computer& one : rig->computers) one.pause_agent(true);
  for (WorkerId from = 0; from < kWorkers; ++from) {
    for (WorkerId step = 1; step <= kEach; ++step) {
      if (step % 4 != 0) std::ignore = post(from, (from + step) % kWorkers);
    }
  }
  for (Computer& one : rig->computers) one.pause_agent(false);
  std::size_t got = 0;
  const auto have_all_come = [&] {
    for (WorkerId reader = 0; reader < kWorkers; ++reader) got += drain(reader);
    return got == kWorkers * 15;
  };
  EXPECT_TRUE(rig->run_until(have_all_come, 20 * kSecond, 5 * kMillisecond)) << got;
  for (WorkerId from = 0; from < kWorkers; ++from)
    EXPECT_EQ(fates(from, 15, kSecond), std::vector(15, Fate::delivered)) << from;
}

TEST_P(ContactTurns, AWorkerThatDoesNotReadCanStillSend) {
  boot(1);
  for (WorkerId from = 2; from < 30; ++from) ASSERT_TRUE(post(from, 0));
  rig->run_for(kSecond);
  for (WorkerId to = 30; to < 40; ++to) {
    ASSERT_TRUE(post(0, to));
    EXPECT_EQ(read(to, 1, 3 * kSecond), 1U) << to;
  }
}

TEST_P(ContactTurns, OneWhoseReceiversAreStoppedCanStillReceive) {
  boot(1);
  for (WorkerId to = 2; to < 30; ++to) ASSERT_TRUE(post(0, to));
  rig->run_for(kSecond);
  for (WorkerId from = 30; from < 40; ++from) ASSERT_TRUE(post(from, 0));
  EXPECT_EQ(read(0, 10, 10 * kSecond), 10U);
}

TEST_P(ContactTurns, BusySendersGiveWayToOneThatWaits) {
  constexpr WorkerId kLate = 41;
  boot(1);
  // Each keeps a few messages in the queue of a slow reader.
  std::vector<int> unread(kWorkers);
  const auto has_late_one_come = [&] {
    for (WorkerId from = 1; from < 20; ++from) {
      while (unread[from] < 5 && post(from, 0)) ++unread[from];
    }
    const Result<Message> message = rig->receive(0);
    if (message) --unread[message->sender];
    return message && message->sender == kLate;
  };
  rig->run_until(has_late_one_come, 2 * kSecond, 10 * kMillisecond);
  ASSERT_TRUE(post(kLate, 0));
  EXPECT_TRUE(rig->run_until(has_late_one_come, 10 * kSecond, 10 * kMillisecond));
}

TEST_P(ContactTurns, BusyChannelsOfASenderGiveWayToOneThatWaits) {
  constexpr WorkerId kLate = 41;
  boot(1);
  std::vector<int> unread(kWorkers);
  const auto has_late_one_come = [&] {
    for (WorkerId to = 1; to < 12; ++to) {
      while (unread[to] < 5 && post(0, to)) ++unread[to];
      if (rig->receive(to)) --unread[to];
    }
    return rig->receive(kLate).has_value();
  };
  rig->run_until(has_late_one_come, 2 * kSecond, 50 * kMillisecond);
  ASSERT_TRUE(post(0, kLate));
  EXPECT_TRUE(rig->run_until(has_late_one_come, 10 * kSecond, 50 * kMillisecond));
}

// A holder that is recalled for good would never get the message that lets it finish.
TEST_P(ContactTurns, AReaderThatConfirmsInBatchesIsNotStoppedByARecall) {
  constexpr WorkerId kSenders = 12;
  boot(1);
  rig->workers[0].reset();
  rig->workers[0] = open(0, 0, Confirm::manual);
  std::size_t batches = 0;
  const auto step = [&] {
    while (const Result<Message> message = rig->receive(0)) {
      if (message->id.number == 2 && rig->endpoint(0).confirm(message->id)) ++batches;
    }
    return batches == kSenders;
  };
  for (WorkerId from = 1; from <= kSenders; ++from) ASSERT_TRUE(post(from, 0));
  rig->run_until(step, 5 * kSecond);
  for (WorkerId from = 1; from <= kSenders; ++from) ASSERT_TRUE(post(from, 0));
  EXPECT_TRUE(rig->run_until(step, 20 * kSecond)) << batches;
}

TEST_P(ContactTurns, HoldersGoOnWhileTheirWorkerMakesNoCalls) {
  boot(1);
  ASSERT_TRUE(post(0, 1) && post(0, 2));
  rig->run_for(50 * kMillisecond);
  for (WorkerId to = 3; to < 16; ++to) ASSERT_TRUE(post(0, to));
  rig->run_for(kSecond);
  ASSERT_TRUE(post(0, 1));
  rig->run_for(50 * kMillisecond);
  rig->idle_worker = 0;
  // This one's contact is folded, and cannot be used again until worker 0 has heard of that.
  EXPECT_EQ(read(2, 1, kSecond), 1U);
  rig->run_for(300 * kMillisecond);
  EXPECT_EQ(read(1, 2, 3 * kSecond), 2U);
}

TEST_P(ContactTurns, ChannelsThatOnlyWaitForDeadReceiversHoldNone) {
  constexpr WorkerId kDead = 14;
  boot(1);
  for (WorkerId to = 1; to <= kDead; ++to) rig->workers[to].reset();
  const auto keep_sending = [&] {
    for (WorkerId to = 1; to <= kDead; ++to) post(0, to);
    fates(0);
    return rig->receive(30).has_value();
  };
  rig->run_until(keep_sending, 20 * kSecond, 500 * kMillisecond);
  ASSERT_TRUE(post(0, 30));
  EXPECT_TRUE(rig->run_until(keep_sending, 5 * kSecond, 500 * kMillisecond));
}

INSTANTIATE_TEST_SUITE_P(OnEachTrack, ContactTurns,
                         testing::Values(Track::ordinary, Track::urgent));

using StoppedAskers = ContactTurns;

TEST_F(StoppedAskers, HoldUpNoReplyToAnother) {
  boot(1);
  const auto ask = [&](WorkerId client) {
    const Time due = rig->computer_of(client).now() + 60 * kSecond;
    const MessageId request =
        rig->send(client, 0, {}, Endpoint::postage_of_request(due, 0)).value();
    const auto is_answered = [&] {
      const Result<Message> message = rig->receive(0);
      return message &&
             rig->send(0, client, {}, rig->endpoint(0).postage_of_reply(request).value());
    };
    EXPECT_TRUE(rig->run_until(is_answered, 5 * kSecond));
    return request;
  };
  std::vector<std::unique_ptr<WorkerProcess>> stopped;
  for (WorkerId client = 1; client < 20; ++client) {
    ask(client);
    stopped.push_back(std::move(rig->workers[client]));
  }
  const MessageId request = ask(30);
  EXPECT_TRUE(rig->run_until(
      [&] { return rig->endpoint(30).try_take_reply(request, computer(2).now()).has_value(); },
      3 * kSecond));
}

}  // namespace
}  // namespace hearsay::sim::contact_turns_test
