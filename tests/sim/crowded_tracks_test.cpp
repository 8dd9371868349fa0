// A side track with more peers than it is sure of places for.
#include "sim/channel_fixture.hpp"

namespace hearsay::sim::crowded_tracks_test {
namespace {

constexpr Postage kUrgent{.track = Track::urgent};

// Worker 0 sends to the crowd, which is all from worker 3 on.
template <WorkerId Workers, std::size_t Places>
class Crowd : public Channels {
 protected:
  static constexpr WorkerId kCrowd = Workers - 3;

  void SetUp() override {
    fleet = make_fleet(8, Workers);
    fleet.settings = {.agent_memory = 1 << 30};
    rig = std::make_unique<Rig>(fleet);
    computer(0).tuning.residents.most_contacts = Places;
    ASSERT_TRUE(rig->boot(20 * kSecond));
    rig->run_for(2 * kSecond);
  }
  void tell_crowd(Time life = kEndOfTime) {
    for (WorkerId peer = 3; peer < Workers; ++peer) {
      const Postage postage{life == kEndOfTime ? life : computer(0).now() + life, Track::urgent};
      const auto is_sent = [&] { return rig->send(0, peer, {}, postage).has_value(); };
      ASSERT_TRUE(is_sent() || rig->run_until(is_sent, 5 * kSecond)) << peer;
    }
  }
  void end_crowd() {
    for (WorkerId peer = 3; peer < Workers; ++peer) {
      rig->endpoint(peer).stop_receiving();
      rig->workers[peer].reset();
    }
    rig->run_for(kSecond);
  }
  WorkerId heard_by_crowd(Time limit) {
    WorkerId count = 0;
    const auto have_all_heard = [&] {
      for (WorkerId peer = 3; peer < Workers; ++peer) {
        while (rig->receive(peer)) ++count;
      }
      return count == kCrowd;
    };
    rig->run_until(have_all_heard, limit, 50 * kMillisecond);
    return count;
  }
  void expect_healthy_channels_to_move(Time limit) {
    ASSERT_TRUE(rig->send(0, 1, {}, kUrgent) && rig->send(2, 0, {}, kUrgent));
    EXPECT_EQ(read(1, 1, limit), 1U);
    EXPECT_EQ(read(0, 1, limit), 1U);
  }
};
using CrowdedTrack = Crowd<460, SIZE_MAX>;
using FullTrack = Crowd<40, 9>;

TEST_F(CrowdedTrack, PausedPeersHoldUpNoOthersAndTheirPlacesAreGivenBack) {
  tell_crowd();
  rig->run_for(kSecond);
  expect_healthy_channels_to_move(200 * kMillisecond);
  EXPECT_EQ(heard_by_crowd(kSecond), kCrowd);
  rig->run_for(2 * kSecond);
  EXPECT_LE(rig->workers[0]->mailbox().on(Track::urgent).port->contacts_used, 384U);
}

TEST_F(CrowdedTrack, UnreadOutcomesStayAsTheyAre) {
  tell_crowd();
  ASSERT_EQ(heard_by_crowd(5 * kSecond), kCrowd);
  end_crowd();
  tell_crowd();
  rig->run_for(10 * kSecond);
  EXPECT_EQ(std::ranges::count(fates(0), Fate::delivered), kCrowd);
  EXPECT_EQ(std::ranges::count(fates(0), Fate::not_delivered), kCrowd);
}

TEST_F(CrowdedTrack, TheMessagesOfASenderThatMakesNoCallsAllArrive) {
  tell_crowd();
  rig->idle_worker = 0;
  EXPECT_EQ(heard_by_crowd(5 * kSecond), kCrowd);
}

TEST_F(FullTrack, TheMessagesOfADeadSenderAllArrive) {
  tell_crowd();
  rig->workers[0].reset();
  EXPECT_EQ(heard_by_crowd(10 * kSecond), kCrowd);
  rig->workers[0] = open(0, 0);
  expect_healthy_channels_to_move(3 * kSecond);
  EXPECT_EQ(fates(0, 1, kSecond), std::vector{Fate::delivered});
}

TEST_F(FullTrack, RowsThatAreOwedKeepNoPlacesAndOutlastTheAgent) {
  end_crowd();
  tell_crowd(kMillisecond);
  const Stamp sent = rig->endpoint(0).knows(0);
  EXPECT_EQ(fates(0, kCrowd, 10 * kSecond), std::vector(kCrowd, Fate::not_delivered));
  expect_healthy_channels_to_move(3 * kSecond);
  restart_agent(0);
  for (WorkerId peer = 3; peer < 3 + kCrowd; ++peer) rig->workers[peer] = open(peer % 8, peer);
  rig->run_for(3 * kSecond);
  for (WorkerId peer = 3; peer < 3 + kCrowd; ++peer) EXPECT_GE(rig->endpoint(peer).knows(0), sent);
}

}  // namespace
}  // namespace hearsay::sim::crowded_tracks_test
