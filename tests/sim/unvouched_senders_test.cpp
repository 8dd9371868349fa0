// A worker whose messages reach the asker's machine is not listed there, however late its machine's
// bulletins are.
#include "sim/asking_fixture.hpp"

namespace hearsay::sim::unvouched_senders_test {
namespace {

// Machine 1's bulletins are lost, and its messages are not. It has workers 1, 6, 11 and 16.
class UnvouchedSenders : public Asking {
 protected:
  static constexpr WorkerId kSender = 1;
  static constexpr WorkerId kAsker = 4;

  // The other machines would pass them on.
  void lose_bulletins() {
    for (const std::size_t other : {0, 2, 3}) rig.cut(rig.computers[kSender], rig.computers[other]);
    rig.lose_bulletins(rig.computers[kSender], rig.computers[kAsker]);
  }
  [[nodiscard]] ViewReader asker() const { return {*rig.computers[kAsker].view(), nullptr}; }
  [[nodiscard]] bool lists(WorkerId worker, Silence kind) const {
    const Silent answer = asker().silent(Duration(kSecond), kind, rig.computers[kAsker].now());
    EXPECT_TRUE(answer.coverage.reliable);
    return std::ranges::count(answer.workers, worker, &Presence::worker) != 0;
  }
  void expect_unlisted_while_it_sends() {
    for (int round = 0; round < 30; ++round) {
      rig.require_delivery(kSender, kAsker);
      rig.run_for(100 * kMillisecond);
      ASSERT_FALSE(lists(kSender, Silence::life)) << round;
      ASSERT_FALSE(lists(kSender, Silence::state)) << round;
    }
  }
};

TEST_F(UnvouchedSenders, AreListedOnlyOnceTheirMessagesEnd) {
  lose_bulletins();
  expect_unlisted_while_it_sends();
  EXPECT_TRUE(lists(6, Silence::life));
  EXPECT_EQ(observe(kAsker).machines_behind, 1U);
  EXPECT_FALSE(observe(kAsker).coverage.reliable);
  rig.run_for(925 * kMillisecond);
  EXPECT_TRUE(lists(kSender, Silence::life));
  EXPECT_TRUE(lists(kSender, Silence::state));
  rig.run_for(100 * kMillisecond);
  EXPECT_EQ(observe(kAsker).machines_behind, 0U);
}

TEST_F(UnvouchedSenders, ComeBackWithTheirFirstMessage) {
  lose_bulletins();
  rig.run_for(2 * kSecond);
  ASSERT_TRUE(lists(kSender, Silence::life));
  std::uint64_t cursor = asker().changes_end();
  expect_unlisted_while_it_sends();
  const std::optional<Change> change = asker().next_change(cursor, rig.computers[kAsker].now());
  ASSERT_TRUE(change);
  EXPECT_EQ(change->kind, Change::Kind::came_back);
  EXPECT_EQ(change->worker, kSender);
  EXPECT_EQ(cursor, asker().changes_end());
}

TEST_F(UnvouchedSenders, AnOldMessageIsNoSignOfLife) {
  lose_bulletins();
  const auto paused = std::move(rig.workers[kSender]);
  Computer& there = rig.computers[kSender];
  there.pause_agent(true);
  ASSERT_TRUE(paused->endpoint().try_send(kAsker, {}, there.now()));
  rig.run_for(1100 * kMillisecond);
  there.pause_agent(false);
  ASSERT_TRUE(rig.run_until([&] { return rig.receive(kAsker).has_value(); }, 3 * kSecond));
  EXPECT_TRUE(lists(kSender, Silence::life));
}

}  // namespace
}  // namespace hearsay::sim::unvouched_senders_test
