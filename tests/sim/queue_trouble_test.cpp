// Queues that are deep, damaged, purged or scribbled on.
#include "sim/channel_fixture.hpp"

namespace hearsay::sim::queue_trouble_test {
namespace {

class TroubledQueue : public Channels {
 protected:
  void SetUp() override {
    Fleet first = make_fleet(2, 6);
    first.settings = {.spill_quota = 1 << 30};
    start(first);
  }
  // From worker 1 to worker 0.
  void spill(std::size_t megabytes) {
    for (std::size_t count = 0; count < 16 * megabytes; ++count) send(1, 0, 64 << 10);
    rig->run_for(kSecond);
    ASSERT_GT(computer(0).disk.spill_bytes(0), 0U);
  }
  QueueStatus queue() {
    return ViewReader(*computer(0).view(), nullptr).status(computer(0).now()).queues[0];
  }
};

TEST_F(TroubledQueue, WhatWasReadBeforeTheDamageCanStillBeConfirmed) {
  rig->workers[0].reset();
  rig->workers[0] = open(0, 0, Confirm::manual);
  rig->run_for(kSecond);
  spill(10);
  MessageId last;
  for (int count = 0; count < 10; ++count) last = rig->receive(0).value().id;
  computer(0).disk.remove_spills();
  rig->run_for(10 * kSecond);
  rig->require_delivery(1, 0);
  ASSERT_TRUE(rig->endpoint(0).confirm(last));
  rig->workers[0]->ring_if_needed();
  std::vector<Fate> expected(160, Fate::not_delivered);
  std::fill_n(expected.begin(), 10, Fate::delivered);
  EXPECT_EQ(fates(1, 160, kSecond), expected);
  EXPECT_EQ(rig->endpoint(0).stats().unread, 0U);
}

TEST_F(TroubledQueue, RisesThatLostLettersNamedAreSaidToBeCut) {
  rig->workers[0].reset();
  rig->workers[0] = std::make_unique<WorkerProcess>(computer(0), 0);
  rig->workers[0]->news_subjects.fill(~std::uint64_t{0});
  ASSERT_TRUE(rig->boot());
  rig->run_for(kSecond);
  spill(10);
  rig->require_delivery(3, 1);
  spill(10);
  computer(0).disk.remove_spills();
  bool is_told = false;
  const auto read_on = [&] {
    while (const auto message = rig->receive(0))
      is_told = is_told || message->news.entries_cut || !message->news.entries.empty();
    return false;
  };
  rig->run_until(read_on, 3 * kSecond);
  send(1, 0);
  rig->run_until(read_on, kSecond);
  ASSERT_TRUE(rig->endpoint(0).knows(3).known());
  EXPECT_TRUE(is_told);
}

TEST_F(TroubledQueue, AMessageExpiresOnTimeBehindAnotherSendersBacklog) {
  spill(100);
  for (std::size_t round = 1; round <= 3; ++round) {
    send(3, 0, 1, kSecond);
    EXPECT_EQ(fates(3, round, 1300 * kMillisecond).size(), round);
  }
}

TEST_F(TroubledQueue, GrowsNoFasterThanItsPaceWithLargeMessages) {
  const auto flood = [&] {
    while (try_send(2, 0, 1 << 20)) {
    }
    return false;
  };
  rig->run_until(flood, 600 * kMillisecond, 200 * kMicrosecond);
  EXPECT_GT(rig->endpoint(0).stats().unread, 80U);
  EXPECT_LT(rig->endpoint(0).stats().unread, 130U);
}

TEST_F(TroubledQueue, ItsAgeIsThatOfTheOldestMessageThatWillBeRead) {
  send(1, 0, 1, kSecond);
  rig->run_for(8 * kSecond);
  send(3, 0);
  rig->run_for(2 * kSecond);
  EXPECT_EQ(queue().unread, 1U);
  EXPECT_NEAR(seconds_in(queue().oldest_unread.count()), 2, 0.3);
}

// Touching a page that is not allocated is a fault here, as it is while a run folder is full.
TEST_F(TroubledQueue, AScribbledChainLeadsTheAgentToNoHole) {
  const Mailbox mailbox = rig->workers[0]->mailbox();
  const std::uint32_t hole = mailbox.geometry.send_blocks - 100;
  ASSERT_TRUE(computer(0).mailbox_files.at(0)->is_hole(mailbox.block(hole)));
  computer(0).run_folder_room = 0;
  computer(0).pause_agent(true);
  for (int count = 0; count < 3; ++count) send(0, 1, 1000);
  mailbox.chain[mailbox.submissions[0]] = hole;
  mailbox.submissions[1] = hole;
  mailbox.port->send_extent = hole + 1;
  computer(0).pause_agent(false);
  rig->run_for(kSecond);
  computer(0).kill_agent();
  ASSERT_TRUE(computer(0).start_agent());
  rig->require_delivery(2, 1);
}

TEST_F(Channels, ACutThatEndsJustWithinTheTimeoutFailsNothing) {
  start(make_fleet(2, 2));
  std::size_t sent = 0;
  for (Time timeout = kSecond; timeout < 9 * kSecond; timeout += 230 * kMillisecond, ++sent) {
    fleet.settings.delivery_timeout = Duration(timeout);
    install_everywhere();
    rig->run_for(kSecond);
    rig->cut(computer(0), computer(1));
    send(0, 1);
    rig->run_for(timeout - 50 * kMillisecond);
    rig->mend(computer(0), computer(1));
    read(1, 2, 4 * kSecond);
  }
  EXPECT_EQ(fates(0, sent, kSecond), std::vector(sent, Fate::delivered));
}

TEST_F(Channels, YearsOfUptimeMakeNoRecordMalformed) {
  fleet = make_fleet(2, 2);
  rig = std::make_unique<Rig>(fleet);
  computer(0).clocks.origin += 3650 * 86'400 * kSecond;
  ASSERT_TRUE(rig->boot());
  for (int count = 0; count < 300; ++count, rig->run_for(10 * kMillisecond))
    rig->require_delivery(0, 1);
  EXPECT_EQ(metrics(1).malformed_input, 0U);
}

}  // namespace
}  // namespace hearsay::sim::queue_trouble_test
