// Urgent messages, requests and replies.
#include <poll.h>

#include <future>

#include "running_fleet.hpp"

namespace hearsay::test {
namespace {

class Requesting : public testing::TestWithParam<std::size_t> {
 protected:
  MessageId ask() { return must(a->try_request(1, as_bytes("?"), patiently())); }
  // Room comes back only with word from the receiver's agent, which may lag behind the receiver.
  MessageId ask_once_there_is_room(WorkerId peer, Deadline deadline) {
    Result<MessageId> sent;
    std::ignore = eventually([&] {
      sent = a->try_request(peer, as_bytes("?"), deadline);
      return code_of(sent) != Errc::no_room;
    });
    return must(sent);
  }
  void echo() {
    const Message request = must(b->receive(patiently(), From::urgent));
    must(b->reply(request.id, request.payload, patiently()));
    must(b->confirm(request.id));
  }
  static bool is_readable(int fd, int milliseconds) {
    pollfd wanted{fd, POLLIN, 0};
    return poll(&wanted, 1, milliseconds) == 1;
  }

  RunningFleet fleet{{.machines = GetParam(), .workers = 3, .settings = kPatient}};
  std::unique_ptr<Worker> a = fleet.open(0);
  std::unique_ptr<Worker> b = fleet.open(1);
};
INSTANTIATE_TEST_SUITE_P(Machines, Requesting, testing::Values(1, 2),
                         testing::PrintToStringParamName());

TEST_P(Requesting, AnUrgentMessagePassesOthersAndHasItsOwnOutcome) {
  const MessageId ordinary = send(*a, 1, "slow");
  const MessageId urgent = must(a->try_send(1, as_bytes("fast"), {.tag = 7, .urgent = true}));
  EXPECT_EQ(urgent, (MessageId{0, 1, a->incarnation(), 1, Track::urgent}));
  ASSERT_TRUE(eventually([&] { return b->stats().unread == 2; }));
  std::this_thread::sleep_for(100ms);
  const Message first = must(b->try_receive());
  EXPECT_EQ(std::tuple(first.id, first.tag, first.is_request), std::tuple(urgent, 7, false));
  EXPECT_GE(first.waited, 80ms);
  EXPECT_EQ(code_of(b->try_receive()), Errc::unsettled);
  EXPECT_EQ(must(b->try_receive(From::ordinary)).id, ordinary);
  EXPECT_EQ(as_text(first.payload), "fast");
  must(b->confirm(ordinary));
  must(b->reject(urgent));
  EXPECT_EQ(code_of(a->flush(patiently())), Errc::undelivered);
  EXPECT_EQ(a->outcomes(), (std::vector<Outcome>{{ordinary, ordinary, Fate::delivered},
                                                 {urgent, urgent, Fate::unknown}}));
}

TEST_P(Requesting, ThreadsGetTheirOwnRepliesWhileAnOrdinaryMessageIsInHand) {
  send(*a, 1, "slow");
  must(b->receive(patiently()));
  std::vector<std::future<void>> askers;
  for (const char letter : std::string_view("abcd")) {
    askers.push_back(std::async(std::launch::async, [&, letter] {
      for (std::size_t round = 0; round < 100; ++round) {
        const std::string text(round % 10 == 9 ? a->max_urgent_bytes() : round, letter);
        EXPECT_EQ(as_text(must(a->request(1, as_bytes(text), patiently(), round)).payload), text);
      }
    }));
  }
  for (int round = 0; round < 400; ++round) echo();
  for (auto& asker : askers) asker.get();
  EXPECT_TRUE(a->outcomes().empty());
}

TEST_P(Requesting, TheLargestPayloadsHaveRoomForATag) {
  const std::vector<std::byte> payload(a->max_message_bytes());
  must(a->send(1, payload, patiently(), {.tag = 1}));
  EXPECT_EQ(must(b->receive(patiently())).payload.size(), payload.size());
  EXPECT_EQ(code_of(a->request(1, Bytes(payload).first(a->max_urgent_bytes() + 1), kNever)),
            Errc::too_large);
}

TEST_P(Requesting, AFailureComesBeforeTheDeadlineAndFailsNoFlush) {
  const MessageId rejected = ask();
  const MessageId unread = ask();
  must(b->reject(must(b->receive(patiently())).id));
  EXPECT_EQ(code_of(a->wait_for_reply(rejected)), Errc::unanswered);
  EXPECT_EQ(code_of(a->try_take_reply(unread)), Errc::empty);
  ASSERT_TRUE(eventually([&] { return b->stats().unread == 1; }));
  must(b->set_queue_grace(0s));
  must(b->close(patiently()));
  EXPECT_EQ(code_of(a->wait_for_reply(unread)), Errc::undelivered);
  EXPECT_TRUE(a->flush(patiently()));
  EXPECT_TRUE(a->outcomes().empty());
}

TEST_P(Requesting, ARequestThatIsOnlyConfirmedTimesOutAndNeverEarly) {
  const Deadline deadline = Clock::now() + 1s;
  const MessageId request = must(a->try_request(1, {}, deadline));
  consume(*b, patiently());
  EXPECT_EQ(code_of(a->wait_for_reply(request)), Errc::timed_out);
  EXPECT_GE(Clock::now(), deadline);
  EXPECT_TRUE(b->try_reply(request, {}));
  EXPECT_EQ(code_of(b->try_reply(send(*a, 1, "ordinary"), {})), Errc::invalid_argument);
}

TEST_P(Requesting, AReplyOutlivesItsSenderAndMakesTheDescriptorReadable) {
  const int fd = a->fd(kReplies);
  const MessageId request = ask();
  EXPECT_FALSE(is_readable(fd, 20));
  echo();
  must(b->close(patiently()));
  EXPECT_TRUE(is_readable(fd, 20'000));
  const Reply reply = must(a->wait_for_reply(request));
  EXPECT_GE(a->knows(1), reply.stamp);
}

TEST_P(Requesting, NoneIsRefusedForOutcomesThatAreAllDelivered) {
  MessageId last;
  for (int round = 0; round < 400; ++round) {
    std::vector<MessageId> requests;
    for (int turn = 0; turn < 100; ++turn) {
      last = must(a->send(1, {}, patiently(), {.urgent = true}));
      requests.push_back(ask_once_there_is_room(1, patiently()));
      if (turn % 50 != 49) continue;
      for (int taken = 0; taken < 100; ++taken) consume(*b, patiently());
    }
    for (const MessageId& request : requests) a->cancel_request(request);
  }
  must(a->flush(patiently()));
  const MessageId rejected = must(a->send(1, {}, patiently(), {.urgent = true}));
  must(b->reject(must(b->receive(patiently())).id));
  const MessageId after = must(a->send(1, {}, patiently(), {.urgent = true}));
  consume(*b, patiently());
  EXPECT_EQ(code_of(a->flush(patiently())), Errc::undelivered);

  const std::vector<Outcome> outcomes = a->outcomes();
  ASSERT_GT(outcomes.size(), 2);
  std::uint64_t next = 1;
  for (const Outcome& outcome : std::span(outcomes).first(outcomes.size() - 2)) {
    ASSERT_EQ(std::pair(outcome.first.number, outcome.fate), std::pair(next, Fate::delivered));
    next = outcome.last.number + 2;
  }
  EXPECT_EQ(next, last.number + 2);
  EXPECT_EQ(outcomes.end()[-2], (Outcome{rejected, rejected, Fate::unknown}));
  EXPECT_EQ(outcomes.back(), (Outcome{after, after, Fate::delivered}));
}

TEST_P(Requesting, NoneIsRefusedForRequestsThatFailed) {
  // Its asker does not look while these fail, so their outcomes pile up in the agent.
  constexpr std::size_t kCount = 4000;
  std::vector<MessageId> taken;
  const auto server = must(Worker::open({fleet.file(), "w2", Confirm::manual}));
  while (taken.size() < kCount) {
    for (int turn = 0; turn < 100; ++turn) ask_once_there_is_room(2, kNever);
    for (int turn = 0; turn < 100; ++turn) taken.push_back(must(server->receive(patiently())).id);
  }
  for (const MessageId& id : taken)
    must(id.number % 2 == 0 ? server->reject(id) : server->confirm(id));
  std::this_thread::sleep_for(500ms);
  ASSERT_TRUE(eventually([&] {
    EXPECT_TRUE(a->try_request(2, {}, patiently()));
    return code_of(a->try_take_reply(taken.back())) == Errc::unanswered;
  }));
}

TEST_P(Requesting, RepliesGiveUpTheirRoomOnceNobodyWaitsForThem) {
  const std::vector<std::byte> large(b->max_urgent_bytes());
  const Deadline deadline = Clock::now() + 2s;
  std::vector<MessageId> requests(16);
  for (MessageId& id : requests) id = must(a->try_request(1, {}, deadline));
  for (std::size_t count = 0; count < requests.size(); ++count) consume(*b, patiently());
  // The asker's queue and the send buffer hold only a few, so the rest must wait for those to go.
  for (const MessageId& id : requests) must(b->reply(id, large, patiently()));
  EXPECT_GE(Clock::now(), deadline);
  // One that came in time is kept, however late its asker looks.
  EXPECT_EQ(must(a->try_take_reply(requests[0])).payload, large);
}

TEST_P(Requesting, ClosingEndsAWaitForAReply) {
  auto waiting = std::async(std::launch::async, [&] { return a->request(1, {}, kNever); });
  must(b->receive(patiently()));
  must(a->close(patiently()));
  EXPECT_EQ(code_of(waiting.get()), Errc::closed);
}

}  // namespace
}  // namespace hearsay::test
