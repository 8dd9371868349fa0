// Requests and drains end, and say truly how.
#include "sim/channel_fixture.hpp"

namespace hearsay::sim::ending_waits_test {
namespace {

constexpr WorkerId kServer = 0;
constexpr WorkerId kAsker = 1;

class EndingWaits : public Channels {
 protected:
  void SetUp() override {
    Fleet file = make_fleet(3, 3);
    file.settings = {};
    start(file);
  }
  Endpoint& server() { return rig->endpoint(kServer); }
  // It has no deadline, and the server has it in hand.
  MessageId ask() {
    const MessageId request =
        rig->send(kAsker, kServer, {}, Endpoint::postage_of_request(kEndOfTime, 0)).value();
    rig->run_for(100 * kMillisecond);
    EXPECT_EQ(server().try_receive(computer(kServer).now()).value().id, request);
    return request;
  }
  MessageId settled(const MessageId& id, bool is_done = true) {
    EXPECT_TRUE(is_done ? server().confirm(id) : server().reject(id));
    rig->workers[kServer]->ring_if_needed();
    rig->run_for(200 * kMillisecond);
    return id;
  }
  void answer(const MessageId& request) {
    EXPECT_TRUE(rig->send(kServer, kAsker, {}, server().postage_of_reply(request).value()));
  }
  std::string_view result_of(const MessageId& request, Time limit = kSecond) {
    Result<Reply> reply;
    const auto has_ended = [&] {
      reply = rig->endpoint(kAsker).try_take_reply(request, computer(kAsker).now());
      return reply || reply.error().code != Errc::empty;
    };
    rig->run_until(has_ended, limit, 20 * kMillisecond);
    return reply ? "reply" : name(reply.error().code);
  }
  void restart_server() {
    rig->workers[kServer].reset();
    rig->workers[kServer] = open(kServer, kServer);
  }
};

TEST_F(EndingWaits, RejectedRequestsFailBehindAnUnreadUrgentOutcome) {
  ASSERT_TRUE(rig->send(kAsker, kServer, {}, {.track = Track::urgent}));
  ASSERT_EQ(read(kServer, 1, kSecond), 1U);
  ASSERT_TRUE(
      rig->send(kAsker, kServer, {}, Endpoint::postage_of_request(computer(kAsker).now(), 0)));
  rig->run_for(kSecond);
  for (int round = 0; round < 20; ++round) {
    ASSERT_EQ(result_of(settled(ask(), false)), "unanswered") << round;
    const MessageId request = settled(ask());
    answer(request);
    ASSERT_EQ(result_of(request), "reply");
  }
}

// A real agent runs beside the asker's call, and can say so just after that has taken them all in.
TEST_F(EndingWaits, NoRequestIsRefusedOnWordThatFailedOnesArePilingUp) {
  settled(ask(), false);
  const Mailbox urgent = rig->workers[kAsker]->mailbox().on(Track::urgent);
  rig->endpoint(kAsker).ledger().report_listed();
  SendState state = urgent.contact(kServer).send.load();
  state.is_far_behind = 1;
  urgent.contact(kServer).send.store(state);
  urgent.port->settled.mark(kServer);
  urgent.port->failures_settled.fetch_add(1);
  EXPECT_TRUE(rig->send(kAsker, kServer, {}, Endpoint::postage_of_request(kEndOfTime, 0)));
}

TEST_F(EndingWaits, AJobInHandAtOneServerStopsNoRequestToAnother) {
  const auto ask_worker = [&](WorkerId worker) {
    return rig->send(kAsker, worker, {}, Endpoint::postage_of_request(kEndOfTime, 0));
  };
  rig->workers[kServer].reset();
  rig->workers[kServer] = open(kServer, kServer, Confirm::individual);
  ASSERT_TRUE(rig->send(kAsker, 2, {}, {.track = Track::urgent}));
  while (rig->send(kAsker, kServer, {}, {.track = Track::urgent}) && ask_worker(kServer))
    ASSERT_EQ(read(kServer, 2, kSecond), 2U);
  EXPECT_TRUE(ask_worker(2));
}

TEST_F(EndingWaits, NoDeliveredRangeSpansARequestThatFailed) {
  const auto tell = [&] { ASSERT_TRUE(rig->send(kAsker, kServer, {}, {.track = Track::urgent})); };
  for (int batch = 0; batch < 480; ++batch) {
    for (int turn = 0; turn < 50; ++turn) {
      tell();
      ASSERT_TRUE(rig->send(kAsker, kServer, {}, Endpoint::postage_of_request(kEndOfTime, 0)));
    }
    ASSERT_EQ(read(kServer, 100, kSecond), 100U);
    rig->run_for(20 * kMillisecond);
  }
  const MessageId rejected = settled(ask(), false);
  tell();
  ASSERT_EQ(read(kServer, 1, kSecond), 1U);
  rig->run_for(kSecond);
  for (const Outcome& range : rig->endpoint(kAsker).ledger().outcomes())
    ASSERT_TRUE(rejected < range.first || rejected > range.last);
}

TEST_F(EndingWaits, AConfirmedRequestWaitsForAsLongAsItsServerWorks) {
  const MessageId request = settled(ask());
  EXPECT_EQ(result_of(request, 30 * kSecond), "empty");
  restart_agent(kServer);
  restart_agent(kAsker);
  EXPECT_EQ(result_of(request, 30 * kSecond), "empty");
  answer(request);
  rig->workers[kServer].reset();
  EXPECT_EQ(result_of(request), "reply");
}

TEST_F(EndingWaits, AConfirmedRequestFailsOnceItsServerHasEnded) {
  const MessageId request = settled(ask());
  rig->run_for(kSecond);
  restart_server();
  const MessageId later = settled(ask());
  EXPECT_EQ(result_of(request, 10 * kSecond), "unanswered");
  EXPECT_EQ(result_of(later, 10 * kSecond), "empty");
  rig->workers[kServer].reset();
  computer(kServer).power_off();
  EXPECT_EQ(result_of(later, 10 * kSecond), "unanswered");
}

TEST_F(EndingWaits, ARequestThatASuccessorConfirmedWaitsForThatOnesReply) {
  const MessageId request =
      rig->send(kAsker, kServer, {}, Endpoint::postage_of_request(kEndOfTime, 0)).value();
  rig->run_for(kSecond);
  restart_server();
  ASSERT_EQ(read(kServer, 1, kSecond), 1U);
  EXPECT_EQ(result_of(request, 20 * kSecond), "empty");
  answer(request);
  EXPECT_EQ(result_of(request), "reply");
}

// One status tells of both confirmations, and the asker looks only afterwards.
TEST_F(EndingWaits, ARequestFailsThoughItsReadersSuccessorWasQuick) {
  rig->idle_worker = kAsker;
  const auto post = [&] {
    return rig->send(kAsker, kServer, {}, Endpoint::postage_of_request(kEndOfTime, 0)).value();
  };
  const MessageId first = post();
  const MessageId second = post();
  rig->run_for(100 * kMillisecond);
  computer(kAsker).kill_agent();
  settled(server().try_receive(computer(kServer).now()).value().id);
  restart_server();
  settled(server().try_receive(computer(kServer).now()).value().id);
  ASSERT_TRUE(computer(kAsker).start_agent());
  rig->run_for(3 * kSecond);
  EXPECT_EQ(result_of(first, 10 * kSecond), "unanswered");
  EXPECT_EQ(result_of(second, 10 * kSecond), "empty");

  const MessageId third = settled(ask());
  restart_server();
  rig->run_for(2 * kSecond);
  EXPECT_EQ(result_of(third, 10 * kSecond), "unanswered");
}

TEST_F(EndingWaits, ARequestToADeadServerFailsAmidAnothersLargeReplies) {
  const MessageId request = settled(ask());
  rig->workers[kServer].reset();
  const std::vector<std::byte> large(60'000);
  std::string_view result = "empty";
  for (int round = 0; round < 160 && result == "empty"; ++round) {
    const MessageId other =
        rig->send(kAsker, 2, {}, Endpoint::postage_of_request(kEndOfTime, 0)).value();
    ASSERT_EQ(read(2, 1, kSecond), 1U);
    ASSERT_TRUE(rig->send(2, kAsker, large, rig->endpoint(2).postage_of_reply(other).value()));
    result = result_of(request, 50 * kMillisecond);
  }
  EXPECT_EQ(result, "unanswered");
}

TEST_F(EndingWaits, ARequestToADeadReaderFailsAmidItsSuccessorsLargeReplies) {
  const MessageId request = settled(ask());
  restart_server();
  rig->idle_worker = kAsker;
  const std::vector<std::byte> large(40'000);
  const Postage reply = server().postage_of_reply(settled(ask())).value();
  std::string_view result = "empty";
  for (int round = 0; round < 80 && result == "empty"; ++round) {
    while (rig->send(kServer, kAsker, large, reply)) rig->run_for(5 * kMillisecond);
    rig->run_for(100 * kMillisecond);
    result = result_of(request, kMillisecond);
  }
  EXPECT_EQ(result, "unanswered");
}

TEST_F(EndingWaits, RestartsOfTheSendersAgentPutOffNoTimeout) {
  const auto expect_timeout = [&](WorkerId receiver, Fate fate) {
    const std::size_t count = fates(kAsker).size() + 1;
    for (int restarts = 0; restarts < 2; ++restarts) {
      ASSERT_LT(fates(kAsker, count, 2 * kSecond).size(), count) << receiver;
      computer(kAsker).kill_agent();
      ASSERT_TRUE(computer(kAsker).start_agent());
    }
    ASSERT_EQ(fates(kAsker, count, 3 * kSecond).size(), count) << receiver;
    EXPECT_EQ(fates(kAsker).back(), fate);
  };
  ASSERT_TRUE(rig->endpoint(2).set_queue_grace({}));
  rig->workers[2].reset();
  server().stop_receiving();
  rig->run_for(kSecond);
  // The first has no contact yet, and the second has.
  for (const WorkerId receiver : {WorkerId{2}, WorkerId{2}, kServer}) {
    send(kAsker, receiver);
    expect_timeout(receiver, Fate::not_delivered);
  }
  restart_server();
  send(kAsker, kServer);
  rig->run_for(kSecond);
  isolate(kServer);
  expect_timeout(kServer, Fate::unknown);
}

TEST_F(EndingWaits, TimeWithoutTheSendersAgentIsNoPartOfATimeout) {
  isolate(kServer);
  rig->run_for(2 * kSecond);
  send(kAsker, kServer);
  rig->run_for(kSecond);
  computer(kAsker).kill_agent();
  rig->run_for(20 * kSecond);
  ASSERT_TRUE(computer(kAsker).start_agent());
  rig->run_for(2 * kSecond);
  for (const std::size_t other : {1, 2}) rig->mend(computer(kServer), computer(other));
  EXPECT_EQ(read(kServer, 1, 3 * kSecond), 1U);
}

using SlowAsker = Channels;

TEST_F(SlowAsker, GetsEveryReplyOfServersThatHaveEnded) {
  constexpr WorkerId kServers = 40;
  Fleet file = make_fleet(3, kServers + 1);
  file.settings = {};
  start(file);
  std::vector<MessageId> open;
  for (WorkerId server = 1; server <= kServers; ++server)
    open.push_back(rig->send(0, server, {}, Endpoint::postage_of_request(kEndOfTime, 0)).value());
  rig->idle_worker = 0;
  const std::vector<std::byte> answer(60'000);
  for (const MessageId& request : open) {
    ASSERT_EQ(read(request.receiver, 1, kSecond), 1U);
    ASSERT_TRUE(rig->send(request.receiver, 0, answer,
                          rig->endpoint(request.receiver).postage_of_reply(request).value()));
    rig->workers[request.receiver].reset();
  }
  for (WorkerId look = 0; look < 2 * kServers && !open.empty(); ++look) {
    rig->run_for(kSecond);
    std::erase_if(open, [&](const MessageId& request) {
      return rig->endpoint(0).try_take_reply(request, computer(0).now()).has_value();
    });
  }
  EXPECT_EQ(open.size(), 0U);
}

// The asker sleeps through the cut, so only the server can tell.
TEST_F(EndingWaits, ARequestWhoseReplyWasGivenUpFailsAndNoOther) {
  const MessageId slow = settled(ask());
  const MessageId request = settled(ask());
  rig->idle_worker = kAsker;
  isolate(kAsker);
  rig->run_for(3 * kSecond);
  answer(request);
  rig->run_for(20 * kSecond);
  for (const std::size_t other : {0, 2}) rig->mend(computer(kAsker), computer(other));
  rig->run_for(3 * kSecond);
  EXPECT_EQ(result_of(request, 10 * kSecond), "unanswered");
  answer(slow);
  EXPECT_EQ(result_of(slow), "reply");
}

TEST_F(EndingWaits, RepliesToADeadMachineGiveTheirRoomBack) {
  const MessageId request = settled(ask());
  rig->workers[kAsker].reset();
  computer(kAsker).power_off();
  answer(request);
  rig->run_for(30 * kSecond);
  EXPECT_EQ(rig->workers[kServer]->mailbox().on(Track::reply).port->submitted, 1U);
}

TEST_F(EndingWaits, ADrainWithMoreGapsThanItsLogHoldsEndsWithoutItsAgent) {
  for (int number = 0; number < 3000; ++number)
    send(kAsker, kServer, 1, number % 2 == 0 ? kEndOfTime : kSecond);
  rig->run_for(2 * kSecond);
  computer(kServer).kill_agent();
  server().stop_receiving();
  const auto is_over = [&] { return !rig->receive(kServer) && server().drained(); };
  ASSERT_TRUE(rig->run_until(is_over, 10 * kSecond));
  EXPECT_EQ(name(rig->receive(kServer).error().code), "no_agent");
}

TEST_F(EndingWaits, AFullStopAfterAnOrdinaryOneKeepsUrgentMessagesAtTheirSenders) {
  for (const From from : {From::ordinary, From::any}) {
    server().stop_receiving(Drain::last_on_machine, from);
    rig->workers[kServer]->ring_if_needed();
    ASSERT_TRUE(rig->run_until([&] { return server().drained(from); }, kSecond));
  }
  ASSERT_TRUE(rig->send(kAsker, kServer, {}, {.track = Track::urgent}));
  rig->run_for(kSecond);
  restart_server();
  EXPECT_EQ(read(kServer, 1, 2 * kSecond), 1U);
}

TEST_F(EndingWaits, AnOrdinaryStopAfterAnUrgentOneKeepsUrgentMessagesAtTheirSenders) {
  for (const From from : {From::urgent, From::ordinary})
    server().stop_receiving(Drain::last_on_machine, from);
  ASSERT_TRUE(rig->run_until([&] { return server().drained(); }, kSecond));
  ASSERT_TRUE(rig->send(kAsker, kServer, {}, {.track = Track::urgent}));
  rig->run_for(kSecond);
  restart_server();
  EXPECT_EQ(read(kServer, 1, 2 * kSecond), 1U);
}

TEST_F(EndingWaits, AnUrgentMessageBetweenTwoStopsGoesToTheSuccessor) {
  for (const bool stops_both : {true, false}) {
    server().stop_receiving(Drain::last_on_machine, From::urgent);
    ASSERT_TRUE(rig->run_until([&] { return server().drained(From::urgent); }, kSecond));
    ASSERT_TRUE(rig->send(kAsker, kServer, {}, {.track = Track::urgent}));
    send(kAsker, kServer);
    ASSERT_EQ(read(kServer, 2, kSecond), 1U);
    if (stops_both) server().stop_receiving(Drain::last_on_machine, From::ordinary);
    EXPECT_EQ(read(kServer, 1, kSecond), 0U);
    restart_server();
    EXPECT_EQ(read(kServer, 1, 2 * kSecond), 1U);
  }
}

TEST_F(EndingWaits, AStopOfTheUrgentTrackAloneTimesLaterMessagesOut) {
  const MessageId in_hand = ask();
  server().stop_receiving(Drain::last_on_machine, From::urgent);
  const MessageId request =
      rig->send(kAsker, kServer, {}, Endpoint::postage_of_request(kEndOfTime, 0)).value();
  rig->run_for(kSecond);
  ASSERT_TRUE(rig->send(kAsker, kServer, {}, {.track = Track::urgent}));
  EXPECT_EQ(result_of(request, 10 * kSecond), "empty");
  answer(settled(in_hand));
  EXPECT_EQ(result_of(in_hand), "reply");
  EXPECT_EQ(result_of(request), "unanswered");
  EXPECT_EQ(fates(kAsker, 1, kSecond), std::vector{Fate::not_delivered});

  // Each has its whole timeout, and a restart of the sender's agent does not put that off.
  ASSERT_TRUE(rig->send(kAsker, kServer, {}, {.track = Track::urgent}));
  ASSERT_EQ(fates(kAsker, 2, 3 * kSecond).size(), 1U);
  restart_agent(kAsker);
  ASSERT_EQ(fates(kAsker, 2, 1800 * kMillisecond).size(), 1U);
  ASSERT_EQ(fates(kAsker, 2, kSecond).size(), 2U);

  ASSERT_TRUE(rig->send(kAsker, kServer, {}, {.track = Track::urgent}));
  rig->run_for(4 * kSecond);
  restart_server();
  EXPECT_EQ(read(kServer, 2, 2 * kSecond), 1U);
  rig->workers[kServer]->finish_work();
  EXPECT_EQ(fates(kAsker, 3, kSecond).back(), Fate::delivered);
}

// A batch reader answers a request while its batch is uncommitted.
TEST_F(EndingWaits, AManualConfirmOfARequestCoversNoOrdinaryMessage) {
  rig->workers[kServer].reset();
  rig->workers[kServer] = open(kServer, kServer, Confirm::manual);
  send(kAsker, kServer);
  ASSERT_EQ(read(kServer, 1, kSecond), 1U);
  answer(settled(ask()));
  rig->workers[kServer].reset();
  EXPECT_EQ(fates(kAsker, 1, 2 * kSecond), std::vector{Fate::unknown});
}

TEST_F(EndingWaits, AFailedStartDoesNotShortenTheGraceOfAnEmptyQueue) {
  ASSERT_TRUE(server().set_queue_grace(Duration(60 * kSecond)));
  restart_server();
  rig->workers[kServer].reset();
  send(kAsker, kServer);
  rig->run_for(30 * kSecond);
  restart_server();
  EXPECT_EQ(read(kServer, 1, kSecond), 1U);
}

}  // namespace
}  // namespace hearsay::sim::ending_waits_test
