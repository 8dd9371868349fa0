// A rejected message is `unknown` to its sender, and costs no other message its exact fate.
#include "sim/channel_fixture.hpp"

namespace hearsay::sim::rejections_test {
namespace {

constexpr WorkerId kReader = 0;
constexpr WorkerId kSender = 1;
constexpr WorkerId kOther = 3;
using enum Fate;

class Rejecting : public Channels {
 protected:
  void start_with(Confirm confirm, std::size_t most_ranges = ResidentTuning().most_ranges) {
    Fleet file = make_fleet(2, 4);
    file.settings.spill_quota = 1 << 30;
    start(file);
    computer(0).tuning.residents.most_ranges = most_ranges;
    restart_agent(0);
    rig->workers[kReader].reset();
    rig->workers[kReader] = open(0, kReader, confirm);
    rig->run_for(2 * kSecond);
  }
  Endpoint& reader() { return rig->endpoint(kReader); }
  std::vector<MessageId> take(std::size_t count) {
    std::vector<MessageId> ids;
    const auto has_all = [&] {
      for (Result<Message> message; ids.size() < count && (message = rig->receive(kReader));)
        ids.push_back(message->id);
      return ids.size() == count;
    };
    EXPECT_TRUE(rig->run_until(has_all, 10 * kSecond));
    return ids;
  }
  std::vector<MessageId> send_and_take(std::size_t count, WorkerId sender = kSender) {
    for (std::size_t index = 0; index < count; ++index) send(sender, kReader);
    return take(count);
  }
  void reject_if_odd(const MessageId& id) {
    EXPECT_TRUE(id.number % 2 == 1 ? reader().reject(id) : reader().confirm(id));
    rig->workers[kReader]->ring_if_needed();
  }
  // Returns how many of the sender's messages it got.
  std::size_t reject_odd_ones_of(WorkerId sender) {
    std::size_t count = 0;
    while (const Result<Message> message = rig->receive(kReader)) {
      reject_if_odd(message->id);
      count += message->sender == sender ? 1 : 0;
    }
    return count;
  }
  static std::vector<Fate> odd_ones_unknown(std::size_t count) {
    std::vector<Fate> truth(count, delivered);
    for (std::size_t index = 0; index < count; index += 2) truth[index] = unknown;
    return truth;
  }
};

// Such a message is answered by a tally, if it is confirmed.
TEST_F(Rejecting, ALoneMessageIsUnknownAtOnce) {
  start_with(Confirm::individual);
  for (std::size_t count = 1; count <= 6; ++count) {
    reject_if_odd(send_and_take(1).at(0));
    EXPECT_EQ(fates(kSender, count, 300 * kMillisecond), odd_ones_unknown(count));
  }
}

TEST_F(Rejecting, AHundredBetweenTwoLooksAtTheOutcomesRefusesNoSend) {
  start_with(Confirm::individual);
  for (int count = 0; count < 200; ++count) {
    ASSERT_TRUE(try_send(kSender, kReader)) << count;
    reject_if_odd(take(1).at(0));
    rig->run_for(50 * kMillisecond);
  }
  EXPECT_EQ(fates(kSender), odd_ones_unknown(200));
}

TEST_F(Rejecting, InAnyOrderLeavesTheRestExact) {
  start_with(Confirm::individual);
  std::vector<MessageId> ids = send_and_take(900);
  for (; !ids.empty(); ids.pop_back()) {
    std::swap(ids.back(), ids[rig->timeline.random.below(ids.size())]);
    reject_if_odd(ids.back());
    if (ids.size() % 100 == 0) restart_agent(0);
    rig->run_for(5 * kMillisecond);
  }
  EXPECT_EQ(fates(kSender, 900, 5 * kSecond), odd_ones_unknown(900));
}

TEST_F(Rejecting, AllAtOnceLeavesThoseThatExpiredBetweenThemNotDelivered) {
  start_with(Confirm::manual);
  for (int index = 0; index < 5; ++index)
    send(kSender, kReader, 1, index % 2 == 0 ? kEndOfTime : 0);
  ASSERT_TRUE(reader().confirm(take(3).at(0)));
  reader().reject_all();
  EXPECT_EQ(fates(kSender, 5, kSecond),
            (std::vector{delivered, not_delivered, unknown, not_delivered, unknown}));
}

TEST_F(Rejecting, OutlastsTheWorkerAndAnAgentThatNeverSawIt) {
  start_with(Confirm::manual);
  const std::vector<MessageId> ids = send_and_take(4);
  computer(0).kill_agent();
  for (const MessageId& id : ids) reject_if_odd(id);
  rig->workers[kReader].reset();
  ASSERT_TRUE(computer(0).start_agent());
  EXPECT_EQ(fates(kSender, 4, 3 * kSecond), odd_ones_unknown(4));
}

TEST_F(Rejecting, MoreThanTheRingHoldsWithoutAnAgentNeverGivesDelivered) {
  constexpr std::size_t kCount = 4 * GapLog::kCapacity;
  start_with(Confirm::individual);
  const std::vector<MessageId> ids = send_and_take(kCount);
  computer(0).kill_agent();
  for (const MessageId& id : ids) reject_if_odd(id);
  ASSERT_TRUE(computer(0).start_agent());
  const std::vector<Fate>& told = fates(kSender, kCount, 5 * kSecond);
  ASSERT_EQ(told.size(), kCount);
  for (std::size_t index = 0; index < kCount; index += 2) ASSERT_EQ(told[index], unknown) << index;
  EXPECT_EQ(told.back(), delivered);
}

TEST_F(Rejecting, MoreThanTheRingHoldsCostsNoEarlierMessageItsFate) {
  constexpr std::size_t kRejected = GapLog::kCapacity + 100;
  start_with(Confirm::individual);
  std::vector<Fate> truth;
  for (int round = 0; round < 2; ++round) {
    const std::vector<MessageId> ids = send_and_take(300 + kRejected);
    computer(0).kill_agent();
    for (std::size_t index = 0; index < ids.size(); ++index) {
      ASSERT_TRUE(index < 300 ? reader().confirm(ids[index]) : reader().reject(ids[index]));
      truth.push_back(index < 300 ? delivered : unknown);
    }
    ASSERT_TRUE(computer(0).start_agent());
    EXPECT_TRUE(fates(kSender, truth.size(), 5 * kSecond) == truth) << round;
    rig->run_for(kSecond);
  }
}

TEST_F(Rejecting, FarMoreThanTheTableHoldsIsExactThroughACutWithinTheTimeout) {
  constexpr std::size_t kCount = 10'000;
  start_with(Confirm::individual, 50);
  for (std::size_t index = 0; index < kCount; ++index) send(kSender, kReader);
  rig->run_for(kSecond);
  rig->cut(computer(0), computer(1));
  rig->timeline.after(4500 * kMillisecond, [&] { rig->mend(computer(0), computer(1)); });
  rig->run_until([&] { return reject_odd_ones_of(kSender), fates(kSender).size() == kCount; },
                 20 * kSecond);
  EXPECT_TRUE(fates(kSender) == odd_ones_unknown(kCount));
}

TEST_F(Rejecting, ASenderThatLooksLateIsAwaitedForTheTimeoutAndNoLonger) {
  constexpr std::size_t kCount = 100'000;
  start_with(Confirm::individual, 50);
  std::size_t got = 0;
  const auto read_for = [&](Time span) {
    for (std::size_t index = 0; index < kCount; ++index) send(kSender, kReader);
    got = 0;
    return rig->run_until([&] { return (got += reject_odd_ones_of(kSender)) == kCount; }, span);
  };
  read_for(4500 * kMillisecond);
  rig->run_until([&] { return reject_odd_ones_of(kSender), fates(kSender).size() == kCount; },
                 20 * kSecond);
  EXPECT_TRUE(fates(kSender) == odd_ones_unknown(kCount));
  EXPECT_TRUE(read_for(10 * kSecond));
}

TEST_F(Rejecting, ASenderOutOfReachHoldsUpNoDrainOrOtherSenderForLong) {
  constexpr std::size_t kCount = 10'000;
  for (const std::string_view beside : {"drain", "other sender", "long cut"}) {
    start_with(Confirm::individual, 50);
    for (std::size_t index = 0; index < kCount; ++index) send(kSender, kReader);
    rig->run_for(kSecond);
    if (beside == "other sender") send(kOther, kReader);
    if (beside == "drain") reader().stop_receiving();
    rig->run_for(kSecond);
    rig->cut(computer(0), computer(1));
    rig->run_for(beside == "long cut" ? 10 * kSecond : 1500 * kMillisecond);
    std::size_t got = 0;
    EXPECT_TRUE(
        rig->run_until([&] { return (got += reject_odd_ones_of(kSender)) == kCount; }, 3 * kSecond))
        << beside;
  }
}

// The queue is kept, is taken over unheard, or ends.
TEST_F(Rejecting, ThoseConfirmedBehindOneInHandAtACrashAreDelivered) {
  for (const std::string_view then : {"kept", "taken", "ended"}) {
    start_with(Confirm::individual);
    std::vector<Fate> truth(100, delivered);
    truth[1] = truth[40] = truth[41] = truth[70] = truth[99] = unknown;
    std::vector<MessageId> ids = send_and_take(truth.size());
    std::ranges::reverse(std::span(ids).subspan(10, 20));
    for (const MessageId& id : ids)
      ASSERT_TRUE(truth[id.number - 1] == unknown || reader().confirm(id));
    ASSERT_TRUE(reader().reject(ids[70]) && reader().confirm(ids[70]));
    ASSERT_TRUE(then != "ended" || reader().set_queue_grace({}));
    if (then == "taken") send(kSender, kReader);
    rig->run_for(kSecond);
    computer(1).kill_agent();
    rig->workers[kReader].reset();
    if (then == "taken") {
      rig->workers[kReader] = open(0, kReader, Confirm::individual);
      ASSERT_TRUE(reader().confirm(take(1).at(0)));
      truth.push_back(delivered);
    }
    ASSERT_TRUE(computer(1).start_agent());
    EXPECT_EQ(fates(kSender, truth.size(), 3 * kSecond), truth) << then;
  }
}

// The second table has no room at all, as in a full run folder.
TEST_F(Rejecting, FarMoreThanTheTableHoldsIsExactForASenderThatReadsItsOutcomes) {
  constexpr std::size_t kCount = 60'000;
  for (const std::size_t most_ranges : {50, 0}) {
    start_with(Confirm::individual, most_ranges);
    for (std::size_t index = 0; index < kCount; ++index) send(kSender, kReader);
    rig->run_until([&] { return reject_odd_ones_of(kSender), fates(kSender).size() == kCount; },
                   60 * kSecond);
    EXPECT_TRUE(fates(kSender) == odd_ones_unknown(kCount)) << most_ranges;
  }
}

TEST_F(Rejecting, ASenderThatLooksOnceASecondGetsThousandsAtALookAndAllAreExact) {
  constexpr std::size_t kCount = 100'000;
  start_with(Confirm::individual, 50);
  for (std::size_t index = 0; index < kCount; ++index) send(kSender, kReader);
  for (int look = 0; look < 8; ++look) {
    rig->run_until([&] { return reject_odd_ones_of(kSender), false; }, kSecond, 100 * kMicrosecond);
    fates(kSender);
  }
  EXPECT_TRUE(fates(kSender) == odd_ones_unknown(kCount)) << fates(kSender).size();
}

TEST_F(Rejecting, ForASenderThatSeldomLooksCostsAnotherOneShortWait) {
  constexpr std::size_t kMany = 300'000;
  start_with(Confirm::individual, 50);
  for (std::size_t index = 0; index < kMany; ++index) send(kSender, kReader);
  rig->run_for(kSecond);
  send(kOther, kReader);
  bool has_come = false;
  for (int look = 0; look < 3 && !has_come; ++look) {
    has_come = rig->run_until([&] { return reject_odd_ones_of(kOther) != 0; }, 1500 * kMillisecond,
                              100 * kMicrosecond);
    fates(kSender);
  }
  EXPECT_TRUE(has_come);

  const std::vector<Fate>& told = fates(kSender, kMany, 10 * kSecond);
  ASSERT_EQ(told.size(), kMany);
  for (std::size_t index = 0; index < kMany; index += 2) ASSERT_EQ(told[index], unknown) << index;
}

TEST_F(Rejecting, ASenderThatWasFarBehindMaySendAsSoonAsItHasLooked) {
  start_with(Confirm::individual);
  for (int count = 0; count < 4000; ++count) send(kSender, kReader);
  rig->run_until([&] { return reject_odd_ones_of(kSender), false; }, kSecond);
  EXPECT_FALSE(try_send(kSender, kReader));
  EXPECT_EQ(fates(kSender).size(), 4000U);
  EXPECT_TRUE(try_send(kSender, kReader));
}

TEST_F(Rejecting, ForASenderThatReadsNoOutcomeCostsAnotherNoneAndOneShortWait) {
  constexpr std::size_t kMany = 100'000;
  start_with(Confirm::individual, 50);
  // The other's gaps wait in the table meanwhile, behind its second message.
  const std::vector<MessageId> early = send_and_take(20, kOther);
  for (const MessageId& id : early) {
    if (id.number != 2) reject_if_odd(id);
  }
  for (std::size_t index = 0; index < kMany; ++index) send(kSender, kReader);
  rig->run_for(kSecond);
  send(kOther, kReader);
  EXPECT_TRUE(rig->run_until([&] { return reject_odd_ones_of(kOther) != 0; }, 4 * kSecond));
  reject_if_odd(early.at(1));
  EXPECT_EQ(fates(kOther, 21, kSecond), odd_ones_unknown(21));

  const std::vector<Fate>& told = fates(kSender, kMany, 60 * kSecond);
  ASSERT_EQ(told.size(), kMany);
  for (std::size_t index = 0; index < kMany; index += 2) ASSERT_EQ(told[index], unknown) << index;
  EXPECT_GT(metrics(0).outcomes_merged, 0U);
  rig->run_for(kSecond);
  EXPECT_EQ(rig->workers[kReader]->mailbox().outcomes(Traffic::received).used, 0U);
  EXPECT_EQ(rig->workers[kSender]->mailbox().outcomes(Traffic::sent).used, 0U);
}

}  // namespace
}  // namespace hearsay::sim::rejections_test
