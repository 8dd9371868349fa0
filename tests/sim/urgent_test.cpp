// Urgent messages, requests and replies.
#include <list>

#include "sim/channel_fixture.hpp"

namespace hearsay::sim::urgent_test {
namespace {

constexpr WorkerId kServer = 0;
constexpr WorkerId kClient = 1;
constexpr Postage kUrgent{.track = Track::urgent};

class Urgent : public Channels {
 protected:
  void SetUp() override {
    Fleet file = make_fleet(3, 3);
    file.settings.spill_quota = 128 << 20;
    start(file);
  }
  Time now(WorkerId worker) { return rig->computer_of(worker).now(); }
  MessageId ask(Time patience = 5 * kSecond) {
    return rig
        ->send(kClient, kServer, as_bytes("?"),
               Endpoint::postage_of_request(now(kClient) + patience, 0))
        .value();
  }
  Message take(From from = From::urgent) {
    Result<Message> message;
    EXPECT_TRUE(rig->run_until(
        [&] {
          message = rig->endpoint(kServer).try_receive(now(kServer), from);
          rig->workers[kServer]->ring_if_needed();
          return message.has_value();
        },
        kSecond, 20 * kMicrosecond));
    return message.value();
  }
  Message take_and_confirm(From from) {
    const Message message = take(from);
    EXPECT_TRUE(rig->endpoint(kServer).confirm(message.id));
    return message;
  }
  void answer(const MessageId& request, std::string_view text) {
    EXPECT_TRUE(rig->send(kServer, kClient, as_bytes(text),
                          rig->endpoint(kServer).postage_of_reply(request).value()));
  }
  // The reply, or the error's name.
  std::string result_of(const MessageId& request) {
    Result<Reply> reply;
    rig->run_until(
        [&] {
          reply = rig->endpoint(kClient).try_take_reply(request, now(kClient));
          rig->workers[kClient]->ring_if_needed();
          return reply || reply.error().code != Errc::empty;
        },
        60 * kSecond, 20 * kMicrosecond);
    return std::string(reply ? as_text(reply->payload) : name(reply.error().code));
  }
  Time round_trip() {
    const Time began = now(kClient);
    for (int round = 0; round < 20; ++round) {
      const MessageId request = ask();
      answer(take_and_confirm(From::urgent).id, "yes");
      EXPECT_EQ(result_of(request), "yes");
    }
    return (now(kClient) - began) / 20;
  }
  // Until nothing more is taken.
  std::size_t flood(const Postage& postage, std::size_t bytes) {
    const std::vector<std::byte> payload(bytes);
    std::size_t sent = 0;
    for (int idle = 0; idle < 300; ++idle) {
      for (; rig->send(kClient, kServer, payload, postage); idle = 0) ++sent;
      rig->run_for(kMillisecond);
    }
    return sent;
  }
  void restart(WorkerId worker) {
    rig->workers[worker].reset();
    rig->workers[worker] = open(worker, worker);
  }
};

TEST_F(Urgent, ARequestPassesAFullQueueAndAFullSendBuffer) {
  round_trip();
  const Time calm = round_trip();
  EXPECT_GT(flood({}, 8), 1'000'000U);
  EXPECT_LT(round_trip(), 2 * calm);
  EXPECT_EQ(take(From::any).id.number, 1U);
}

TEST_F(Urgent, AFloodIsBoundedAndStarvesNeitherOrdinaryMessagesNorReplies) {
  const std::size_t sent = flood(kUrgent, 8);
  EXPECT_LT(sent, 4000U);
  EXPECT_EQ(computer(0).disk.spill_bytes(kServer), 0U);

  const MessageId request =
      rig->send(kServer, kClient, {}, Endpoint::postage_of_request(now(kServer) + kSecond, 0))
          .value();
  EXPECT_TRUE(
      rig->send(kClient, kServer, {}, rig->endpoint(kClient).postage_of_reply(request).value()));
  send(kClient, kServer);
  rig->run_for(300 * kMillisecond);
  EXPECT_TRUE(rig->endpoint(kServer).try_take_reply(request, now(kServer)));

  for (std::size_t number = 1; number <= sent; ++number) {
    if (number == 17) {
      EXPECT_EQ(take_and_confirm(From::any).id.track, Track::ordinary);
    }
    ASSERT_EQ(take_and_confirm(From::any).id.number, number);
  }
  rig->workers[kServer]->ring_if_needed();
  EXPECT_EQ(fates(kClient, sent + 1, kSecond), std::vector(sent + 1, Fate::delivered));
}

TEST_F(Urgent, ACrashFailsTheRequestInHandAtOnceAndKeepsTheRest) {
  const MessageId first = ask();
  const MessageId second = ask();
  take();
  const Time crashed_at = now(kClient);
  restart(kServer);
  EXPECT_EQ(result_of(first), "unanswered");
  EXPECT_LT(now(kClient) - crashed_at, kSecond);
  computer(0).kill_agent();
  ASSERT_TRUE(computer(0).start_agent());
  EXPECT_EQ(take().id, second);
  answer(second, "from the successor");
  EXPECT_EQ(result_of(second), "from the successor");
  EXPECT_TRUE(fates(kClient).empty());
}

TEST_F(Urgent, ARequestThatHasTimedOutInItsQueueIsNeverReceived) {
  const std::string result = result_of(ask(200 * kMillisecond));
  EXPECT_TRUE(result == "timed_out" || result == "undelivered") << result;
  const MessageId next = ask();
  EXPECT_EQ(take().id, next);
}

TEST_F(Urgent, AReplyToAPredecessorAnswersNothing) {
  const MessageId old = ask();
  take_and_confirm(From::urgent);
  restart(kClient);
  const MessageId request = ask();
  ASSERT_EQ(take().id.number, old.number);
  answer(old, "stale");
  answer(request, "fresh");
  answer(request, "again");
  EXPECT_EQ(result_of(request), "fresh");
  EXPECT_EQ(result_of(request), "invalid_argument");
}

TEST_F(Urgent, AWorkerThatDrainsStillGetsItsReplies) {
  for (const Drain drain : {Drain::for_successor, Drain::last_on_machine}) {
    rig->endpoint(kClient).stop_receiving(drain);
    rig->workers[kClient]->ring_if_needed();
    rig->run_for(kSecond);
    round_trip();
    restart(kClient);
  }
}

TEST_F(Urgent, RequestsAreServedWhileOnlyOrdinaryMessagesDrain) {
  for (const Drain drain : {Drain::for_successor, Drain::last_on_machine}) {
    SetUp();
    Endpoint& server = rig->endpoint(kServer);
    server.stop_receiving(drain, From::ordinary);
    computer(0).kill_agent();
    ASSERT_TRUE(computer(0).start_agent());
    rig->run_for(kSecond);
    send(kClient, kServer);
    round_trip();
    EXPECT_TRUE(server.drained(From::ordinary));
    EXPECT_FALSE(server.drained());

    server.stop_receiving(drain);
    rig->run_for(10 * kMillisecond);
    ask();
    rig->run_for(kSecond);
    EXPECT_FALSE(rig->receive(kServer));
    EXPECT_TRUE(server.drained());
    restart(kServer);
    EXPECT_EQ(take(From::ordinary).id.number, 1U);
  }
}

TEST_F(Urgent, ClosingWithARequestOpenHidesNoFailureOfAPredecessor) {
  computer(0).kill_agent();
  const MessageId inherited = rig->send(kClient, kServer, {}, kUrgent).value();
  restart(kClient);
  ask();
  Endpoint& successor = rig->endpoint(kClient);
  successor.begin_close();
  successor.finish_close();
  const std::vector<Outcome> told = successor.ledger().outcomes();
  ASSERT_EQ(told.size(), 1U);
  EXPECT_EQ(std::pair(told[0].last, told[0].fate), std::pair(inherited, Fate::unknown));
}

TEST_F(Urgent, RejectedRequestsNeverStopTheChannel) {
  for (int round = 0; round < 200; ++round) {
    const MessageId request = ask();
    ASSERT_TRUE(rig->endpoint(kServer).reject(take().id));
    rig->workers[kServer]->ring_if_needed();
    ASSERT_EQ(result_of(request), "unanswered");
    if (round % 10 == 0) round_trip();
  }
}

TEST_F(Urgent, AServerHasMoreClientsThanItsSideTracksHaveContacts) {
  constexpr WorkerId kWorkers = 600;
  Fleet file = make_fleet(2, kWorkers);
  file.settings.agent_memory = 2ULL << 30;
  start(file);
  std::map<WorkerId, MessageId> open;
  for (WorkerId client = 1; client < kWorkers; ++client)
    open[client] =
        rig->send(client, kServer, {}, Endpoint::postage_of_request(kEndOfTime, 0)).value();
  std::vector<MessageId> owed;
  Endpoint& server = rig->endpoint(kServer);
  EXPECT_TRUE(rig->run_until(
      [&] {
        while (const Result<Message> request = rig->receive(kServer)) owed.push_back(request->id);
        std::erase_if(owed, [&](const MessageId& id) {
          return rig->send(kServer, id.sender, {}, *server.postage_of_reply(id)).has_value();
        });
        std::erase_if(open, [&](const auto& entry) {
          const bool has_reply =
              rig->endpoint(entry.first).try_take_reply(entry.second, now(entry.first)).has_value();
          rig->workers[entry.first]->ring_if_needed();
          return has_reply;
        });
        return open.empty();
      },
      2 * kSecond, 10 * kMillisecond))
      << open.size() << " wait, " << owed.size() << " are owed";
}

TEST_F(Urgent, AMessageSaysHowLongItWaitedAtBothEnds) {
  rig->require_delivery(kClient, kServer);
  rig->workers[kServer]->finish_work();
  computer(0).kill_agent();
  const Time sent_at = now(kClient);
  ASSERT_TRUE(rig->send(kClient, kServer, as_bytes("late"), {.label = {.tag = UINT64_MAX}}));
  rig->run_for(2 * kSecond);
  ASSERT_TRUE(computer(0).start_agent());
  rig->run_for(3 * kSecond);
  const Message message = take(From::ordinary);
  EXPECT_EQ(message.tag, UINT64_MAX);
  EXPECT_EQ(as_text(message.payload), "late");
  EXPECT_NEAR(seconds(message.waited.count()), seconds(now(kClient) - sent_at), 0.05);
}

TEST(SideTracks, ThatFoldTheirContactsTakeBackTheMemoryThatRowsHadBorrowed) {
  Fleet fleet = make_fleet(1000, 8000);
  for (MachineEntry& machine : fleet.machines) machine.witness = machine.id == 0;
  fleet.settings = {};
  Site site{1, {}};
  Computer& computer = site.add_computer(0, fleet);
  computer.tuning.residents.always_fold_contacts = true;
  ASSERT_TRUE(computer.start_agent());
  const auto& arena = computer.view()->header->matrix_limit;
  const std::uint32_t at_first = arena;
  std::list<WorkerProcess> workers;
  for (WorkerId id = 0; id < 8000; id += 1000) {
    WorkerProcess& worker = workers.emplace_back(computer, id);
    ASSERT_TRUE(
        site.timeline.run_until([&] { return worker.try_open(); }, 10 * kSecond, kMillisecond));
    ASSERT_TRUE(worker.endpoint().try_send(id, {}, computer.now(), kUrgent));
  }
  site.timeline.run_for(kSecond);
  EXPECT_LT(arena, at_first / 2);
}

TEST(ShortSpan, IsNeverShortAndAtMostATwoThousandthLong) {
  for (Time span = 0; span < 40 * 86400 * kSecond; span += (span / 300'000 + 1) * kMicrosecond) {
    ASSERT_GE(ShortSpan(span).plus(0).count(), span);
    ASSERT_LE(ShortSpan(span).plus(0).count(), span + span / 2000);
  }
  EXPECT_EQ(ShortSpan(60 * 86400 * kSecond).plus(1), kUnknownAge);
}

}  // namespace
}  // namespace hearsay::sim::urgent_test
