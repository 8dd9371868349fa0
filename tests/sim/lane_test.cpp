// What a lane sends when no acknowledgement comes.
#include "protocol/sessions/lane.hpp"

#include <gtest/gtest.h>

#include <deque>

#include "sim/world/lone_context.hpp"

namespace hearsay::sim {
namespace {

constexpr std::size_t kMuch = 100'000;

class Lanes : public testing::Test {
 protected:
  void queue(std::size_t bytes) { sender.out.append(std::vector<std::byte>(bytes)); }

  // Returns how many bytes the sender had to send.
  std::size_t transmit(bool arrives) {
    std::size_t sent = 0;
    for (sender.check_timeout(now); sender.has_unsent() || sender.owes_probe();) {
      const Lane::Piece piece = sender.take_piece(now);
      sent += piece.data.size();
      if (arrives) receiver.note_used(receiver.new_bytes(piece, 1 << 20, now).size(), now);
    }
    return sent;
  }

  void acknowledge() {
    now = std::max(now, receiver.next_due());
    sender.on_ack(receiver.received(), receiver.take_gap(now), now);
  }

  // Of so many new lanes, which are never answered.
  int tries_within(Time duration, std::size_t count) {
    std::deque<Lane> lanes;
    while (lanes.size() < count) lanes.emplace_back(*context).out.append(as_bytes("hello"));
    int tries = 0;
    for (const Time end = now + duration; now < end; now += kMillisecond) {
      for (Lane& lane : lanes) {
        for (lane.check_timeout(now); lane.has_unsent(); ++tries) lane.take_piece(now);
      }
    }
    return tries;
  }

  LoneContext context;
  Lane sender{*context};
  Lane receiver{*context};
  Time now = kSecond;
};

TEST_F(Lanes, ALittleIsSentAgainAtOnce) {
  queue(1000);
  transmit(false);
  now = sender.next_due();
  EXPECT_EQ(transmit(true), 1000);
  EXPECT_EQ(receiver.received(), 1000);
}

TEST_F(Lanes, MuchIsNotSentAgainWhileItsAcknowledgementIsOnlyLate) {
  queue(kMuch);
  ASSERT_EQ(transmit(true), kMuch);
  for (int round = 0; round < 5; ++round) {
    now = sender.next_due();
    EXPECT_EQ(transmit(true), 1);
  }
  acknowledge();
  EXPECT_TRUE(sender.out.empty());
  EXPECT_EQ(sender.next_due(), kEndOfTime);
}

TEST_F(Lanes, MuchIsSentAgainOnceAProbeShowsThatItWasLost) {
  queue(kMuch);
  transmit(false);
  now = sender.next_due();
  ASSERT_EQ(transmit(false), 1);
  now = sender.next_due();
  ASSERT_EQ(transmit(true), 1);
  acknowledge();
  EXPECT_EQ(transmit(true), kMuch);
  EXPECT_EQ(receiver.received(), kMuch);
}

// Each try, or its answer, may meet another link that has just died.
TEST_F(Lanes, TriesDoNotGrowRareWhileLinksComeAndGo) {
  EXPECT_LE(tries_within(2 * kSecond, 1), 6);
  context->mending_until = kEndOfTime;
  EXPECT_GE(tries_within(2 * kSecond, 1), 16);
}

TEST_F(Lanes, ManyAtOnceStillBackOffThenAndSoDoThoseOfAStarvedMachine) {
  const int usual = tries_within(2 * kSecond, 500);
  context->mending_until = kEndOfTime;
  EXPECT_LT(tries_within(2 * kSecond, 500), usual + usual / 4);
  context->slowdown = 2;
  EXPECT_EQ(tries_within(2 * kSecond, 500), usual);
}

TEST_F(Lanes, ACutThatLosesAnAcknowledgementIsNotTakenForARoundTrip) {
  const auto timeout_of_an_exchange = [&] {
    queue(2000);
    transmit(true);
    const Time timeout = sender.next_due() - now;
    acknowledge();
    return timeout;
  };
  for (int round = 0; round < 50; ++round) timeout_of_an_exchange();
  const Time usual = timeout_of_an_exchange();

  queue(2000);
  transmit(true);
  for (const Time healed_at = now + 2 * kSecond; now < healed_at; transmit(now >= healed_at)) {
    now = sender.next_due();
  }
  acknowledge();
  timeout_of_an_exchange();
  EXPECT_LT(timeout_of_an_exchange(), 2 * usual);
}

}  // namespace
}  // namespace hearsay::sim
