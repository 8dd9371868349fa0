// Messages that their sender has no more business with hold up none of its later ones, and nobody
// else.
#include "sim/channel_fixture.hpp"

namespace hearsay::sim::earlier_messages_test {
namespace {

constexpr WorkerId kWriter = 0;
constexpr WorkerId kAddressee = 1;

class EarlierMessages : public Channels {
 protected:
  void SetUp() override {
    Fleet first = make_fleet(3, 3);
    first.settings.spill_quota = 1 << 30;
    first.settings.delivery_timeout = std::chrono::seconds(2);
    ASSERT_NO_FATAL_FAILURE(start(first));
  }
  void reopen(WorkerId worker) {
    rig->workers[worker].reset();
    rig->workers[worker] = open(worker, worker);
    rig->run_for(2 * kSecond);
  }
  void reboot_writer() {
    rig->workers[kWriter].reset();
    computer(kWriter).power_off();
    computer(kWriter).power_on();
    ASSERT_TRUE(computer(kWriter).start_agent());
    reopen(kWriter);
  }
  // They stay in the queue of a receiver that makes no calls.
  void leave_unknown(std::size_t count, std::size_t bytes = 1) {
    for (std::size_t sent = 0; sent < count; ++sent) send(kWriter, kAddressee, bytes);
    rig->run_for(kSecond);
    computer(kAddressee).kill_agent();
    ASSERT_EQ(fates(kWriter, count, 10 * kSecond), std::vector(count, Fate::unknown));
    ASSERT_TRUE(computer(kAddressee).start_agent());
    rig->run_for(2 * kSecond);
  }
};

TEST_F(EarlierMessages, OfALostBootKeepNoneFromTimingOut) {
  rig->require_delivery(kWriter, kAddressee);
  ASSERT_NO_FATAL_FAILURE(reboot_writer());
  reopen(kAddressee);
  rig->endpoint(kAddressee).stop_receiving();
  rig->run_for(kSecond);
  send(kWriter, kAddressee);
  EXPECT_EQ(fates(kWriter, 1, 3 * kSecond), std::vector{Fate::not_delivered});
}

TEST_F(EarlierMessages, OfALostBootAreNotSettledAgain) {
  constexpr std::size_t kPairs = 5000;
  send(kWriter, kAddressee);
  for (std::size_t sent = 0; sent < 2 * kPairs; ++sent)
    send(kWriter, kAddressee, 1, sent % 2 == 0 ? 0 : kEndOfTime);
  rig->run_for(kSecond);
  ASSERT_NO_FATAL_FAILURE(reboot_writer());
  ASSERT_EQ(read(kAddressee, kPairs + 1, 10 * kSecond), kPairs + 1);
  for (std::size_t sent = 1; sent <= 5; ++sent) {
    ASSERT_TRUE(try_send(kWriter, kAddressee));
    rig->run_for(200 * kMillisecond);
    read(kAddressee, 2, 200 * kMillisecond);
    ASSERT_EQ(fates(kWriter), std::vector(sent, Fate::delivered));
  }
}

TEST_F(EarlierMessages, ThatAreUnknownKeepNoneFromExpiringAndAreStillRead) {
  // Enough to reach the disk.
  constexpr std::size_t kUnknown = 300;
  ASSERT_NO_FATAL_FAILURE(leave_unknown(kUnknown, 4000));
  std::vector expected(kUnknown, Fate::unknown);
  for (int round = 0; round < 2; ++round) {
    send(kWriter, kAddressee, 1, 500 * kMillisecond);
    expected.push_back(Fate::not_delivered);
    EXPECT_EQ(fates(kWriter, expected.size(), kSecond), expected);
  }
  // One that lasts still holds up those behind it.
  send(kWriter, kAddressee);
  send(kWriter, kAddressee, 1, 0);
  EXPECT_EQ(fates(kWriter, expected.size() + 1, 3 * kSecond), expected);
  EXPECT_EQ(read(kAddressee, SIZE_MAX, 2 * kSecond), kUnknown + 1);
  expected.insert(expected.end(), {Fate::delivered, Fate::not_delivered});
  EXPECT_EQ(fates(kWriter, expected.size(), 2 * kSecond), expected);
}

TEST_F(EarlierMessages, OfALostBootKeepNoneFromExpiring) {
  send(kWriter, kAddressee);
  rig->run_for(kSecond);
  ASSERT_NO_FATAL_FAILURE(reboot_writer());
  send(kWriter, kAddressee, 1, 500 * kMillisecond);
  EXPECT_EQ(fates(kWriter, 1, kSecond), std::vector{Fate::not_delivered});
  EXPECT_EQ(read(kAddressee, SIZE_MAX, kSecond), 1U);
}

TEST_F(EarlierMessages, ThatAreQueuedDoNotKeepARetiredSendersMemory) {
  send(kWriter, kAddressee);
  rig->run_for(kSecond);
  rig->workers[kWriter].reset();
  fleet.workers[kWriter].retired = true;
  install_everywhere();
  rig->run_for(5 * kSecond);
  EXPECT_EQ(computer(kWriter).view()->permit(kWriter), nullptr);
  EXPECT_EQ(read(kAddressee, 1, kSecond), 1U);
}

// The link is too busy for the message to leave while its receiver runs.
TEST_F(EarlierMessages, ThatWaitForTheirTurnGetANewTimeoutFromEachStart) {
  constexpr WorkerId kSink = 3;
  Fleet first = make_fleet(2, 10);
  first.settings = {.delivery_timeout = std::chrono::seconds(2)};
  ASSERT_NO_FATAL_FAILURE(start(first));
  rig->network.path(computer(0).station, computer(1).station).throttle = 125'000;
  rig->workers[kAddressee].reset();
  for (const WorkerId hog : {2, 4, 6, 8}) send(hog, kSink, 1'000'000);
  rig->run_for(500 * kMillisecond);
  send(kWriter, kAddressee, 1'000'000);
  for (const Time life : {3 * kSecond, kMillisecond}) {
    rig->workers[kAddressee].reset();
    rig->run_for(700 * kMillisecond);
    rig->workers[kAddressee] = open(1, kAddressee);
    rig->run_for(life);
    ASSERT_EQ(rig->workers[kWriter]->mailbox().contact(kAddressee).send.load().left.number, 0U);
  }
  EXPECT_EQ(read(kAddressee, 1, 60 * kSecond), 1U);
}

// Only a start that could take the message earns it more time.
TEST_F(EarlierMessages, WaitNoLongerForStartsThatOnlySend) {
  const auto come_and_go = [&](Role role, Time life) {
    WorkerProcess process(computer(kAddressee), kAddressee);
    process.role = role;
    ASSERT_TRUE(rig->run_until([&] { return process.try_open(); }, kSecond));
    rig->run_for(life);
  };
  rig->workers[kAddressee].reset();
  rig->run_for(kSecond);
  for (const Time life : {10 * kMillisecond, 200 * kMillisecond}) {
    const std::size_t before = fates(kWriter).size();
    send(kWriter, kAddressee);
    for (int count = 0; count < 5; ++count) {
      EXPECT_TRUE(count > 3 || fates(kWriter).size() == before);
      come_and_go(Role::only_sends, life);
      rig->run_for(500 * kMillisecond - life);
    }
    ASSERT_EQ(fates(kWriter), std::vector(before + 1, Fate::not_delivered));
  }
}

}  // namespace
}  // namespace hearsay::sim::earlier_messages_test
