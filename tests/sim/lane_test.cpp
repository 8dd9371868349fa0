// One direction of a lane, over a path that the test plays: a segment that is late, repeated or
// lost must cost only itself.
#include <gtest/gtest.h>

#include <map>

#include "protocol/sessions/reassembly.hpp"
#include "protocol/sessions/send_stream.hpp"
#include "sim/world/random.hpp"

namespace hearsay::sim::lane_test {
namespace {

constexpr std::size_t kPiece = 4 << 10;
constexpr Time kOneWay = 2 * kMillisecond;
constexpr Time kStep = 100 * kMicrosecond;

class Lanes : public testing::Test {
 protected:
  // The delays of the copies of the segment with this number. With none, it is lost.
  using Fate = std::function<std::vector<Time>(std::size_t number)>;

  void queue(std::size_t records, std::size_t bytes) {
    for (; records > 0; --records) {
      put_record(sender.out, Record::run, [&] {
        sender.out.append(std::vector(bytes - kRecordHeaderBytes, static_cast<std::byte>(queued)));
      });
      ++queued;
    }
    sender.expedite();
  }

  void post(std::multimap<Time, Buffer>& path, const Segment& segment, Time delay) const {
    Buffer& bytes = path.emplace(now + delay, Buffer())->second;
    segment.put_head(bytes);
    bytes.append(segment.piece.data);
  }

  void arrive(const Piece& piece) {
    receiver.note_arrival(piece, now, timing);
    const std::size_t spare = reassembly.spare(0);
    reassembly.release(receiver);
    receiver.accept(piece, spare, [&](Record, Bytes body) {
      EXPECT_EQ(std::ranges::count(body, static_cast<std::byte>(visited)), std::ssize(body));
      ++visited;
      return true;
    });
    reassembly.account(receiver, 0, 0, false, now);
  }

  void step() {
    now += kStep;
    for (; !back.empty() && back.begin()->first <= now; back.erase(back.begin())) {
      Reader in(back.begin()->second.bytes());
      sender.on_ack(Segment::take(in).ack, now, timing);
    }
    for (sender.update(now, timing); sender.has_piece(); ++segments) {
      const MachineId via = sender.way_to_avoid() == 1 ? 2 : 1;
      const Segment segment{.piece = sender.take_piece(via, now, timing)};
      bytes_via[via] += segment.piece.data.size();
      for (const Time delay : fate(segments)) post(there, segment, delay);
    }
    for (; !there.empty() && there.begin()->first <= now; there.erase(there.begin())) {
      Reader in(there.begin()->second.bytes());
      if (marks) receiver.note_queue();
      arrive(Segment::take(in).piece);
    }
    if (receiver.next_due() > now) return;
    Buffer ranges;
    const Segment ack{.ack = receiver.take_ack(now, reassembly.allowance(receiver, 0), ranges)};
    for (const Time delay : ack_fate(acks++)) post(back, ack, delay);
  }

  // Returns how long it took until every record was visited.
  Time finish() {
    const Time start = now;
    while (visited < queued && now < start + 60 * kSecond) step();
    const Time taken = now - start;
    while (sender.kept() != 0 && now < start + 60 * kSecond) step();
    EXPECT_EQ(visited, queued);
    EXPECT_EQ(sender.next_due(), kEndOfTime);
    return taken;
  }

  void run_for(Time duration) {
    for (const Time end = now + duration; now < end;) step();
  }

  // Lets the sender learn the round trip and the receiver's room.
  void SetUp() override {
    for (int round = 0; round < 30; ++round) {
      queue(1, 100);
      finish();
    }
    segments = 0;
    bytes_via = {};
  }

  [[nodiscard]] std::size_t bytes_sent() const { return bytes_via[1] + bytes_via[2]; }
  static std::vector<Time> on_time(std::size_t /*number*/) { return {kOneWay}; }
  static std::vector<Time> lost(std::size_t /*number*/) { return {}; }

  TransportTuning tuning{.largest_piece = kPiece};
  SharedTiming timing{tuning};
  MemoryPlan plan{.geometry = {.max_message_bytes = 1 << 20}, .reassembly_bytes = 4 << 20};
  SendStream sender{false, tuning};
  ReceiveStream receiver;
  Reassembly reassembly{plan, [this](MachineId, std::size_t) -> auto& { return receiver; }};
  bool marks = false;  // Whether relays say that segments met a queue.
  Fate fate = on_time;
  Fate ack_fate = on_time;
  std::multimap<Time, Buffer> there;
  std::multimap<Time, Buffer> back;
  Time now = kSecond;
  std::size_t queued = 0;
  std::size_t visited = 0;
  std::size_t segments = 0;
  std::size_t acks = 0;
  std::array<std::size_t, 3> bytes_via{};
};

// Nothing more is sent that could draw an answer, and the round trip that it knows is long.
TEST_F(Lanes, ALossIsFoundSoonOnceALongQueueHasGoneEvenIfNothingFollowsIt) {
  Time delay = 0;
  fate = [&](std::size_t) { return std::vector{delay}; };
  for (const int ms : {100, 200, 400, 800, 1600, 3200, 3200, 3200}) {
    delay = ms * kMillisecond;
    for (int count = 0; count < 4; ++count, run_for(100 * kMillisecond)) queue(1, 100);
    finish();
  }
  run_for(delay);
  ASSERT_GT(sender.round_trip(), 2 * kSecond);
  fate = lost;
  queue(1, 3000);
  step();
  fate = on_time;
  EXPECT_LT(finish(), 1100 * kMillisecond);
}

TEST_F(Lanes, ALossIsFoundSoonOnceALongQueueHasGone) {
  Time delay = 0;
  fate = [&](std::size_t) { return std::vector{delay}; };
  for (const int ms : {100, 200, 400, 800, 1600, 3200}) {
    delay = ms * kMillisecond;
    for (int count = 0; count < 4; ++count, run_for(100 * kMillisecond)) queue(1, 100);
    finish();
  }
  run_for(delay);
  fate = lost;
  queue(1, 3000);
  step();
  fate = on_time;
  for (int count = 0; count < 3; ++count, run_for(300 * kMillisecond)) queue(1, 100);
  EXPECT_LT(finish(), 500 * kMillisecond);
}

TEST_F(Lanes, SegmentsThatOvertakeEachOtherAreNeitherResentNorHeldUp) {
  Random random(1);
  fate = [&](std::size_t) { return std::vector{kOneWay + random.between(0, 8 * kMillisecond)}; };
  for (int round = 0; round < 100; ++round) {
    queue(20, 3000);
    ASSERT_LE(finish(), kOneWay + 8 * kMillisecond + 2 * kStep);
  }
  EXPECT_EQ(bytes_sent(), 100 * 20 * 3000);
}

TEST_F(Lanes, ARepeatedSegmentIsReadOnce) {
  fate = [](std::size_t) { return std::vector{kOneWay, 3 * kOneWay}; };
  queue(100, 3000);
  finish();
  EXPECT_EQ(bytes_sent(), 100 * 3000);
}

TEST_F(Lanes, OnlyTheLostSegmentIsSentAgainAndByAnotherWay) {
  fate = [](std::size_t number) { return number == 3 ? lost(number) : on_time(number); };
  queue(15, kPiece);
  EXPECT_LT(finish(), 70 * kMillisecond);
  EXPECT_EQ(bytes_via[1], 15 * kPiece);
  EXPECT_EQ(bytes_via[2], kPiece);
}

TEST_F(Lanes, ALittleIsSentAgainWithoutAsking) {
  fate = [](std::size_t number) { return number == 0 ? lost(number) : on_time(number); };
  queue(1, 1000);
  EXPECT_LT(finish(), 60 * kMillisecond);
  EXPECT_EQ(segments, 2);
}

TEST_F(Lanes, MuchIsNotSentAgainWhileItsAcknowledgementIsOnlyLate) {
  fate = [](std::size_t) { return std::vector{2 * kSecond}; };
  queue(15, kPiece);
  finish();
  EXPECT_EQ(bytes_sent(), 15 * kPiece);
}

TEST_F(Lanes, MuchIsSentAgainOnceAProbeShowsThatItWasLost) {
  fate = [](std::size_t number) { return number <= 15 ? lost(number) : on_time(number); };
  queue(15, kPiece);
  finish();
  EXPECT_EQ(bytes_sent(), 2 * 15 * kPiece);
}

TEST_F(Lanes, WhatWentThroughAMachineThatIsGoneIsSentAgainAtOnce) {
  fate = lost;
  queue(5, kPiece);
  step();
  fate = on_time;
  sender.give_up_on([](MachineId via) { return via == 1; });
  EXPECT_LE(finish(), kOneWay + kStep);
}

TEST_F(Lanes, TriesGrowRareUntilAWayIsFound) {
  fate = lost;
  queue(1, 100);
  run_for(3 * kSecond);
  EXPECT_LE(segments, 9);
  fate = on_time;
  sender.end_backoff(now, timing);
  EXPECT_LT(finish(), 60 * kMillisecond);
}

TEST_F(Lanes, ACutThatLosesAnAcknowledgementIsNotTakenForARoundTrip) {
  const Time usual = sender.round_trip();
  ack_fate = lost;
  queue(1, 20'000);
  run_for(2 * kSecond);
  ack_fate = on_time;
  finish();
  EXPECT_LE(sender.round_trip(), usual);
}

TEST_F(Lanes, OnlyALastingDelayLengthensEveryLanesWaits) {
  const auto sample_every_lane = [&] {
    for (int lane = 0; lane < 500; ++lane) timing.note_queueing(60 * kSecond);
    timing.tick(false);
  };
  sample_every_lane();
  EXPECT_EQ(timing.ack_delay(false), tuning.ack_delay);
  for (int tick = 0; tick < 10; ++tick) sample_every_lane();
  EXPECT_GT(timing.ack_delay(false), kSecond);
}

TEST_F(Lanes, TheWindowShrinksForAQueueAndNotForASlowHost) {
  fate = [](std::size_t) { return std::vector{400 * kMillisecond}; };
  const auto window_after_a_while = [&] {
    for (int round = 0; round < 10; ++round) {
      queue(4, 1000);
      finish();
    }
    return sender.window();
  };
  EXPECT_GE(window_after_a_while(), tuning.small_window);
  marks = true;
  EXPECT_LE(window_after_a_while(), tuning.small_window / 8);
  marks = false;
  EXPECT_GE(window_after_a_while(), tuning.small_window);
}

TEST_F(Lanes, OneThatIsBoundByMemoryIsAcknowledgedAtOnce) {
  sender.memory = 6000;
  queue(1, 4000);
  run_for(2 * kOneWay + 2 * kStep);
  EXPECT_EQ(sender.kept(), 0);
}

TEST_F(Lanes, RecordsOfAnySizeComeWholeAndInOrderOverAnyPath) {
  Random random(2);
  fate = ack_fate = [&](std::size_t) {
    std::vector<Time> copies(random.pick({0, 1, 1, 1, 1, 1, 1, 2}));
    for (Time& delay : copies) delay = random.spread(kStep, 100 * kMillisecond);
    return copies;
  };
  for (int round = 0; round < 20; ++round) {
    for (int count = 0; count < 10; ++count) queue(1, random.spread(kRecordHeaderBytes, 100'000));
    finish();
  }
}

}  // namespace
}  // namespace hearsay::sim::lane_test
