// Sending, receiving, outcomes and closing.
#include <future>

#include "running_fleet.hpp"

namespace hearsay::test {
namespace {

using Ranges = std::vector<std::tuple<std::uint64_t, std::uint64_t, Fate>>;

Ranges outcomes_of(Worker& worker) {
  Ranges ranges;
  for (const Outcome& outcome : worker.outcomes()) {
    ranges.emplace_back(outcome.first.number, outcome.last.number, outcome.fate);
  }
  return ranges;
}

// Each runs with the two workers on one machine, and on two.
class Messages : public testing::TestWithParam<std::size_t> {
 protected:
  RunningFleet fleet{{.machines = GetParam(), .workers = 3, .settings = kPatient}};
  std::unique_ptr<Worker> a = fleet.open(0);
  std::unique_ptr<Worker> b = fleet.open(1);
};
INSTANTIATE_TEST_SUITE_P(Machines, Messages, testing::Values(1, 2),
                         testing::PrintToStringParamName());

TEST_P(Messages, ArriveWithTheirIdStampAndPayload) {
  const Stamp before = must(a->tick());
  const MessageId id = send(*a, 1, "hello");
  EXPECT_EQ(id, (MessageId{0, 1, a->incarnation(), 1}));
  const Message message = must(b->receive(patiently()));
  EXPECT_EQ(message.id, id);
  EXPECT_EQ(message.sender, 0);
  EXPECT_GT(message.stamp, before);
  EXPECT_EQ(message.send_count, 1U);
  EXPECT_EQ(as_text(message.payload), "hello");
  EXPECT_GE(b->knows(0), message.stamp);

  EXPECT_EQ(code_of(a->flush(Clock::now() + 20ms)), Errc::timed_out);
  must(b->confirm(id));
  EXPECT_EQ(code_of(b->try_receive()), Errc::empty);
  must(a->flush(patiently()));
  EXPECT_EQ(outcomes_of(*a), (Ranges{{1, 1, Fate::delivered}}));
  EXPECT_EQ(outcomes_of(*a), Ranges{});
  EXPECT_EQ(a->stats().sent, 1U);
  EXPECT_EQ(b->stats().received, 1U);
}

TEST_P(Messages, CanBeWaitedForWithoutTakingOrConfirmingOne) {
  EXPECT_EQ(code_of(b->stepwise().wait_for_message(Clock::now() + 10ms)), Errc::timed_out);
  const MessageId first = send(*a, 1, "first");
  EXPECT_EQ(as_text(take(*b).payload), "first");
  auto waited =
      std::async(std::launch::async, [&] { return b->stepwise().wait_for_message(patiently()); });
  send(*a, 1, "second");
  must(waited.get());
  EXPECT_EQ(code_of(a->stepwise().flush_first(1, Clock::now() + 50ms)), Errc::timed_out);
  must(b->confirm(first));
  EXPECT_EQ(as_text(must(b->try_receive()).payload), "second");
  b->stop_receiving();
  must(b->stepwise().wait_for_message(patiently()));
}

TEST_P(Messages, MayBeEmptyOrTheLargestOrToOneself) {
  pass(*a, *b, "");
  for (unsigned round = 1; round <= 12; ++round) pass(*a, *b, noise(a->max_message_bytes(), round));
  pass(*a, *a);
}

TEST_P(Messages, ThatAreRefusedUseNoId) {
  EXPECT_EQ(code_of(a->try_send(1, as_bytes(noise(a->max_message_bytes() + 1)))), Errc::too_large);
  EXPECT_EQ(code_of(a->send(99, {}, kNever)), Errc::unknown_worker);
  EXPECT_EQ(send(*a, 1, "").number, 1U);
}

TEST_P(Messages, FromSeveralThreadsKeepEachThreadsOrder) {
  constexpr int kEach = 20'000;
  const std::string padding(300, ' ');
  std::vector<std::jthread> senders;
  for (const char tag : {'0', '1', '2'}) {
    senders.emplace_back([&, tag] {
      for (int count = 0; count < kEach; ++count)
        send(*a, 1, tag + std::to_string(count) + padding);
    });
  }
  std::array<int, 3> next{};
  for (int count = 0; count < 3 * kEach; ++count) {
    const std::string text = receive(*b);
    ASSERT_EQ(text.substr(1), std::to_string(next.at(text[0] - '0')++) + padding);
    if (count % 100 == 0) {
      ASSERT_TRUE(a->knows(0).known());
    }
  }
  senders.clear();
  must(b->close(patiently()));
  must(a->close(patiently()));
  EXPECT_EQ(outcomes_of(*a), (Ranges{{1, 3 * kEach, Fate::delivered}}));
}

TEST_P(Messages, WaitForRoomAndHoldUpNoOtherChannel) {
  const std::uint64_t sent = fill_channel(*a, 2);
  const std::string payload(50'000, 'x');
  EXPECT_EQ(code_of(a->try_send(2, as_bytes(payload))), Errc::no_room);
  EXPECT_EQ(code_of(a->send(2, as_bytes(payload), Clock::now() + 20ms)), Errc::timed_out);
  EXPECT_EQ(a->stats().refused, 3U);
  send(*a, 1, "past the jam");
  EXPECT_EQ(receive(*b), "past the jam");

  auto waiting = std::async([&] { return send(*a, 2, payload); });
  const auto c = fleet.open(2);
  for (std::uint64_t count = 0; count <= sent; ++count) ASSERT_EQ(receive(*c), payload);
  EXPECT_EQ(waiting.get().number, sent + 1);
}

TEST_P(Messages, SpillToDiskAndComeBackInOrderAfterTheAgentRestarts) {
  constexpr unsigned kCount = 4000;
  const MachineId home = 1 % GetParam();
  const std::string body = noise(10'000);
  for (unsigned count = 0; count < kCount; ++count) send(*a, 1, std::to_string(count) + body);
  EXPECT_TRUE(eventually([&] { return b->stats().unread == kCount; }));
  EXPECT_TRUE(fleet.counts(home, "spill_bytes_written", 1));
  fleet.stop(home);
  fleet.start(home);
  for (unsigned count = 0; count < kCount; ++count) {
    ASSERT_TRUE(receive(*b) == std::to_string(count) + body) << count;
  }
}

TEST_P(Messages, ReceivedButUnconfirmedAreUnknownWhenTheReceiverDies) {
  auto c = must(fleet.try_open(2, 30s, Confirm::manual));
  std::vector<MessageId> ids;
  for (const char* text : {"confirmed", "received", "unread"}) ids.push_back(send(*b, 2, text));
  EXPECT_TRUE(eventually([&] { return c->stats().unread == 3; }));
  take(*c);
  take(*c);
  EXPECT_EQ(code_of(c->confirm(ids[2])), Errc::invalid_argument);
  must(c->confirm(ids[0]));
  must(c->set_queue_grace(100ms));
  c.reset();
  EXPECT_EQ(code_of(b->flush(patiently())), Errc::undelivered);
  EXPECT_EQ(outcomes_of(*b),
            (Ranges{{1, 1, Fate::delivered}, {2, 2, Fate::unknown}, {3, 3, Fate::not_delivered}}));
  must(b->flush(patiently()));
}

TEST_P(Messages, OfADeadSenderArriveAheadOfItsSuccessors) {
  EXPECT_TRUE(a->earlier_outcomes_lost());
  a->dismiss_lost_outcomes();
  const Incarnation first = a->incarnation();
  b.reset();
  EXPECT_TRUE(eventually([&] { return a->presence(1).cause == Cause::crashed; }));
  send(*a, 1, "old");
  a.reset();
  a = fleet.open(0);
  EXPECT_GT(a->incarnation(), first);
  EXPECT_FALSE(a->earlier_outcomes_lost());
  EXPECT_EQ(send(*a, 1, "new").number, 1U);
  b = fleet.open(1);
  EXPECT_EQ(receive(*b), "old");
  EXPECT_EQ(receive(*b), "new");
}

TEST_P(Messages, CanBeDrainedAfterStopReceiving) {
  send(*a, 1, "in time");
  EXPECT_TRUE(eventually([&] { return b->stats().unread == 1; }));
  b->stop_receiving();
  EXPECT_EQ(receive(*b), "in time");
  EXPECT_EQ(code_of(b->receive(patiently())), Errc::empty);
  send(*a, 1, "for the next");
  must(b->close(patiently()));
  EXPECT_EQ(receive(*fleet.open(1)), "for the next");
}

TEST_P(Messages, WaitWhileAnAgentIsDown) {
  pass(*a, *b);
  fleet.stop(0);
  send(*a, 1, "there");
  send(*b, 0, "back");
  EXPECT_EQ(code_of(a->receive(Clock::now() + 200ms)), Errc::timed_out);
  fleet.start(0);
  EXPECT_EQ(receive(*b), "there");
  EXPECT_EQ(receive(*a), "back");
}

TEST_P(Messages, AreReportedByACloseThatWakesAllWaiters) {
  const std::uint64_t sent = fill_channel(*a, 2);
  std::vector<std::future<Errc>> waiters;
  waiters.push_back(std::async([&] { return code_of(a->receive(kNever)); }));
  waiters.push_back(std::async([&] { return code_of(a->flush(kNever)); }));
  waiters.push_back(
      std::async([&] { return code_of(a->send(2, as_bytes(noise(50'000)), kNever)); }));
  EXPECT_EQ(waiters[0].wait_for(50ms), std::future_status::timeout);
  EXPECT_EQ(code_of(a->close(Clock::now() + 50ms)), Errc::timed_out);
  for (auto& waiter : waiters) EXPECT_EQ(waiter.get(), Errc::closed);
  EXPECT_EQ(outcomes_of(*a), (Ranges{{1, sent, Fate::unknown}}));
  EXPECT_EQ(code_of(a->tick()), Errc::closed);
  EXPECT_EQ(code_of(a->close(kNever)), Errc::closed);
  EXPECT_EQ(a->stats().sent, sent);
  // The name is free, though the old handle still exists.
  pass(*fleet.open(0), *b);
}

TEST(Timeouts, FailMessagesToAWorkerThatNeverComes) {
  const RunningFleet fleet({.machines = 2, .workers = 2, .settings = {.delivery_timeout = 100ms}});
  const auto a = fleet.open(0);
  send(*a, 1, "anyone?");
  EXPECT_EQ(code_of(a->flush(patiently())), Errc::undelivered);
  EXPECT_EQ(outcomes_of(*a), (Ranges{{1, 1, Fate::not_delivered}}));
}

}  // namespace
}  // namespace hearsay::test
