// The knowledge of a message that expires before it is queued arrives all the same.
#include "sim/channel_fixture.hpp"

namespace hearsay::sim::owed_rows_test {
namespace {

// Each is on a machine of its own.
constexpr WorkerId kTeller = 0;
constexpr WorkerId kLearner = 1;
constexpr WorkerId kThird = 2;
constexpr Time kShortLife = 300 * kMillisecond;

class ExpiredUnsent : public Channels {
 protected:
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(start(make_fleet(3, 3)));
    rig->require_delivery(kThird, kTeller);
  }
  Stamp known_of_third(WorkerId worker) { return rig->endpoint(worker).knows(kThird); }
  bool learns_within(Time limit) {
    const Stamp told = known_of_third(kTeller);
    return rig->run_until([&] { return known_of_third(kLearner) >= told; }, limit);
  }
  void expire_in_cut() {
    isolate(kLearner);
    rig->run_for(1500 * kMillisecond);
    send(kTeller, kLearner, 1, kShortLife);
    ASSERT_EQ(fates(kTeller, 1, kSecond), std::vector{Fate::not_delivered});
    ASSERT_LT(known_of_third(kLearner), known_of_third(kTeller));
  }
  void heal() {
    for (const WorkerId other : {kTeller, kThird}) rig->mend(computer(kLearner), computer(other));
  }
};

TEST_F(ExpiredUnsent, TeachesOnceWhenTheCutHeals) {
  ASSERT_NO_FATAL_FAILURE(expire_in_cut());
  heal();
  EXPECT_TRUE(learns_within(5 * kSecond));
  rig->run_for(kSecond);
  rig->require_delivery(kThird, kTeller);
  EXPECT_FALSE(learns_within(3 * kSecond));
  EXPECT_FALSE(rig->receive(kLearner));
}

TEST_F(ExpiredUnsent, TeachesAfterALongCutAndRestartsOfBothAgents) {
  ASSERT_NO_FATAL_FAILURE(expire_in_cut());
  rig->run_for(20 * kSecond);
  for (const WorkerId end : {kTeller, kLearner}) {
    computer(end).kill_agent();
    ASSERT_TRUE(computer(end).start_agent());
  }
  heal();
  EXPECT_TRUE(learns_within(8 * kSecond));
}

TEST_F(ExpiredUnsent, TeachesAReceiverThatStartsLater) {
  rig->workers[kLearner].reset();
  rig->run_for(kSecond);
  send(kTeller, kLearner, 1, kShortLife);
  ASSERT_EQ(fates(kTeller, 1, kSecond), std::vector{Fate::not_delivered});
  rig->workers[kLearner] = open(kLearner, kLearner);
  EXPECT_TRUE(learns_within(kSecond));
}

TEST_F(ExpiredUnsent, TeachesAReceiverWhoseQueueIsFull) {
  for (int refusals = 0; refusals < 100; rig->run_for(10 * kMillisecond))
    refusals = try_send(kLearner, kLearner, 15'000) ? 0 : refusals + 1;
  send(kTeller, kLearner, 15'000, kShortLife);
  ASSERT_EQ(fates(kTeller, 1, 2 * kSecond), std::vector{Fate::not_delivered});
  ASSERT_EQ(metrics(kTeller).messages_sent, 1);
  EXPECT_TRUE(learns_within(kSecond));
  EXPECT_EQ(metrics(kLearner).rows_without_message, 1);
}

TEST_F(ExpiredUnsent, TeachesOnceFromBehindMessagesThatFillTheQueueOrWaitForASuccessor) {
  for (const bool stops : {false, true}) {
    ASSERT_NO_FATAL_FAILURE(SetUp());
    for (std::uint64_t sent = 0; sent < metrics(kLearner).messages_accepted + 2; ++sent) {
      send(kTeller, kLearner, 15'000);
      rig->run_for(100 * kMillisecond);
    }
    if (stops) rig->endpoint(kLearner).stop_receiving();
    rig->require_delivery(kThird, kTeller);
    send(kTeller, kLearner, 1, kShortLife);
    EXPECT_FALSE(learns_within(kShortLife - kMillisecond));
    EXPECT_TRUE(learns_within(kSecond));
    rig->run_for(kSecond);
    rig->require_delivery(kThird, kTeller);
    EXPECT_FALSE(learns_within(3 * kSecond));
    EXPECT_TRUE(fates(kTeller).empty());
  }
}

TEST_F(ExpiredUnsent, SaysThatEntriesWentWithItToEachReaderOfTheQueue) {
  const auto restart_learner = [&] {
    rig->workers[kLearner].reset();
    rig->workers[kLearner] = std::make_unique<WorkerProcess>(computer(kLearner), kLearner);
    rig->workers[kLearner]->news_subjects.fill(~std::uint64_t{0});
    return rig->boot();
  };
  ASSERT_TRUE(restart_learner());
  ASSERT_NO_FATAL_FAILURE(expire_in_cut());
  heal();
  ASSERT_TRUE(learns_within(5 * kSecond));
  send(kTeller, kLearner);
  send(kTeller, kLearner);
  rig->run_for(kSecond);
  EXPECT_TRUE(rig->receive(kLearner).value().news.entries_cut);
  ASSERT_TRUE(restart_learner());
  EXPECT_TRUE(rig->receive(kLearner).value().news.entries_cut);
}

TEST_F(ExpiredUnsent, LeavesTheNewsToALaterMessageThatWaits) {
  ASSERT_NO_FATAL_FAILURE(expire_in_cut());
  send(kTeller, kLearner);
  heal();
  rig->run_for(4 * kSecond);
  const Result<Message> message = rig->receive(kLearner);
  ASSERT_TRUE(message);
  EXPECT_EQ(message->news.verdict, News::Verdict::newer);
  EXPECT_EQ(metrics(kLearner).rows_without_message, 0);
}

// A large one takes longer to come than a row would, if that were offered at the same moment.
TEST_F(ExpiredUnsent, LeavesTheNewsToALaterMessageThatIsStillOnItsWay) {
  for (Time phase = 0; phase < 250 * kMillisecond; phase += 25 * kMillisecond) {
    ASSERT_NO_FATAL_FAILURE(SetUp());
    rig->run_for(phase + kMillisecond);
    for (const WorkerId other : {kLearner, kThird})
      rig->network.path(computer(kTeller).station, computer(other).station).throttle = 150'000;
    ASSERT_NO_FATAL_FAILURE(expire_in_cut());
    send(kTeller, kLearner, 15'000);
    heal();
    rig->run_for(4 * kSecond);
    const Result<Message> message = rig->receive(kLearner);
    ASSERT_TRUE(message);
    EXPECT_EQ(message->news.verdict, News::Verdict::newer) << phase;
    EXPECT_EQ(metrics(kLearner).rows_without_message, 0) << phase;
  }
}

}  // namespace
}  // namespace hearsay::sim::owed_rows_test
