// Plays machine 1 to a real node, with records written field by field as
// docs/internals/formats/wire.md gives them. It pins what a node reads, and so what nodes must
// write to understand each other.
#include <gtest/gtest.h>
#include <xxhash.h>

#include "formats/lone_host.hpp"
#include "knowledge/difference.hpp"
#include "protocol/links/greeting.hpp"

namespace hearsay::test {
namespace {

constexpr std::uint64_t kEpoch = 700 * 65536 + 9;
constexpr std::uint64_t kRun = 2;
constexpr std::uint64_t kCopy = 0xc0c1'c2c3'c4c5'c6c7;
constexpr Incarnation kRemote = kEpoch + 3;  // Of worker 1.

struct Var {
  std::uint64_t value;
};
Var step(std::uint64_t from, std::uint64_t to) {
  return {zigzag(static_cast<std::int64_t>(to - from))};
}
using U8 = std::uint8_t;
using U16 = std::uint16_t;

constexpr U8 kOrdinary = 0;
constexpr Var kSentThen{0};  // As the message before.

void add(Buffer& out, Var field) { out.varint(field.value); }
void add(Buffer& out, const Buffer& field) { out.append(field.bytes()); }
void add(Buffer& out, std::string_view field) { out.append(as_bytes(field)); }
void add(Buffer& out, std::integral auto field) { out.fixed(field); }

Buffer fields(const auto&... field) {
  Buffer out;
  (add(out, field), ...);
  return out;
}

Buffer record(std::uint32_t type, const auto&... field) {
  const Buffer body = fields(field...);
  return fields(static_cast<std::uint32_t>(body.size() << 8 | type), body);
}

Buffer section(std::uint64_t number, const auto&... field) {
  const Buffer body = fields(field...);
  return fields(Var{number}, Var{body.size()}, body);
}

// Of a feed, which has told everything until now.
Buffer piece(std::uint64_t from, std::uint64_t to, const auto&... entries) {
  return fields(Var{from}, Var{to - from}, Var{0}, entries...);
}

Buffer unlabelled(std::string_view payload) { return fields(Var{payload.size() * 4}, payload); }

bool contains(Bytes stream, const Buffer& part) {
  return !std::ranges::search(stream, part.bytes()).empty();
}

class ScriptedPeer : public testing::Test {
 protected:
  static constexpr LinkId kLink = 1;

  explicit ScriptedPeer(const Tuning& tuning = {}) : host(tuning) {}
  void TearDown() override {
    EXPECT_EQ(host.node->metrics().malformed_input, meant_to_be_malformed);
  }

  // The two ends share a clock.
  void say(const Buffer& records) {
    const Buffer frame = record(3, host.now, Var{0}, Time{0}, Time{0},
                                Var{host.written[kLink].size()}, Var{0}, Time{0}, U8{0}, Var{0});
    host.node->on_bytes(kLink, fields(frame, records).bytes(), host.now);
    host.step();
  }

  void greet(U8 errand) {
    const Fleet fleet = sample_fleet();
    host.node->on_connected(kLink, host.now);
    const Buffer hello = record(1, U16{7}, U16{7}, fleet.id, Var{1}, Var{0}, Var{kEpoch}, Var{kRun},
                                kCopy, errand, digest_of(fleet), Var{1024}, Var{65536}, host.now,
                                Var{0}, Var{0}, Var{0}, Var{0}, Var{0}, Var{0}, Var{1}, U8{0});
    host.node->on_bytes(kLink, hello.bytes(), host.now);
    host.step();
  }

  // Worker 1 runs, has restarted 3 times, and has 4 unread.
  void join(const Buffer& more_sections = {}) {
    greet(0);
    say(record(4, Var{1}, Var{kEpoch}, Var{kRun}, kCopy, Var{1}, Var{1}, Var{0}, std::uint8_t{1},
               std::uint8_t{0}));
    say(bulletin(2, section(4, life()), more_sections));
  }

  Buffer bulletin(U8 flags, const auto&... sections) {
    return record(6, host.now & ~Time{0xff}, Var{0}, Var{0}, Var{1}, Var{kEpoch}, Var{kRun},
                  Var{++sequence_}, flags, sections...);
  }
  [[nodiscard]] Buffer life() const {
    const Buffer roll =
        fields(Var{1}, U8{1}, step(kEpoch, kRemote), Var{0}, Var{3}, Var{1}, Var{0}, Var{58'000});
    const Buffer signs = fields(Var{1}, U8{0}, Var{20}, Var{4 << 4});
    return fields(clock(), Var{roll.size()}, roll, Var{signs.size()}, signs);
  }
  // An extract: worker 1 has read this message of worker 0, at event 1.
  [[nodiscard]] Buffer reading(std::uint64_t send_count) const {
    const Buffer no_proof = fields(Var{1}, Var{0}, Var{0}, Var{0});
    return fields(Var{0}, U8{0}, Var{1}, local(), Var{0}, Var{1}, no_proof, no_proof, Var{1},
                  Var{1}, step(local(), kRemote), Var{0}, Var{send_count}, Var{32});
  }
  // Worker 1 keeps worker 0's state as of this event.
  [[nodiscard]] Buffer keeping(std::uint64_t event) const {
    return fields(Var{0}, Var{1}, step(kEpoch, kRemote), U8{5}, step(kEpoch, local()), Var{event},
                  Var{0}, Var{30});
  }
  Buffer repair(const Buffer& ask, const auto&... body) {
    return record(38, ask, Var{kEpoch}, Var{kRun}, Var{0}, clock(), body...);
  }

  [[nodiscard]] Var clock() const { return {static_cast<std::uint64_t>(host.now / kMillisecond)}; }
  // Worker 1, whose row had changed so often 40 ms ago.
  static Buffer owner(std::uint64_t own_event, std::uint64_t changes) {
    return fields(Var{1}, Var{1}, step(kEpoch, kRemote), Var{own_event}, Var{changes}, Var{40});
  }
  void list_rows(const auto&... groups) {
    say_in_session(repair(fields(U8{7}, Var{1}, Var{0}), groups...));
  }

  Buffer segment(const Buffer& records, U8 flags = 0) {
    const Identity own = host.identity();
    const Buffer ends = fields(kEpoch, kRun, kCopy, own.epoch, own.run, own.copy);
    const std::uint64_t tag = XXH3_64bits(ends.bytes().data(), ends.size());
    return record(8, U16{1}, U16{0}, U8{1}, flags, tag, Var{generation_}, U8{2 * 2}, Var{0}, Var{8},
                  std::uint32_t{77}, Var{std::exchange(offset, offset + records.size())}, records);
  }
  void say_in_session(const Buffer& records, U8 flags = 0) { say(segment(records, flags)); }

  void start_session_again() {
    ++generation_;
    offset = 0;
    say_in_session({});
  }

  Buffer run(std::uint64_t first, U8 flags, const auto&... rest) {
    return record(32, U16{1}, U16{0}, kOrdinary, local(), step(local(), kRemote), Var{first}, flags,
                  rest...);
  }

  // A row that has only this cell, as the next difference of `writer`.
  Buffer difference(DifferenceWriter& writer, WorkerId column, Stamp stamp) {
    Row row(highs);
    row.set(column, stamp);
    Buffer out;
    writer.write_row(row, out);
    return out;
  }

  [[nodiscard]] Incarnation local() const { return host.worker->incarnation(); }
  [[nodiscard]] ViewReader queries() const { return {host.view(), nullptr}; }
  bool heard(const Buffer& part) {
    for (int tries = 0; tries < 20 && !contains(host.written[kLink].bytes(), part); ++tries)
      say({});
    return contains(host.written[kLink].bytes(), part);
  }

  std::uint64_t meant_to_be_malformed = 0;
  LoneHost host;
  HighsPool highs;
  Bases bases{highs};
  DifferenceWriter lane{bases};
  std::uint64_t offset = 0;  // Of the next piece.

 private:
  std::uint64_t generation_ = 0;
  std::uint64_t sequence_ = 0;
};

TEST_F(ScriptedPeer, BulletinsGiveLives) {
  join();
  const Presence presence = queries().presence(1, host.now);
  EXPECT_EQ(presence.incarnation, kRemote);
  EXPECT_EQ(presence.cause, Cause::none);
  EXPECT_EQ(presence.restarts, 3U);
  EXPECT_EQ(presence.unread, 4U);

  EXPECT_TRUE(heard(record(5, std::uint64_t{2})));
  say(record(5, std::uint64_t{1}));
  EXPECT_TRUE(heard(fields(Var{0}, Var{host.identity().epoch}, Var{host.identity().run})));
}

TEST_F(ScriptedPeer, ARunIsQueuedAndAnswered) {
  join();
  say_in_session(run(1, 4 | 2, difference(lane, 1, {kRemote, 9}), step(0, 8), step(0, 40),
                     kSentThen, unlabelled("hi"), step(8, 9), step(40, 42), kSentThen,
                     Var{8 * 4 + 1}, std::uint64_t{77}));
  const Message first = host.worker->try_receive(host.now).value();
  EXPECT_EQ(as_text(first.payload), "hi");
  EXPECT_EQ(first.stamp, (Stamp{kRemote, 8}));
  EXPECT_TRUE(first.news.exact);
  const Message second = host.worker->try_receive(host.now).value();
  EXPECT_EQ(second.id, (MessageId{1, 0, kRemote, 2}));
  EXPECT_EQ(second.send_count, 42U);
  EXPECT_EQ(second.tag, 77U);
  EXPECT_EQ(host.worker->knows(1), (Stamp{kRemote, 9}));

  ASSERT_TRUE(host.worker->confirm(first.id));
  std::ignore = host.worker->take_ring();
  EXPECT_TRUE(heard(record(33, U16{1}, U16{0}, kOrdinary, local(), U8{0}, step(local(), kRemote),
                           step(0, 2), Var{0}, step(2, 1))));
}

TEST_F(ScriptedPeer, AnEarlyPieceIsKeptAndAcknowledgedAsARange) {
  join();
  const Buffer first = run(1, 4, step(0, 1), step(0, 1), kSentThen, Var{0});
  const Buffer second = run(2, 0, step(0, 1), step(0, 2), kSentThen, Var{0});
  offset = first.size();
  say_in_session(second);
  EXPECT_TRUE(heard(fields(Var{0}, Var{2}, Var{first.size()}, Var{second.size()})));
  EXPECT_FALSE(host.worker->try_receive(host.now));
  offset = 0;
  say_in_session(first);
  for (const std::uint64_t number : {1, 2})
    EXPECT_EQ(host.worker->try_receive(host.now).value().id.number, number);
}

TEST_F(ScriptedPeer, SlicesMakeUpSegmentsAndNothingElse) {
  join();
  const Buffer whole = segment(run(1, 4, step(0, 1), step(0, 1), kSentThen, unlabelled("hi")));
  say(record(14, as_text(whole.bytes().first(10))));
  say(bulletin(2, section(4, life())));
  EXPECT_FALSE(host.worker->try_receive(host.now));
  say(record(14, as_text(whole.bytes().subspan(10))));
  EXPECT_EQ(as_text(host.worker->try_receive(host.now).value().payload), "hi");
  say(record(14, record(14)));
  meant_to_be_malformed = 1;
}

TEST_F(ScriptedPeer, AMachineRowStandsInForADifference) {
  join();
  DifferenceWriter link(bases);
  say(record(7, U8{1}, difference(link, 1, {kRemote, 11})));
  say_in_session(run(1, 4 | 3, step(0, 11), step(0, 1), kSentThen, Var{0}), 2);
  EXPECT_FALSE(host.worker->try_receive(host.now).value().news.exact);
  EXPECT_EQ(host.worker->knows(1), (Stamp{kRemote, 11}));
}

TEST_F(ScriptedPeer, AStatusGivesOutcomes) {
  join();
  for (int count = 0; count < 3; ++count) ASSERT_TRUE(host.worker->try_send(1, {}, host.now));
  ASSERT_TRUE(heard(fields(U16{0}, U16{1}, kOrdinary, kRemote, step(kRemote, local()), Var{1})));
  say_in_session(record(33, U16{0}, U16{1}, kOrdinary, kRemote, U8{3 * 2}, step(kRemote, local()),
                        step(0, 3), Var{0}, step(3, 1), Var{0}, step(3, 2)));
  std::vector<Fate> fates;
  for (const Outcome& outcome : host.worker->ledger().outcomes()) fates.push_back(outcome.fate);
  EXPECT_EQ(fates, (std::vector{Fate::delivered, Fate::unknown, Fate::not_delivered}));
}

TEST_F(ScriptedPeer, AnExpiredMessageIsSkippedAndItsFateIsTold) {
  join();
  const auto past = static_cast<std::uint64_t>(host.now / kMicrosecond - 1);
  say_in_session(run(1, 4 | 32, step(0, 1), step(0, 1), kSentThen, step(0, past), Var{0},
                     step(1, 1), step(1, 2), kSentThen, step(past, 0), Var{0}));
  const Message message = host.worker->try_receive(host.now).value();
  EXPECT_EQ(message.id.number, 2U);
  ASSERT_TRUE(host.worker->confirm(message.id));
  EXPECT_TRUE(heard(record(33, U16{1}, U16{0}, kOrdinary, local(), U8{16}, step(local(), kRemote),
                           step(0, 2), Var{0}, Var{0}, Var{0}, step(2, 1))));

  say_in_session(
      record(40, U16{1}, U16{0}, kOrdinary, local(), kRemote, std::uint64_t{0}, Var{0}, Var{0}));
  EXPECT_TRUE(heard(record(41, U16{1}, U16{0}, kOrdinary, local(), kRemote, std::uint64_t{2},
                           Var{0}, step(2, 1), U8{1})));
}

TEST_F(ScriptedPeer, BulletinsGiveHealth) {
  const Buffer backlog = fields(Var{5}, Var{3000}, std::int32_t{-7 * 60}, Var{1}, Var{0}, Var{4});
  const Buffer crashes = fields(step(kRemote, kRemote - 1), Var{900}, Var{500}, Var{3}, Var{3});
  join(section(3,
               piece(0, 1, Var{1}, kRemote, Var{0}, U8{1 | 2 | 4}, Var{60'000}, backlog, crashes)));
  const Health health = queries().health(host.now);
  EXPECT_NEAR(health.busy.at(0).remaining.count(), 60 * kSecond, 100 * kMillisecond);
  EXPECT_NEAR(health.backlogs.at(0).oldest_unread.count(), 3 * kSecond, 100 * kMillisecond);
  EXPECT_EQ(health.backlogs[0].unread, 5U);
  EXPECT_EQ(health.backlogs[0].growth, -7);
  EXPECT_EQ(health.backlogs[0].feeders.at(0).unread, 4U);
  EXPECT_EQ(health.crash_loops.at(0).crashes, 3U);
}

TEST_F(ScriptedPeer, AsksNominationsAndRowsAreUnderstood) {
  join();
  say_in_session(fields(
      record(34, U16{1}, U16{0}, kOrdinary, Binding{77}, Var{0}, Var{0}, Var{0}, Var{0}),
      record(35, Var{kEpoch}, clock(), Var{1}, Var{0}, U8{1}, kRemote, Var{12}, Var{2}, Var{1}),
      record(36, Var{kEpoch}, Var{1}, Var{1}, step(kEpoch, kRemote), Var{12}, Var{0},
             difference(lane, 0, {local(), 1}))));
  EXPECT_EQ(queries().knows(1, 1, host.now).stamp, (Stamp{kRemote, 12}));
  EXPECT_EQ(queries().knows(1, 0, host.now).stamp, (Stamp{local(), 1}));
  EXPECT_TRUE(heard(record(33, U16{1}, U16{0}, kOrdinary, Binding{77}, U8{4 * 2}, step(77, 0),
                           Var{0}, Var{0}, Var{0})));
}

TEST_F(ScriptedPeer, ListsGiveRowsAndOneThatIsLeftOutIsAskedFor) {
  join();
  list_rows(U8{2}, owner(13, 21), std::uint64_t{0});
  EXPECT_EQ(queries().knows(1, 1, host.now).stamp, (Stamp{kRemote, 13}));
  list_rows(U8{1}, owner(14, 22), difference(lane, 0, {local(), 2}));
  EXPECT_EQ(queries().knows(1, 0, host.now).stamp, (Stamp{local(), 2}));
  EXPECT_NEAR(queries().knows(1, 0, host.now).age.count(), 42 * kMillisecond, 30 * kMillisecond);

  list_rows(U8{0}, owner(14, 23));
  const Buffer ask = fields(U8{1}, Var{1}, Var{4 * ((kRun << 44) + 22) + 1});
  ASSERT_TRUE(heard(ask));
  say_in_session(repair(ask, U8{1}, owner(14, 23), difference(lane, 0, {local(), 3})));
  EXPECT_EQ(queries().knows(1, 0, host.now).stamp, (Stamp{local(), 3}));
}

TEST_F(ScriptedPeer, ARowWhoseBaseIsNotHereIsAskedFor) {
  join();
  list_rows(U8{1}, owner(14, 22), difference(lane, 0, {local(), 2}));
  list_rows(U8{2}, owner(15, 23), std::uint64_t{77});
  EXPECT_EQ(queries().knows(1, 1, host.now).stamp, (Stamp{kRemote, 14}));
  EXPECT_TRUE(heard(fields(U8{1}, Var{1}, Var{4 * ((kRun << 44) + 22) + 1})));
}

TEST_F(ScriptedPeer, ClaimsAndAnswersGiveReaders) {
  join();
  say_in_session(record(80, Var{kEpoch}, clock(), reading(6)));
  const Freshest freshest = queries().freshest(0, {}, host.now);
  ASSERT_EQ(freshest.readers.size(), 1U);
  EXPECT_EQ(freshest.readers[0].stamp, (Stamp{local(), 1}));
  EXPECT_EQ(freshest.readers[0].send_count, 6U);
  say_in_session(record(82, Var{900}, U8{1}, Var{kEpoch}, clock(), reading(9)));
  EXPECT_EQ(queries().freshest(0, {}, host.now).readers[0].send_count, 9U);
}

TEST_F(ScriptedPeer, ACanvassIsAnsweredAndAWishGetsStandings) {
  join();
  say_in_session(run(1, 4 | 2, difference(lane, 1, {kRemote, 9}), step(0, 9), step(0, 40),
                     kSentThen, unlabelled("hi")));
  ASSERT_TRUE(host.worker->try_receive(host.now));
  say_in_session(record(81, Var{77}, Var{1}, Var{0}));
  EXPECT_TRUE(heard(fields(Var{77}, U8{1}, Var{host.identity().epoch})));
  EXPECT_TRUE(heard(fields(Var{1}, Var{0}, step(kRemote, local()), Var{0}, Var{40})));
  say_in_session(fields(record(80, Var{kEpoch}, clock(), reading(6)), record(83, Var{1 + 2})));
  EXPECT_TRUE(heard(fields(Var{1}, Var{1}, step(local(), kRemote), Var{0}, Var{6})));
}

TEST_F(ScriptedPeer, APiecePastAGapCountsAtOnceAndAnOlderRepairDoesNotUndoIt) {
  join(section(2, piece(0, 1, keeping(1))));
  const auto kept = [&] { return queries().freshest(0, {}, host.now).keepers[0].stamp.event; };
  EXPECT_EQ(kept(), 1U);
  say(bulletin(1, section(2, piece(2, 3, keeping(3)))));
  EXPECT_EQ(kept(), 3U);
  const Buffer ask = fields(U8{2}, Var{0}, Var{1});
  ASSERT_TRUE(heard(record(37, ask)));
  say_in_session(repair(ask, Var{2}, piece(1, 2, keeping(2))));
  EXPECT_EQ(kept(), 3U);
}

TEST_F(ScriptedPeer, PagesThatReachTheTailMakeAFeedWholeThoughItKeepsGrowing) {
  join(section(2, piece(0, 1, keeping(1))));
  const auto keeper = [&] { return queries().freshest(0, {}, host.now).keepers[0]; };
  for (const Time end = host.now + kSecond; host.now < end + 2 * kTick;)
    say(bulletin(2, section(4, life()), section(2, piece(2, 2))));
  say_in_session(repair(fields(U8{2}, Var{0}, Var{1}), Var{3}, piece(1, 2)));
  EXPECT_TRUE(keeper().behind) << "the page may have left out a key that moved to version 3";
  say(bulletin(1, section(2, piece(2, 3, keeping(3)))));
  EXPECT_FALSE(keeper().behind);
  EXPECT_EQ(keeper().stamp.event, 3U);
}

TEST_F(ScriptedPeer, AKeeperIsMarkedWhileItsFeedHasAGap) {
  join(section(2, piece(0, 1, keeping(1))));
  const auto ask = [&] { return queries().freshest(0, {}, host.now); };
  EXPECT_LT(ask().keepers[0].feed_age.count(), 100 * kMillisecond);
  for (const Time end = host.now + kSecond; host.now < end + 2 * kTick;)
    say(bulletin(2, section(4, life()), section(2, piece(2, 2))));
  EXPECT_TRUE(ask().keepers[0].behind);
  EXPECT_FALSE(ask().holders[0].behind);
  EXPECT_EQ(ask().machines_behind, 1U);
  say_in_session(repair(fields(U8{2}, Var{0}, Var{1}), Var{2}, piece(1, 2, keeping(2))));
  EXPECT_FALSE(ask().keepers[0].behind);
}

// As after an agent has asked for all of a feed again: the view vouches for more than it holds. The
// page answers an earlier ask, and is older than the changes that have come since.
TEST_F(ScriptedPeer, AnOldPageDoesNotPutBackAKeepersClaimThatHasEnded) {
  join(section(2, piece(2, 3, keeping(2))));
  host.view().header->feeds[1].keepers.store(host.now);
  const Buffer from_the_start = fields(U8{2}, Var{0}, Var{0});
  say_in_session(repair(from_the_start, Var{1}, Var{0}, Var{1}, Var{1500}, keeping(1)));
  for (const Holder& keeper : queries().freshest(0, {}, host.now).keepers)
    EXPECT_TRUE(keeper.stamp.event == 2 || keeper.behind);
  say_in_session(repair(from_the_start, Var{3}, piece(0, 3, keeping(2))));
  EXPECT_EQ(queries().freshest(0, {}, host.now).keepers[0].stamp.event, 2U);
}

// Worker 1 loses its place among the keepers of worker 2 while it is silent, so the agent asks for
// all of the feed when it is back.
class ScriptedPeerInRetake : public ScriptedPeer {
 protected:
  // Leaves the feed at version 8.
  void crowd_out() {
    join(section(2, piece(0, 1, keeping(1))));
    for (const Time end = host.now + 2 * kSecond; host.now < end;) say({});
    for (const std::uint64_t keeper : {1, 3, 4, 5, 6, 7, 8}) {
      crowd.append(fields(Var{2}, Var{keeper}, step(kEpoch, kRemote), U8{5}, step(kEpoch, kRemote),
                          Var{keeper}, Var{0}, Var{30})
                       .bytes());
    }
    say(bulletin(1, section(2, piece(1, 8, crowd))));
  }
  void come_back(std::uint64_t version) {
    for (int tick = 0; tick < 4; ++tick) say_keepers(piece(version, version));
    ASSERT_TRUE(heard(record(37, ask)));
  }
  void say_keepers(const Buffer& news) { say(bulletin(2, section(4, life()), section(2, news))); }
  Holder keeper() { return queries().freshest(0, {}, host.now).keepers[0]; }

  const Buffer ask = fields(U8{2}, Var{0}, Var{0});
  Buffer crowd;
};

// The page leaves a key to a later one.
TEST_F(ScriptedPeerInRetake, BulletinsThatAPageHasOvertakenDoNotRenewAFeedsAge) {
  crowd_out();
  come_back(8);
  const Time replaced_at = host.now;
  say_in_session(repair(ask, Var{10}, piece(0, 9, crowd)));
  for (int tick = 0; tick < 4; ++tick) say({});
  say_keepers(piece(8, 9, keeping(2)));
  EXPECT_TRUE(keeper().stamp.event == 2 || keeper().feed_age.count() >= host.now - replaced_at);
  say_keepers(piece(9, 10, keeping(3)));
  EXPECT_EQ(keeper().stamp.event, 3U);
  EXPECT_LT(keeper().feed_age.count(), 2 * kTick);
}

TEST_F(ScriptedPeerInRetake, ABulletinThatAnEarlierRepairOvertookPutsNothingBack) {
  crowd_out();
  say_in_session(repair(fields(U8{2}, Var{0}, Var{8}), Var{10}, piece(8, 10, keeping(3))));
  come_back(8);
  say_keepers(piece(8, 9, keeping(2)));
  EXPECT_EQ(keeper().stamp.event, 3U);
}

// Its time is placed by a later bulletin than the one that the view goes by, so it can look newer.
TEST_F(ScriptedPeerInRetake, APageFromBeforeItPutsNothingBack) {
  crowd_out();
  say(bulletin(1, section(2, piece(8, 9, keeping(2)))));
  come_back(9);
  for (int tick = 0; tick < 2; ++tick) say({});
  say_in_session(repair(ask, Var{8}, piece(0, 1, keeping(1))));
  say_keepers(piece(9, 9));
  EXPECT_EQ(keeper().stamp.event, 2U);
}

// What a later version may add: records, topics, flags, and fields at the end of a record.
TEST_F(ScriptedPeer, RecordsThatAreNotKnownAreSkipped) {
  join();
  say(record(199, "between neighbours"));
  const Buffer ask = fields(U8{200}, Var{0}, Var{0});
  say_in_session(fields(record(200, "in a session"), record(37, ask), repair(ask, "an answer"),
                        run(1, 4, step(0, 1), step(0, 1), kSentThen, unlabelled("hi"))));
  EXPECT_EQ(as_text(host.worker->try_receive(host.now).value().payload), "hi");
}

TEST_F(ScriptedPeer, SectionsFlagsAndFieldsThatAreNotKnownAreSkipped) {
  join();
  say(bulletin(2 | 8, section(900, "a topic"), section(4, life(), "a field"), section(9),
               section(2, piece(0, 1, keeping(1)))));
  EXPECT_EQ(queries().freshest(0, {}, host.now).keepers[0].stamp.event, 1U);
  say(record(12, Var{host.identity().epoch + 1}, "a field"));
  EXPECT_TRUE(host.node->failure());
}

TEST_F(ScriptedPeer, ARelayPassesOnWhatItDoesNotKnow) {
  join();
  say(record(5, std::uint64_t{1 << 2}));
  constexpr LinkId kOther = 2;
  const Fleet fleet = sample_fleet();
  host.node->on_connected(kOther, host.now);
  const Buffer hello =
      record(1, Levels().oldest, Levels().newest, fleet.id, Var{2}, Var{0}, Var{kEpoch}, Var{kRun},
             kCopy, U8{0}, digest_of(fleet), Var{1024}, Var{65536}, host.now, Var{0}, Var{0},
             Var{0}, Var{0}, Var{0}, Var{0}, Var{2}, U8{0}, "a field");
  const Buffer head = fields(Var{2}, Var{kEpoch}, Var{kRun}, Var{1});
  const Buffer news = fields(head, U8{1 | 8}, section(900, "a topic"));
  host.node->on_bytes(
      kOther, fields(hello, record(6, host.now & ~Time{0xff}, Var{0}, Var{0}, news)).bytes(),
      host.now);
  EXPECT_TRUE(heard(news));
}

TEST_F(ScriptedPeer, AnAskThatIsLostWithItsSessionIsRepeatedAtOnce) {
  join(section(2, piece(4, 5, keeping(1))));
  const Buffer ask = record(37, U8{2}, Var{0}, Var{0});
  ASSERT_TRUE(heard(ask));
  const std::size_t before = host.written[kLink].size();
  start_session_again();
  const Buffer& written = host.written[kLink];
  EXPECT_TRUE(contains(written.bytes().subspan(before), fields(Var{0}, ask)));
}

TEST_F(ScriptedPeer, AListOfRowsInAnUnknownFormIsRefused) {
  join();
  list_rows(U8{3}, owner(12, 20), difference(lane, 0, {local(), 1}));
  EXPECT_EQ(queries().knows(1, 0, host.now).stamp, Stamp{});
  meant_to_be_malformed = 1;
}

TEST_F(ScriptedPeer, AWitnessVotes) {
  greet(3);
  EXPECT_TRUE(
      heard(record(9, Var{0}, Var{era_of(host.identity().epoch)}, host.identity().copy, Var{0})));
  say(record(9, Var{1}, Var{900}, std::uint64_t{7}, Var{0}));
  say(record(10, Var{800}));
  EXPECT_TRUE(heard(record(11, Var{800}, U8{1}, Var{900})));
  say(record(10, Var{901}));
  EXPECT_TRUE(heard(record(11, Var{901}, U8{0}, Var{901})));
}

TEST_F(ScriptedPeer, AnOlderCopyGivesWay) {
  greet(0);
  say(record(12, Var{host.identity().epoch + 1}));
  ASSERT_TRUE(host.node->failure());
  EXPECT_EQ(host.node->failure()->code, Errc::superseded);
}

// A later version's agent takes over the spill files, and must agree on their checksum.
TEST_F(ScriptedPeer, ASpilledLetterIsAsDocumented) {
  join();
  const std::string payload(1000, 'x');
  for (std::uint64_t number = 1; host.spilled.empty() && number < 100; ++number) {
    say_in_session(run(number, 4, step(0, 1), step(0, number), kSentThen, unlabelled(payload)));
  }
  ASSERT_GE(host.spilled.size(), 64 + payload.size());
  const Bytes letter = host.spilled.bytes();
  const std::uint64_t seed = XXH3_64bits(payload.data(), payload.size()) ^ local();
  EXPECT_EQ(Reader(letter).fixed<std::uint32_t>(),
            static_cast<std::uint32_t>(XXH3_64bits_withSeed(letter.data() + 4, 60, seed)));
  EXPECT_EQ(as_text(letter.subspan(64, payload.size())), payload);
}

}  // namespace
}  // namespace hearsay::test
