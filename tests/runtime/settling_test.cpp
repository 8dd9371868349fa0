// Only `confirm` gives `delivered`, and a message that is left unsettled is an error.
#include <future>

#include "running_fleet.hpp"

namespace hearsay::test {
namespace {

// Each runs with the two workers on one machine, and on two.
class Settling : public testing::TestWithParam<std::size_t> {
 protected:
  // Opens the receiver, and sends it so many messages.
  void begin(Confirm mode, std::size_t count) {
    receiver.reset();
    receiver = must(fleet.try_open(1, 30s, mode));
    ASSERT_TRUE(
        eventually([&] { return sender->presence(1).incarnation == receiver->incarnation(); }));
    ids.clear();
    while (ids.size() < count) ids.push_back(send(*sender, 1, std::to_string(ids.size())));
  }
  void take_all() {
    for (const MessageId& id : ids) ASSERT_EQ(take(*receiver).id, id);
  }
  // The first letter of each one's fate.
  std::string fates() {
    std::string told;
    EXPECT_TRUE(eventually([&] {
      for (const auto& [first, last, fate] : sender->outcomes())
        told.append(last.number - first.number + 1, name(fate).front());
      return told.size() >= ids.size();
    }));
    return told;
  }

  RunningFleet fleet{{.machines = GetParam(), .workers = 3, .settings = kPatient}};
  std::unique_ptr<Worker> sender = fleet.open(0);
  std::unique_ptr<Worker> receiver;
  std::vector<MessageId> ids;
};
INSTANTIATE_TEST_SUITE_P(Machines, Settling, testing::Values(1, 2),
                         testing::PrintToStringParamName());

constexpr std::array kModes{Confirm::one_at_a_time, Confirm::manual, Confirm::individual};

TEST_P(Settling, ByDefaultASecondReceiveSaysWhatToAddAndLosesNothing) {
  begin(WorkerOptions().confirm, 2);
  const Message first = take(*receiver);
  for (const auto& refused : {receiver->try_receive(), receiver->receive(kNever)}) {
    ASSERT_EQ(code_of(refused), Errc::unsettled);
    EXPECT_FALSE(refused.error().retryable());
    EXPECT_THAT(message_of(refused), HasSubstr("add `confirm`"));
  }
  EXPECT_EQ(code_of(sender->flush(Clock::now() + 50ms)), Errc::timed_out);
  EXPECT_TRUE(sender->outcomes().empty());
  EXPECT_EQ(as_text(first.payload), "0");
  must(receiver->confirm(first.id));
  EXPECT_EQ(receive(*receiver), "1");
  EXPECT_EQ(fates(), "dd");
}

TEST_P(Settling, AProgramThatSettlesNothingIsToldOnceOnStandardError) {
  const auto printed_by = [&](const std::function<void()>& calls) {
    testing::internal::CaptureStderr();
    calls();
    return testing::internal::GetCapturedStderr();
  };
  const auto ask = [&] { EXPECT_EQ(code_of(receiver->receive(kNever)), Errc::unsettled); };
  const auto close = [&] { EXPECT_EQ(code_of(receiver->close(Clock::now())), Errc::unsettled); };
  const auto advice = HasSubstr("add `confirm`");
  begin(Confirm::one_at_a_time, 1);
  take_all();
  EXPECT_THAT(printed_by(close), advice);

  begin(Confirm::one_at_a_time, 1);
  take_all();
  EXPECT_THAT(printed_by(ask), advice);
  EXPECT_THAT(printed_by([&] { ask(), close(); }), Not(advice));

  begin(Confirm::one_at_a_time, 2);
  EXPECT_EQ(receive(*receiver), "0");
  take(*receiver);
  EXPECT_THAT(printed_by([&] { ask(), close(); }), Not(advice));
}

TEST_P(Settling, OfTwoThreadsThatWaitTheSecondIsRefused) {
  begin(Confirm::one_at_a_time, 0);
  const auto wait = [&] { return code_of(receiver->receive(patiently())); };
  auto one = std::async(std::launch::async, wait);
  auto other = std::async(std::launch::async, wait);
  EXPECT_EQ(one.wait_for(50ms), std::future_status::timeout);
  send(*sender, 1, "");
  EXPECT_THAT((std::array{one.get(), other.get()}),
              testing::UnorderedElementsAre(Errc{}, Errc::unsettled));
}

TEST_P(Settling, ARejectedMessageIsUnknownAndHoldsUpNoOther) {
  for (const Confirm mode : kModes) {
    begin(mode, 4);
    must(receiver->reject(take(*receiver).id));
    EXPECT_EQ(receive(*receiver), "1");
    take(*receiver);
    must(receiver->reject());
    EXPECT_EQ(receive(*receiver), "3");
    must(receiver->reject());
    EXPECT_EQ(fates(), "udud");
    must(receiver->close(patiently()));
  }
}

TEST_P(Settling, TheFirstSettlementCountsAlsoOutOfTurnAndOnAnotherThread) {
  begin(Confirm::individual, 6);
  take_all();
  std::thread([&] {
    must(receiver->confirm(ids[1]));
    must(receiver->reject(ids[2]));
    must(receiver->confirm(ids[4]));
  }).join();
  must(receiver->reject(ids[1]));
  must(receiver->confirm(ids[2]));
  must(receiver->reject());
  for (const MessageId& id : ids) must(receiver->confirm(id));
  EXPECT_EQ(fates(), "uduudu");
}

TEST_P(Settling, ASecondSettlementDoesNothingAmongThousandsThatExpired) {
  constexpr int kInHand = 5000;
  begin(Confirm::individual, 0);
  std::string expected;
  for (int pair = 0; pair < kInHand; ++pair) {
    ids.push_back(must(sender->send(1, {}, patiently(), {.expires = Clock::now()})));
    ids.push_back(send(*sender, 1, ""));
    expected += pair == 0 ? "nu" : "nd";
  }
  std::vector<MessageId> in_hand(kInHand);
  for (MessageId& id : in_hand) id = take(*receiver).id;
  must(receiver->reject(in_hand[0]));
  for (const MessageId& id : in_hand) must(receiver->confirm(id));
  ASSERT_FALSE(receiver->stepwise().has_unsettled());
  EXPECT_EQ(fates(), expected);
}

TEST_P(Settling, ABatchLeavesOutWhatWasRejectedAndARejectionCoversNothingElse) {
  begin(Confirm::manual, 6);
  take_all();
  must(receiver->reject(ids[1]));
  must(receiver->reject(ids[3]));
  must(receiver->reject(ids[5]));
  EXPECT_EQ(code_of(sender->flush(Clock::now() + 50ms)), Errc::timed_out);
  EXPECT_TRUE(sender->outcomes().empty());
  must(receiver->confirm(ids[3]));
  EXPECT_EQ(code_of(receiver->close(Clock::now())), Errc::unsettled);
  EXPECT_EQ(fates(), "duduuu");
}

TEST_P(Settling, ABurstOfRejectionsSparesEveryConfirmedMessage) {
  for (const bool at_once : {false, true}) {
    begin(Confirm::individual, 6000);
    take_all();
    std::string expected;
    for (std::size_t index = 0; index < ids.size(); index += 2) {
      if (!at_once) must(receiver->reject(ids[index]));
      must(receiver->confirm(ids[index + 1]));
      expected += "ud";
    }
    must(receiver->reject());
    EXPECT_EQ(fates(), expected) << at_once;
  }
}

TEST_P(Settling, WithoutAnAgentABurstOfRejectionsEndsAndNoneIsDelivered) {
  const MachineId home = 1 % GetParam();
  begin(Confirm::individual, 6000);
  take_all();
  fleet.stop(home);
  for (std::size_t index = 0; index < ids.size(); index += 2) {
    must(receiver->reject(ids[index]));
    must(receiver->confirm(ids[index + 1]));
  }
  fleet.start(home);
  const std::string told = fates();
  ASSERT_EQ(told.size(), ids.size());
  for (std::size_t index = 0; index < ids.size(); index += 2) ASSERT_EQ(told[index], 'u') << index;
  EXPECT_EQ(told.find('n'), std::string::npos);
  EXPECT_EQ(told.back(), 'd');
}

TEST_P(Settling, AMessageThatWasNotReceivedCannotBeRejected) {
  begin(Confirm::one_at_a_time, 2);
  EXPECT_EQ(code_of(receiver->reject(ids[0])), Errc::invalid_argument);
  EXPECT_EQ(receive(*receiver), "0");
  for (const MessageId& id : {ids[1], MessageId{}, MessageId{999, 1, 1, 1}})
    EXPECT_EQ(code_of(receiver->reject(id)), Errc::invalid_argument);
  EXPECT_EQ(receive(*receiver), "1");
  EXPECT_EQ(fates(), "dd");
}

TEST_P(Settling, ACloseConfirmsNothingAndEndsTheIncarnationBeforeItFails) {
  for (const Confirm mode : kModes) {
    begin(mode, 1);
    take_all();
    send(*receiver, 2, "to a worker that never runs");
    const Result<> closed = receiver->close(Clock::now());
    EXPECT_EQ(code_of(closed), Errc::unsettled);
    EXPECT_THAT(message_of(closed), AllOf(HasSubstr("add `confirm`"), HasSubstr("no outcome")));
    EXPECT_EQ(code_of(receiver->confirm(ids[0])), Errc::closed);
    EXPECT_EQ(fates(), "u");
    EXPECT_TRUE(eventually([&] { return sender->presence(1).cause == Cause::closed; }));
  }
}

TEST_P(Settling, ACloseLetsAnotherThreadSettle) {
  begin(Confirm::individual, 2);
  take_all();
  auto closed = std::async(std::launch::async, [&] { return receiver->close(patiently()); });
  EXPECT_TRUE(eventually([&] { return code_of(receiver->try_receive()) == Errc::closed; }));
  must(receiver->confirm(ids[0]));
  must(receiver->reject(ids[1]));
  must(closed.get());
  EXPECT_EQ(fates(), "du");
}

TEST_P(Settling, ACloseDoesNotWaitForEverForAMessageToItself) {
  send(*sender, 0, "");
  take(*sender);
  EXPECT_EQ(code_of(sender->close(kNever)), Errc::unsettled);
}

TEST_P(Settling, APayloadOutlivesItsSettlementAndTheClose) {
  begin(Confirm::one_at_a_time, 0);
  const std::string payload = noise(300'000);
  send(*sender, 1, payload);
  const Message message = consume(*receiver, patiently());
  must(receiver->close(patiently()));
  const auto successor = fleet.open(1);
  ASSERT_TRUE(
      eventually([&] { return sender->presence(1).incarnation == successor->incarnation(); }));
  for (int count = 0; count < 20; ++count) pass(*sender, *successor, std::string(300'000, 'z'));
  EXPECT_TRUE(as_text(message.payload) == payload);
}

}  // namespace
}  // namespace hearsay::test
