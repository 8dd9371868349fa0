// Each rule of the checker must fail on a record doctored to break it, and no other rule may.
#include <gtest/gtest.h>

#include <algorithm>
#include <hearsay/worker.hpp>

#include "check/digest.hpp"
#include "check/verdict.hpp"

namespace hearsay::chaos {
namespace {

using Entries = std::vector<Entry>;

constexpr Word kA = 0;
constexpr Word kB = 1;
constexpr Word kC = 2;
constexpr Word kDelivered = static_cast<Word>(Fate::delivered);
constexpr Word kNotDelivered = static_cast<Word>(Fate::not_delivered);
constexpr Word kUnknown = static_cast<Word>(Fate::unknown);
constexpr Word kCrashed = static_cast<Word>(Cause::crashed);

constexpr Micros at(Micros ms) { return 1000 * kSecond + ms * kMillisecond; }

void append(Entries& entries, const Entries& more) {
  entries.insert(entries.end(), more.begin(), more.end());
}

// A life from `from` to `to` ms, in which the worker calls the library throughout.
Entries life(Word worker, Word incarnation, Micros from, Micros to, const Entries& body) {
  Entries entries{Opening{at(from), worker}, Opened{at(from), incarnation, worker, 0}};
  for (Micros ms = from; ms <= to; ms += 100) entries.emplace_back(Alive{at(ms), 1});
  append(entries, body);
  return entries;
}

Knows knows(Micros ms, Word subject, Stamp stamp) { return {at(ms), at(ms), subject, stamp}; }

Entries ending(Word error = 0) { return {LoadEnded{at(9000)}, Closed{at(9900), error}}; }

// A (10) sends four messages to B (20), and dies at 2 s. B reads three, confirms two, and dies at
// 3 s. A's successor (11) is told that the third is unknown and the fourth not delivered. C (30)
// watches. At the end, each of the three living workers has a message delivered.
class Checker : public testing::Test {
 protected:
  Checker() {
    a1 = life(kA, 10, 0, 2000,
              {Sent{at(100), kB, 1}, Sent{at(110), kB, 2}, Reached{{10, 3}, 1},
               knows(500, kA, {10, 3}), Sent{at(600), kB, 3}, Sent{at(610), kB, 4},
               Reached{{10, 5}, 1}, Told{kB, {10, 1}, {10, 1}, kDelivered}});
    b1 = life(kB, 20, 0, 3000,
              {Received{kA, {10, 1}, 1, 1}, Received{kA, {10, 2}, 2, 1},
               Carried{kA, kA, {10, 3}, {10, 3}}, knows(550, kA, {10, 3}), Confirming{kA, {10, 2}},
               Received{kA, {10, 3}, 3, 1}, knows(2500, kA, {10, 4})});
    a2 = life(kA, 11, 5000, 9900,
              {Told{kB, {10, 3}, {10, 3}, kUnknown}, Told{kB, {10, 4}, {10, 99}, kNotDelivered},
               Sent{at(9500), kB, 1}, Told{kB, {11, 1}, {11, 1}, kDelivered},
               Received{kC, {30, 1}, 1, 1}, Confirming{kC, {30, 1}}});
    b2 = life(
        kB, 21, 5000, 9900,
        {knows(5100, kB, {21, 1}), Received{kA, {11, 1}, 1, 1}, Confirming{kA, {11, 1}},
         Sent{at(9500), kC, 1}, Told{kC, {21, 1}, {21, 1}, kDelivered}, knows(9800, kB, {21, 1})});
    c = life(kC, 30, 0, 9900,
             {knows(400, kA, {10, 2}), Claimed{at(520), Query::knows, kA, {10, 3}, kB, 20},
              Claimed{at(2400), Query::reader, kA, {10, 4}, kB, 20, 3}, Polled{at(1000), at(1000)},
              Judged{at(4500), at(4500), kA, kCrashed, 10}, Judged{at(8500), at(8500), kB, 0, 21},
              Sent{at(9500), kA, 1}, Told{kA, {30, 1}, {30, 1}, kDelivered},
              Received{kB, {21, 1}, 1, 1}, Confirming{kB, {21, 1}}});
    for (Entries* last : {&a2, &b2, &c}) append(*last, ending());
    supervisor = {Resident{Role::agent, 0, 100, 100}};
  }

  template <class T>
  static T& nth(Entries& entries, std::size_t index = 0) {
    for (Entry& entry : entries) {
      if (std::holds_alternative<T>(entry) && index-- == 0) return std::get<T>(entry);
    }
    throw std::logic_error("no such entry");
  }

  template <class T>
  static void erase_all(Entries& entries) {
    std::erase_if(entries, [](const Entry& entry) { return std::holds_alternative<T>(entry); });
  }

  std::vector<Life> lives(ChannelSample sample = {}) {
    std::vector<Life> result;
    for (const Entries* entries : {&a1, &b1, &a2, &b2, &c, &supervisor}) {
      Digester digester(sample);
      for (const Entry& entry : *entries) digester.add(entry);
      result.push_back(std::move(digester).finish());
    }
    return result;
  }

  void expect_violations(const std::vector<Rule>& rules) {
    const std::vector<Life> all = lives();
    const Findings findings = judge(all, circumstances);
    EXPECT_EQ(findings.violated(), rules) << report(all, findings);
  }

  Entries a1, b1, a2, b2, c, supervisor;
  Circumstances circumstances{.calm = 2 * kSecond};
};

TEST_F(Checker, AnHonestRecordPassesAndExercisesEveryRule) {
  circumstances.sound = 3 * kSecond;
  append(c, {Named{at(3500), at(3500), kB, 20}, Flushed{}, Dated{kA, 10, 10}, TimedOut{5, 5},
             Refused{kB, 200}});
  nth<Sent>(c).time = at(8500);
  nth<Alive>(a2, 41).reading = nth<Alive>(a2, 42).reading = 0;
  expect_violations({});
  const Findings findings = judge(lives(), circumstances);
  for (std::size_t rule = 0; rule < kRuleNames.size(); ++rule) {
    // These are only checked once something has gone wrong.
    if (static_cast<Rule>(rule) == Rule::no_crash) continue;
    if (static_cast<Rule>(rule) == Rule::unknown_only_if_read) continue;
    if (static_cast<Rule>(rule) == Rule::unknown_needs_an_end) continue;
    if (static_cast<Rule>(rule) == Rule::rejection_spares_others) continue;
    if (static_cast<Rule>(rule) == Rule::expiry_keeps_taking_sends) continue;
    if (static_cast<Rule>(rule) == Rule::failure_waits_its_time) continue;
    if (static_cast<Rule>(rule) == Rule::backlog_is_kept) continue;
    if (static_cast<Rule>(rule) == Rule::failure_is_told_again) continue;
    // These need only workers to have been hurt for longer, as in `Freshness`.
    if (static_cast<Rule>(rule) == Rule::rows_keep_up) continue;
    if (static_cast<Rule>(rule) == Rule::freshest_lacks_nothing) continue;
    if (static_cast<Rule>(rule) == Rule::row_has_its_age) continue;
    if (static_cast<Rule>(rule) == Rule::old_state_is_listed) continue;
    if (static_cast<Rule>(rule) == Rule::new_state_is_not_listed) continue;
    // These need messages that expire or are purged.
    if (static_cast<Rule>(rule) == Rule::expired_is_not_received) continue;
    if (static_cast<Rule>(rule) == Rule::purged_is_not_received) continue;
    if (Rule(rule) >= Rule::request_is_taken_once && Rule(rule) <= Rule::wait_is_not_understated)
      continue;
    // `KeptState` has these.
    if (Rule(rule) >= Rule::keeper_held && Rule(rule) <= Rule::copied_state_survives) continue;
    EXPECT_GT(findings.tallies[rule].checked, 0U) << kRuleNames[rule];
  }
}

// A's first life publishes twice, and the first version gets its copies. Its second publishes once,
// and C holds an event of it. C fetches before and after that, and B asks for the keepers.
class KeptState : public Checker {
 protected:
  KeptState() {
    circumstances.sound = 3500 * kMillisecond;
    append(a1, {Publishing{71}, Published{at(300), {10, 2}, 71}, Copied{at(400), {10, 2}},
                Publishing{72}});
    append(a2, {Resuming{1}, Publishing{73}, Published{at(7000), {11, 1}, 73},
                Copied{at(9500), {11, 1}}});
    append(c, {Fetched{at(6000), at(6010), kA, {10, 2}, 71}, HoldCalled{at(5600), kA, {11, 1}},
               Fetched{at(7100), at(7110), kA, {11, 1}, 73}});
    append(b2,
           {KeeperNamed{kA, kC, 30, {11, 1}, at(7500)}, BestKept{at(8000), at(8000), kA, {11, 1}}});
  }
};

TEST_F(KeptState, AnHonestRecordPassesAndExercisesItsRules) {
  expect_violations({});
  const Findings findings = judge(lives(), circumstances);
  for (auto rule = std::size_t(Rule::keeper_held); Rule(rule) <= Rule::copied_state_survives;
       ++rule)
    EXPECT_GT(findings.tallies[rule].checked, 0U) << kRuleNames[rule];
}

TEST_F(KeptState, AVersionIsNamedTwice) {
  a2.emplace_back(Published{at(9000), {11, 1}, 73});
  expect_violations({Rule::events_rise});
}

TEST_F(KeptState, ATickIsNotAboveTheLastVersion) {
  append(a2, {Published{at(9000), {11, 2}, 74}, Reached{{11, 2}, 1}});
  expect_violations({Rule::events_rise});
}

TEST_F(KeptState, OnlyAMadeUpStampMayBeWithheld) {
  c.emplace_back(HoldCalled{at(8800), kA, {}});
  b2.emplace_back(KeeperNamed{kA, kC, 30, {}, at(8900)});
  expect_violations({Rule::keeper_held});
  nth<HoldCalled>(c, 1) = {at(8800), kA, {11, 201}, 1};
  expect_violations({});
}

TEST_F(KeptState, AKeeperOfWhatItNeverHeld) {
  nth<KeeperNamed>(b2).stamp.event = 2;
  expect_violations({Rule::keeper_held});
}

TEST_F(KeptState, AKeeperThatHadLetGoBeforeItsFeedsAge) {
  append(c, {HoldCalled{at(7200), kA, {}}, HoldMade{at(7210), kA}});
  expect_violations({Rule::keeper_has_its_age});
  nth<KeeperNamed>(b2).kept_at = at(7100);
  expect_violations({});
}

TEST_F(KeptState, AKeeperThatIsLeftOutIsFoundBehindLaterClaimsAndOnAnotherClock) {
  nth<BestKept>(b2).stamp = {10, 3};
  append(b2, {HoldCalled{at(5700), kA, {10, 3}}, HoldCalled{at(5800), kA, {11, 1}},
              HoldCalled{at(5900), kA, {}}});
  expect_violations({Rule::keepers_keep_up});
  nth<HoldCalled>(c).time = at(6050);
  expect_violations({});
  for (const Micros time : {at(5000), at(6000), at(7000), at(8000)}) {
    append(supervisor,
           {Offset{time, kA, 0, 0}, Offset{time, kB, 0, 0}, Offset{time, kC, -60'000, -60'000}});
  }
  expect_violations({Rule::keepers_keep_up});
}

TEST_F(KeptState, AKeeperThatIsLeftOut) {
  nth<BestKept>(b2).stamp = {};
  expect_violations({Rule::keepers_keep_up});
  c.emplace_back(HoldCalled{at(7900), kA, {}});
  expect_violations({});
}

TEST_F(KeptState, AVersionWithAnothersBytes) {
  nth<Fetched>(c).checksum = 72;
  expect_violations({Rule::fetched_was_published});
  // The publisher died in that call.
  nth<Fetched>(c).stamp.event = 6;
  expect_violations({});
}

TEST_F(KeptState, AVersionThatHadBeenReplaced) {
  nth<Fetched>(c, 1) = {at(7100), at(7110), kA, {10, 2}, 71};
  expect_violations({Rule::fetch_is_the_newest});
}

TEST_F(KeptState, AVersionThatIsLostAfterItsCopiesExisted) {
  nth<Fetched>(c).stamp = {};
  expect_violations({Rule::saved_state_is_never_denied, Rule::copied_state_survives});
  nth<Fetched>(c).out_of_reach = 1;
  expect_violations({Rule::copied_state_survives});
  erase_all<Copied>(a1);
  expect_violations({});
}

TEST_F(KeptState, ASavedVersionIsDeniedInTheMidstOfFaults) {
  c.emplace_back(Fetched{at(3000), at(3010), kA, {}, 0});
  expect_violations({Rule::saved_state_is_never_denied});
  nth<Fetched>(c, 2).out_of_reach = 1;
  expect_violations({});
}

TEST_F(KeptState, ARetiredWorkersStateIsOwedUntilThen) {
  c.emplace_back(Fetched{at(3000), at(3010), kA, {}, 0});
  circumstances.retired_at[kA] = at(3020);
  expect_violations({Rule::saved_state_is_never_denied});
  circumstances.retired_at[kA] = at(3000);
  expect_violations({});
}

TEST_F(KeptState, OnlyTheLossOfThreeDisksSinceItWasPublishedExcusesThat) {
  c.emplace_back(Fetched{at(3000), at(3010), kA, {}, 0});
  for (Entries* life : {&a2, &b2}) nth<Opened>(*life).earlier_outcomes_lost = 1;
  append(supervisor, {DiskLost{at(0) - 1, kC}, DiskLost{at(2500), kA}, DiskLost{at(2500), kB}});
  expect_violations({Rule::saved_state_is_never_denied});
  supervisor.emplace_back(DiskLost{at(2600), kC});
  expect_violations({});
}

TEST_F(KeptState, AMovedWorkersSavedVersionIsStillOutOfReachAtTheEnd) {
  circumstances.exempt_workers = {kA};
  c.emplace_back(Fetched{at(7500), at(7510), kA, {}, 0, {}, 1});
  expect_violations({});
  c.emplace_back(Fetched{at(8500), at(8510), kA, {}, 0, {}, 1});
  expect_violations({Rule::copied_state_survives});
}

TEST_F(KeptState, AWorkerNeverGetsASureAnswerAboutItsOwnState) {
  nth<Resuming>(a2).is_done = 0;
  expect_violations({Rule::saved_state_is_resumed});
}

TEST_F(KeptState, AWorkerHasNothingMoreSaved) {
  append(a2, {Publishing{74}, Published{at(8000), {11, 2}, 74}});
  expect_violations({});
  nth<Copied>(a2).time = at(7500);
  expect_violations({Rule::saving_goes_on});
  erase_all<Copied>(a2);
  expect_violations({Rule::saving_goes_on});
}

TEST_F(Checker, AnEmptyRecordFails) {
  EXPECT_EQ(judge({}, {}).violated(), std::vector{Rule::progress});
}

TEST_F(Checker, AnEventThatWasNeverReached) {
  c.emplace_back(knows(9000, kA, {10, 6}));
  expect_violations({Rule::event_was_reached});
}

TEST_F(Checker, AWorkerKilledInsideACallMayHaveReachedOneMoreEvent) {
  a1.emplace_back(Calling{Call::tick});
  c.emplace_back(knows(9000, kA, {10, 6}));
  expect_violations({});
  c.emplace_back(knows(9001, kA, {10, 7}));
  expect_violations({Rule::event_was_reached});
}

TEST_F(Checker, AnEventThatWasOnlyReachedLaterUnlessClocksDiffer) {
  nth<Knows>(c).stamp = {10, 5};
  expect_violations({Rule::event_was_reached});
  circumstances.skew = 150 * kMillisecond;
  expect_violations({});
}

TEST_F(Checker, AnIncarnationThatWasOnlyReserved) {
  c.emplace_back(knows(9000, kA, {12, 1}));
  expect_violations({Rule::event_was_reached});
}

TEST_F(Checker, AHolderThatDidNotKnowYet) {
  nth<Claimed>(c).stamp = {10, 4};
  expect_violations({Rule::holder_knew});
}

TEST_F(Checker, AClaimThatNamesTheWrongIncarnation) {
  nth<Claimed>(c).holder_incarnation = 21;
  expect_violations({Rule::holder_knew});
}

TEST_F(Checker, AGroupMemberThatDidNotKnow) {
  c.emplace_back(Claimed{at(520), Query::known_by, kA, {10, 4}, kB});
  expect_violations({Rule::holder_knew});
}

TEST_F(Checker, AReaderThatDidNotRead) {
  nth<Claimed>(c, 1).send_count = 4;
  expect_violations({Rule::reader_read});
}

TEST_F(Checker, AReaderOfARequest) {
  nth<Claimed>(c, 1).send_count = 4;
  b1.emplace_back(RequestRead{kA, 10, 4});
  expect_violations({});
}

TEST_F(Checker, AReaderOfOnlyAnEarlierRequest) {
  nth<Claimed>(c, 1).send_count = 5;
  b1.emplace_back(RequestRead{kA, 10, 4});
  expect_violations({Rule::reader_read});
}

TEST_F(Checker, FreshestNamesItsSubject) {
  c.emplace_back(Claimed{at(400), Query::holder, kA, {10, 2}, kA, 10});
  expect_violations({Rule::freshest_leaves_out});
}

TEST_F(Checker, AMessageArrivesWithoutItsKnowledge) {
  nth<Carried>(b1).receiver_knows = {10, 2};
  expect_violations({Rule::knowledge_arrives});
}

TEST_F(Checker, KnowledgeFalls) {
  c.emplace_back(knows(9000, kA, {10, 1}));
  expect_violations({Rule::knowledge_never_falls});
}

TEST_F(Checker, ATickRepeatsAnEvent) {
  a1.emplace_back(Reached{{10, 5}, 1});
  expect_violations({Rule::events_rise});
}

TEST_F(Checker, AnIncarnationIsReused) {
  supervisor = {Opening{at(2500), kA}, Opened{at(2500), 10, kA, 0}};
  expect_violations({Rule::incarnations_rise});
}

TEST_F(Checker, AnIdIsSkipped) {
  a1.emplace_back(Sent{at(700), kB, 6});
  expect_violations({Rule::ids_count_from_one});
}

TEST_F(Checker, APayloadIsDamaged) {
  nth<Received>(b1).intact = 0;
  expect_violations({Rule::payload_intact});
}

TEST_F(Checker, AMessageIsInventedUnlessItsSenderDiedSendingIt) {
  b1.emplace_back(Received{kA, {10, 5}, 5, 1});
  expect_violations({Rule::received_was_sent});
  a1.emplace_back(Calling{Call::send, kB});
  expect_violations({});
}

TEST_F(Checker, AMessageIsReadTwice) {
  b1.emplace_back(Received{kA, {10, 3}, 3, 1});
  expect_violations({Rule::once_and_in_order});
}

TEST_F(Checker, AMessageIsReadByTwoIncarnations) {
  b2.insert(b2.begin() + 2, Received{kA, {10, 3}, 3, 1});
  expect_violations({Rule::once_and_in_order});
}

TEST_F(Checker, AnOutcomeIsRepeated) {
  a1.emplace_back(Told{kB, {10, 1}, {10, 1}, kDelivered});
  expect_violations({Rule::one_outcome});
}

TEST_F(Checker, ASuccessorIsToldOfAMessageThatHadItsOutcome) {
  nth<Told>(a2).first = {10, 1};
  expect_violations({Rule::one_outcome});
}

TEST_F(Checker, DeliveredButNeverConfirmed) {
  erase_all<Confirming>(b2);
  nth<Closed>(b2).error = static_cast<Word>(Errc::unsettled);
  expect_violations({Rule::delivered_was_confirmed});
}

TEST_F(Checker, NotDeliveredButRead) {
  nth<Told>(a2).fate = kNotDelivered;
  expect_violations({Rule::not_delivered_never_was});
}

TEST_F(Checker, ADeadSendersMessageVanishesUnlessItsSuccessorIsWarned) {
  nth<Told>(a2, 1).first = {10, 5};
  expect_violations({Rule::never_lost_in_silence});
  nth<Opened>(a2).earlier_outcomes_lost = 1;
  expect_violations({});
}

TEST_F(Checker, AFailureIsToldAgainJustIfItWasNotDismissed) {
  const Told failure{kB, {10, 2}, {10, 2}, kUnknown};
  append(a1, {Calling{Call::outcomes}, failure, Returned{}, Calling{Call::outcomes}, Returned{}});
  expect_violations({Rule::failure_is_told_again});
  a2.insert(a2.begin() + 2, failure);
  expect_violations({});
  a1.emplace_back(Dismissing{failure, 0});
  expect_violations({});
  a1.emplace_back(Dismissing{failure, 1});
  expect_violations({Rule::one_outcome});
}

TEST_F(Checker, ACloseDismissesNothing) {
  const Told failure{kB, {10, 2}, {10, 4}, kUnknown};
  append(a1, {failure, Closed{at(2000), static_cast<Word>(Errc::timed_out)}});
  std::erase_if(a2, [](const Entry& entry) {
    const Told* told = std::get_if<Told>(&entry);
    return told != nullptr && told->fate != kDelivered;
  });
  expect_violations({Rule::failure_is_told_again});
  a1.emplace_back(Dismissing{failure, 0});
  expect_violations({});
}

TEST_F(Checker, DeliveredButRejected) {
  b2.emplace_back(Rejecting{kA, {11, 1}});
  expect_violations({Rule::delivered_was_confirmed});
}

TEST_F(Checker, NobodyHearsThatADeadSendersMessageWasRejected) {
  b1.emplace_back(Rejecting{kA, {10, 2}});
  expect_violations({Rule::never_lost_in_silence});
  nth<Told>(a2).first = {10, 2};
  expect_violations({});
}

TEST_F(Checker, ARejectionExcusesOnlyItsOwnMessage) {
  circumstances.sound = 3 * kSecond;
  b2.insert(b2.end() - 2,
            {Sent{at(8950), kC, 2}, Sent{at(8950), kC, 3}, Told{kC, {21, 2}, {21, 3}, kUnknown},
             Alive{at(9900), 1}, Sent{at(9900), kC, 4}, Told{kC, {21, 4}, {21, 4}, kDelivered}});
  nth<Closed>(b2).error = static_cast<Word>(Errc::undelivered);
  c.insert(c.end() - 2,
           {Received{kB, {21, 2}, 2, 1}, Received{kB, {21, 3}, 3, 1}, Rejecting{kB, {21, 3}},
            Received{kB, {21, 4}, 4, 1}, Confirming{kB, {21, 4}}, Alive{at(9950), 1}});
  expect_violations({Rule::rejection_spares_others, Rule::calm_means_delivered});
  c.emplace_back(Rejecting{kB, {21, 2}});
  expect_violations({});
  erase_all<Rejecting>(c);
  expect_violations({Rule::unknown_needs_an_end, Rule::calm_means_delivered});
  c.emplace_back(Rejecting{kB, {21, 3}});
  std::erase_if(c, [](const auto& entry) {
    const auto* received = std::get_if<Received>(&entry);
    return received != nullptr && received->position == Position{21, 2};
  });
  expect_violations({Rule::rejection_spares_others, Rule::calm_means_delivered});
}

TEST_F(Checker, AConfirmOutOfTurnCoversOnlyItsOwnMessage) {
  b2.insert(b2.end() - 2,
            {Sent{at(8950), kC, 2}, Sent{at(8950), kC, 3}, Told{kC, {21, 2}, {21, 3}, kDelivered}});
  c.insert(c.end() - 2, {Received{kB, {21, 2}, 2, 1}, Received{kB, {21, 3}, 3, 1},
                         ConfirmingAlone{kB, {21, 3}}});
  nth<Closed>(c).error = static_cast<Word>(Errc::unsettled);
  expect_violations({Rule::delivered_was_confirmed});
  c.insert(c.end() - 2, ConfirmingAlone{kB, {21, 2}});
  expect_violations({});
}

TEST_F(Checker, CloseFailsWithUnsettledJustIfAMessageIs) {
  nth<Closed>(c).error = static_cast<Word>(Errc::unsettled);
  expect_violations({Rule::close_tells_the_truth});
  a1.emplace_back(Calling{Call::send, kC});
  c.insert(c.end() - 2, Received{kA, {10, 1}, 5, 1});
  expect_violations({});
  nth<Closed>(c).error = 0;
  expect_violations({Rule::close_tells_the_truth});
  c.insert(c.end() - 2, Rejecting{kA, {10, 1}});
  expect_violations({});
}

TEST_F(Checker, ASenderThatDiesInsideOutcomesIsNoExcuse) {
  a1.emplace_back(Calling{Call::outcomes});
  nth<Told>(a2, 1).first = {10, 5};
  expect_violations({Rule::never_lost_in_silence});
}

TEST_F(Checker, AWarningOfLostOutcomesVanishesUndismissed) {
  nth<Told>(a2, 1).first = {10, 5};
  nth<Opening>(a2).time = nth<Opened>(a2).time = at(5000);
  nth<Opened>(a2).incarnation = 12;
  nth<Told>(a2, 2) = {kB, {12, 1}, {12, 1}, kDelivered};
  nth<Received>(b2).position = nth<Confirming>(b2).position = {12, 1};
  supervisor = {Opening{at(4900), kA}, Opened{at(4900), 11, kA, 1}, Calling{Call::outcomes},
                Returned{}};
  expect_violations({Rule::never_lost_in_silence});
  supervisor.emplace_back(DismissingLoss{at(4900)});
  expect_violations({});
}

TEST_F(Checker, CloseLeavesAMessageWithoutAnOutcome) {
  c.insert(c.end() - 1, Sent{at(9600), kA, 2});
  expect_violations({Rule::never_lost_in_silence});
}

TEST_F(Checker, CloseSucceedsAfterAFailure) {
  c.insert(c.end() - 1, {Sent{at(100), kB, 1}, Told{kB, {30, 1}, {30, 1}, kUnknown}});
  expect_violations({Rule::close_tells_the_truth});
}

TEST_F(Checker, AMessageFailsWhileNothingIsWrong) {
  c.insert(c.end() - 1, {Sent{at(8000), kB, 1}, Told{kB, {30, 1}, {30, 1}, kUnknown}});
  nth<Closed>(c).error = static_cast<Word>(Errc::undelivered);
  expect_violations({Rule::calm_means_delivered});
  circumstances.exempt_workers = {kB};
  expect_violations({});
}

TEST_F(Checker, AChannelIsHeldUpUnlessItsReceiverStoppedReading) {
  nth<Sent>(c).time = at(7000);
  circumstances.calm = 3 * kSecond;
  expect_violations({});
  circumstances.sound = 3 * kSecond;
  expect_violations({Rule::healthy_channels_move});
  for (std::size_t index = 25; index < 45; ++index) nth<Alive>(a2, index).reading = 0;
  expect_violations({});
}

TEST_F(Checker, EverySendToARunningWorkerIsRefused) {
  circumstances.sound = 3 * kSecond;
  const auto refuse_at = [&](Micros ms) {
    c.insert(c.begin() + 3 + static_cast<std::ptrdiff_t>(ms / 100),
             {Calling{Call::send, kB}, Returned{static_cast<Word>(Errc::no_room)}});
  };
  refuse_at(8000);
  refuse_at(7500);
  expect_violations({});
  refuse_at(6500);
  expect_violations({Rule::healthy_channels_move});
}

TEST_F(Checker, AMessageToARunningWorkerFailsAtOnce) {
  c.insert(c.begin() + 63, {Sent{at(6000), kB, 1}, Told{kB, {30, 1}, {30, 1}, kUnknown}});
  nth<Closed>(c).error = static_cast<Word>(Errc::undelivered);
  expect_violations({});
  circumstances.sound = 4 * kSecond;
  expect_violations({Rule::healthy_channels_move});
}

TEST_F(Checker, AMachineNeverMeasuredItsClock) {
  append(supervisor, {Offset{at(0), kA, 0, 0}, Offset{at(0), kB, 0, 0}});
  expect_violations({Rule::clocks_were_measured});
}

TEST_F(Checker, AnEarlyAnswerIsExcusedOnlyAsFarAsTheClocksWereMeasuredToDiffer) {
  nth<Knows>(c).stamp = {10, 5};  // 100 ms before A read a lower event as its own.
  append(supervisor, {Offset{at(400), kA, 0, 0}, Offset{at(400), kB, 0, 0},
                      Offset{at(400), kC, -150'000, 98'000}});
  expect_violations({Rule::event_was_reached});
  nth<Offset>(supervisor, 2).most = 102'000;
  expect_violations({});
}

TEST(Clocks, AGapWidensTheBoundsByTheDriftAndAStepByItsSize) {
  std::vector<Life> lives(1);
  lives[0].offsets = {{at(0), kB, 0, 0}, {at(20'000), kB, 0, 0}, {at(21'000), kB, 90'000, 90'000}};
  const Clocks clocks(lives, 0);
  const Span in_gap = clocks.convert(at(10'000), kB, kA);
  EXPECT_EQ(std::pair(in_gap.from, in_gap.to), std::pair(at(9'995), at(10'005)));
  const Span at_step = clocks.convert(at(20'500), kB, kA);
  EXPECT_EQ(std::pair(at_step.from, at_step.to), std::pair(at(20'500) - 250, at(20'590) + 250));
}

TEST_F(Checker, FreshestOffersAHolderThatDiedLongAgo) {
  c.emplace_back(Named{at(4300), at(4300), kB, 20});
  expect_violations({Rule::freshest_names_the_living});
  circumstances.exempt_workers = {kB};
  expect_violations({Rule::freshest_names_the_living});
  circumstances.driven_workers = {kB};
  expect_violations({});
}

TEST_F(Checker, AnAnswerIsMalformed) {
  c.emplace_back(Formed{Query::holder, kA, 0});
  expect_violations({Rule::answers_are_well_formed});
}

TEST_F(Checker, NewsDoesNotAddUp) {
  nth<Received>(b1).news_adds_up = 0;
  expect_violations({Rule::answers_are_well_formed});
}

TEST_F(Checker, AWatchReportsAnIncarnationBeforeItStarts) {
  c.emplace_back(Claimed{at(5000), Query::unattributed, kA, {11, 1}});
  expect_violations({});
  c.emplace_back(Claimed{at(4900), Query::unattributed, kA, {11, 1}});
  expect_violations({Rule::event_was_reached});
}

TEST_F(Checker, ASuccessorStartsWithLessUnlessItsMachineRebooted) {
  b2.emplace_back(knows(9850, kA, {10, 3}));
  expect_violations({Rule::row_is_inherited});
  nth<Opened>(b2).earlier_outcomes_lost = 1;
  expect_violations({});
}

TEST_F(Checker, MessagesThatNobodyReadAreUnknownThoughOnlyWorkersWereHurt) {
  a1.insert(a1.begin() + 23,
            {Sent{at(1900), kC, 1}, Sent{at(1900), kC, 2}, Told{kC, {10, 1}, {10, 2}, kUnknown}});
  a1.emplace_back(Dismissing{nth<Told>(a1), 1});
  for (std::size_t index = 0; index < 21; ++index) nth<Alive>(a1, index).reading = 0;
  expect_violations({});
  circumstances.sound = 9 * kSecond;
  expect_violations({Rule::unknown_only_if_read});
}

TEST_F(Checker, AMessageIsUnknownThoughItsReceiverRanOn) {
  a1.insert(a1.begin() + 21, {Sent{at(1850), kC, 1}, Told{kC, {10, 1}, {10, 1}, kUnknown}});
  a1.emplace_back(Dismissing{nth<Told>(a1), 1});
  for (std::size_t index = 0; index < 21; ++index) nth<Alive>(a1, index).reading = 0;
  expect_violations({});
  circumstances.sound = 9 * kSecond;
  expect_violations({Rule::unknown_needs_an_end});
}

TEST_F(Checker, AChannelWithExpiryRefusesASendForAFewFailures) {
  append(a1,
         {Sent{at(1900), kB, 5}, Calling{Call::send, kB},
          Returned{static_cast<Word>(Errc::outcomes_unread)}, Calling{Call::outcomes}, Returned{}});
  expect_violations({});
  nth<Sent>(a1, 4).expiring = 1;
  expect_violations({Rule::expiry_keeps_taking_sends});
}

TEST_F(Checker, FlushSucceedsWithAMessageUnderWay) {
  a1.emplace_back(Flushed{});
  expect_violations({Rule::flush_tells_the_truth});
}

TEST_F(Checker, AFailureIsReportedByOneFlushAndNoOther) {
  const auto undelivered = static_cast<Word>(Errc::undelivered);
  c.insert(c.end() - 1, {Sent{at(100), kB, 1}, Told{kB, {30, 1}, {30, 1}, kUnknown},
                         Flushed{undelivered}, Flushed{}});
  expect_violations({});
  nth<Flushed>(c, 1).error = undelivered;
  expect_violations({Rule::flush_tells_the_truth});
  nth<Flushed>(c, 0).error = nth<Flushed>(c, 1).error = 0;
  expect_violations({Rule::flush_tells_the_truth});
}

TEST_F(Checker, AMessageFailsBeforeItsTimeThoughItsReceiverRunsOn) {
  a1.insert(a1.begin() + 13, {Sent{at(1000), kC, 1}, Told{kC, {10, 1}, {10, 1}, kNotDelivered}});
  a1.emplace_back(Dismissing{nth<Told>(a1), 1});
  circumstances.delivery_timeout = 100 * kMillisecond;
  expect_violations({});
  circumstances.delivery_timeout = 200 * kMillisecond;
  expect_violations({Rule::failure_waits_its_time});
}

// B is away from 3 s to 5 s.
TEST_F(Checker, AMessageFailsBackThoughASuccessorCameInTime) {
  c.insert(c.begin() + 48, {Sent{at(4500), kB, 1}, Told{kB, {30, 1}, {30, 1}, kNotDelivered},
                            Flushed{static_cast<Word>(Errc::undelivered)}});
  circumstances.sound = 5 * kSecond;
  circumstances.delivery_timeout = 1500 * kMillisecond;
  expect_violations({});
  circumstances.delivery_timeout = 5 * kSecond;
  expect_violations({Rule::backlog_is_kept});
  b1.emplace_back(GivingUpQueue{at(2900)});
  expect_violations({});
}

class AnsweredRequest : public Checker {
 protected:
  void SetUp() override {
    c.emplace_back(Requested{kA, 1, at(8500), 0, 1});
    a2.emplace_back(RequestTaken{kC, {30, 1}, 1, at(8800), 300 * kMillisecond, 1});
    expect_violations({});
  }
};

TEST_F(AnsweredRequest, IsTakenAgainByASuccessor) {
  a1.emplace_back(nth<RequestTaken>(a2));
  expect_violations({Rule::request_is_taken_once});
}

TEST_F(AnsweredRequest, GetsTheReplyToAnother) {
  nth<Requested>(c).is_its_own_reply = 0;
  expect_violations({Rule::request_ends_truly});
}

TEST_F(AnsweredRequest, FailsAllTheSame) {
  nth<Requested>(c).error = static_cast<Word>(Errc::timed_out);
  expect_violations({Rule::calm_means_answered});
  nth<Requested>(c).error = static_cast<Word>(Errc::undelivered);
  expect_violations({Rule::request_ends_truly, Rule::calm_means_answered});
}

TEST_F(AnsweredRequest, UnderstatesItsWait) {
  nth<RequestTaken>(a2).waited = 250 * kMillisecond;
  expect_violations({Rule::wait_is_not_understated});
}

TEST_F(Checker, PresenceNamesAnOlderIncarnationThanAStampDoes) {
  c.emplace_back(Dated{kA, 11, 10});
  expect_violations({Rule::presence_names_the_newest});
}

TEST_F(Checker, ThePreviousIncarnationIsTheCurrentOne) {
  c.emplace_back(Dated{kA, 10, 11, 1});
  expect_violations({});
  c.emplace_back(Dated{kA, 11, 11, 1});
  expect_violations({Rule::presence_names_the_newest});
}

TEST_F(Checker, ACallTimesOutEarly) {
  c.emplace_back(TimedOut{1000, 999});
  expect_violations({Rule::never_times_out_early});
}

TEST_F(Checker, ASmallMessageIsRefusedOnAnIdleChannel) {
  append(c, {Refused{kA, 201}, Refused{kB, 200}});
  expect_violations({});
  c.emplace_back(Refused{kA, 200});
  expect_violations({Rule::idle_channel_has_room});
}

// Only workers are hurt. C learns an event of A by 1 s, and A's last by 2.1 s.
class Freshness : public Checker {
 protected:
  Freshness() {
    circumstances.sound = 9 * kSecond;
    erase_all<Judged>(c);
    erase_all<Claimed>(c);
    for (std::size_t index = 0; index < 21; ++index) nth<Alive>(a1, index).reading = 0;
    append(c, {knows(1000, kA, {10, 4}), knows(2100, kA, {10, 5})});
  }
};

TEST_F(Freshness, ARowIsFiveSecondsStale) {
  b2.emplace_back(Claimed{at(7000), Query::knows, kA, {10, 4}, kC, 30});
  expect_violations({});
  b2.emplace_back(Claimed{at(7100), Query::knows, kA, {10, 4}, kC, 30});
  expect_violations({Rule::rows_keep_up});
}

TEST_F(Freshness, FreshestLacksWhatAHolderKnewItsAgeAgo) {
  b2.emplace_back(Claimed{at(7000), Query::best, kA, {10, 4}, kC, 30, 0, 5 * kSecond, at(7000)});
  expect_violations({});
  nth<Claimed>(b2).age = 4 * kSecond;
  expect_violations({Rule::freshest_lacks_nothing});
}

// The same with one more worker, of a high id. B is told what C knew of A before 2.1 s.
class PulledRows : public Freshness {
 protected:
  std::size_t violations(Word last_id = 1024) {
    std::vector<Life> all = lives();
    all.emplace_back().summary.worker = last_id;
    all.back().summary.incarnation = 40;
    all.back().summary.opening_at = at(1);
    all.back().active = all.front().active;
    return judge(all, circumstances).tallies[static_cast<std::size_t>(Rule::rows_keep_up)].violated;
  }

  void answer(Micros ms, Query query, Micros age, Stamp stamp = {10, 4}) {
    const Word incarnation = stamp.known() ? 30 : 0;
    b2.emplace_back(Claimed{at(ms), query, kA, stamp, kC, incarnation, 0, age, at(ms)});
  }
  void answer_freshly(Micros ms) { answer(ms, Query::repeated, kSecond, {10, 5}); }
};

TEST_F(PulledRows, AFirstAnswerMayBeStaleOnlyInALargeFleetAndIfItSaysSo) {
  answer(7100, Query::knows, 7 * kSecond);
  answer_freshly(8100);
  EXPECT_EQ(violations(), 0U);
  EXPECT_EQ(violations(1023), 1U);
  nth<Claimed>(b2).age = 0;
  EXPECT_EQ(violations(), 1U);
}

TEST_F(PulledRows, NoQuestionIsRepeated) {
  answer(7100, Query::knows, 7 * kSecond);
  EXPECT_EQ(violations(), 1U);
}

TEST_F(PulledRows, ARowIsStillStaleASecondAfterAQuestion) {
  answer(7100, Query::knows, 7 * kSecond);
  answer(8000, Query::knows, 7 * kSecond);
  answer_freshly(8100);
  EXPECT_EQ(violations(), 0U);
  answer(8100, Query::knows, 7 * kSecond);
  EXPECT_EQ(violations(), 1U);
}

TEST_F(PulledRows, ARepeatIsStaleOrEmptyThoughTheDigestLacksTheFirstQuestion) {
  answer(8100, Query::repeated, 7 * kSecond);
  EXPECT_EQ(violations(), 2U);
  answer(8100, Query::repeated, 0, {});
  EXPECT_EQ(violations(), 3U);
}

// B asks about C's row every 100 ms from the first time to the last.
Entries following(Micros from, Micros to, Micros age) {
  Entries entries;
  for (Micros ms = from; ms <= to; ms += 100)
    entries.emplace_back(Claimed{at(ms), Query::followed, kB, {}, kC, 30, 0, age, at(ms)});
  return entries;
}

TEST_F(Freshness, ARowThatIsAskedAboutIsASecondStale) {
  append(b2, following(5100, 6000, 0));
  append(b2, following(6100, 7000, kSecond));
  expect_violations({});
  append(b2, following(7100, 7100, kSecond + 1));
  expect_violations({Rule::rows_keep_up});
}

TEST_F(Freshness, WithNoRoomARowMayLagButMustSaySo) {
  circumstances.rows_overflow = true;
  b2.emplace_back(Claimed{at(8000), Query::knows, kA, {10, 4}, kC, 30, 0, 6 * kSecond, at(8000)});
  expect_violations({});
  nth<Claimed>(b2).age = 5 * kSecond;
  expect_violations({Rule::row_has_its_age});
}

TEST_F(Freshness, WithNoRoomARowThatIsAskedAboutGetsNoTurn) {
  circumstances.rows_overflow = true;
  append(b2, following(3200, 8100, 0));
  expect_violations({});
  append(b2, following(8200, 8200, 0));
  expect_violations({Rule::rows_keep_up});
  nth<Claimed>(b2, 7).age = kSecond;
  expect_violations({});
}

TEST_F(Freshness, ARowIsOlderThanItSays) {
  b2.emplace_back(Claimed{at(6000), Query::knows, kA, {10, 4}, kC, 30, 0, 4 * kSecond, at(6000)});
  expect_violations({});
  b2.emplace_back(Claimed{at(6100), Query::knows, kA, {10, 4}, kC, 30, 0, 3 * kSecond, at(6100)});
  expect_violations({Rule::row_has_its_age});
}

TEST_F(Freshness, ADeadWorkersStateIsNotListed) {
  nth<Opening>(a2).time = at(5900);
  append(c, {Unheard{at(4000), at(4000), kA, 0}, Unheard{at(4100), at(4100), kA, 2 * kSecond}});
  expect_violations({});
  c.emplace_back(Unheard{at(4200), at(4200), kA, 0});
  expect_violations({Rule::old_state_is_listed});
}

TEST_F(Freshness, AWorkerIsHeardOnlyWhenItsWaitingMessageIsAccepted) {
  nth<Opening>(a2).time = at(8900);
  nth<Told>(a2, 1).fate = kUnknown;
  b2.insert(b2.begin() + 2, Received{kA, {10, 4}, 4, 1});
  c.emplace_back(Unheard{at(5500), at(5500), kA, 0});
  const auto is_missed = [&] {
    return std::ranges::count(judge(lives(), circumstances).violated(), Rule::old_state_is_listed);
  };
  EXPECT_EQ(is_missed(), 0);
  c.emplace_back(Unheard{at(7500), at(7500), kA, 0});
  EXPECT_EQ(is_missed(), 1);
}

TEST_F(Freshness, AWorkerIsHeardWhenAFullQueueTakesItsWaitingMessage) {
  nth<Opening>(a2).time = at(8900);
  // C is paused from 3.5 s to 5 s.
  std::erase_if(c, [](const Entry& entry) {
    const auto* alive = std::get_if<Alive>(&entry);
    return alive != nullptr && alive->time > at(3500) && alive->time < at(5000);
  });
  const auto is_missed_at = [&](Micros ms) {
    c.emplace_back(Unheard{at(ms), at(ms), kA, 0});
    const auto violated = judge(lives(), circumstances).violated();
    c.pop_back();
    return std::ranges::count(violated, Rule::old_state_is_listed) != 0;
  };
  circumstances.queues_fill = true;
  const auto read_after = [&](std::size_t alives, Word number) {
    c.insert(c.begin() + 2 + static_cast<std::ptrdiff_t>(alives),
             Received{kA, {10, number}, number, 1});
  };
  read_after(20, 1);
  EXPECT_TRUE(is_missed_at(5500)) << "no message of it had waited";
  read_after(40, 2);
  EXPECT_FALSE(is_missed_at(5500));
  EXPECT_TRUE(is_missed_at(4900));
  EXPECT_TRUE(is_missed_at(7500));
  circumstances.queues_fill = false;
  EXPECT_TRUE(is_missed_at(5500));
}

TEST_F(Freshness, AWorkerIsListedThoughANewEventWasLearnt) {
  c.emplace_back(Unheard{at(1900), at(1900), kA, 1800 * kMillisecond});
  expect_violations({});
  c.emplace_back(Unheard{at(2000), at(2000), kA, 1900 * kMillisecond});
  expect_violations({Rule::new_state_is_not_listed});
}

TEST_F(Freshness, AWorkerIsListedWithAnUnknownAgeThoughANewEventWasLearnt) {
  c.emplace_back(Unheard{at(2000), at(2000), kA, std::numeric_limits<std::int64_t>::max() / 1000});
  expect_violations({Rule::new_state_is_not_listed});
}

TEST_F(Checker, AProcessPassesItsMemoryBound) {
  nth<Resident>(supervisor).peak_bytes = 101;
  expect_violations({Rule::memory_bound});
}

TEST_F(Checker, AProcessCrashes) {
  supervisor.emplace_back(Broke{at(1), Role::agent, 0, 11});
  expect_violations({Rule::no_crash});
}

TEST_F(Checker, ADeadWorkerIsNotListed) {
  nth<Judged>(c).cause = 0;
  expect_violations({Rule::silent_lists_the_silent});
}

TEST_F(Checker, AHealthyWorkerIsListed) {
  nth<Judged>(c, 1).cause = static_cast<Word>(Cause::stalled);
  expect_violations({Rule::silent_spares_the_living});
}

TEST_F(Checker, InTroubleARunningWorkerIsListedOnlyForItsMachine) {
  circumstances.calm = circumstances.sound = 0;
  nth<Judged>(c, 1).cause = static_cast<Word>(Cause::machine_unheard);
  nth<Judged>(c, 1).incarnation = 21;
  expect_violations({});
  nth<Judged>(c, 1).cause = static_cast<Word>(Cause::stalled);
  expect_violations({Rule::silent_spares_the_living});
}

TEST_F(Checker, AnswersAreNeedlesslyUnusable) {
  c.emplace_back(Polled{at(4500), at(3000)});
  expect_violations({});
  c.emplace_back(Polled{at(5000), at(3000)});
  expect_violations({Rule::silent_is_usable});
}

TEST_F(Checker, ALivingIncarnationIsCalledCrashed) {
  c.emplace_back(Judged{at(5500), at(5500), kB, kCrashed, 21});
  expect_violations({Rule::silent_spares_the_living});
}

TEST_F(Checker, AMessageIsReceivedAfterItExpired) {
  append(b1,
         {TakenInTime{kA, {10, 1}, at(300), at(200)}, TakenInTime{kA, {10, 2}, at(300), at(299)}});
  expect_violations({});
  b1.emplace_back(TakenInTime{kA, {10, 3}, at(700), at(701)});
  expect_violations({Rule::expired_is_not_received});
}

TEST_F(Checker, AMessageIsReceivedAfterItWasPurged) {
  c.insert(c.end() - 2, {Sent{at(9500), kC, 1}, Purging{at(9600)}, Purged{at(9610), 0},
                         Received{kC, {30, 1}, 2, 1}, Confirming{kC, {30, 1}},
                         Told{kC, {30, 1}, {30, 1}, kDelivered}});
  expect_violations({});
  nth<Purged>(c).own_through = 1;
  expect_violations({Rule::purged_is_not_received});
}

TEST_F(Checker, OnlyExpiryOrAPurgeExcusesAFailureInCalm) {
  c.insert(c.end() - 2, {Sent{at(8500), kB, 1}, Told{kB, {30, 1}, {30, 1}, kNotDelivered}});
  nth<Closed>(c).error = static_cast<Word>(Errc::undelivered);
  expect_violations({Rule::calm_means_delivered});
  nth<Sent>(c, 1).expiring = 1;
  expect_violations({});
  nth<Sent>(c, 1).expiring = 0;
  append(b2, {Purging{at(8000)}, Purged{at(8100), 0}});
  expect_violations({Rule::calm_means_delivered});
  nth<Purged>(b2).time = at(8600);
  expect_violations({});
}

TEST_F(Checker, ABusyWorkerIsListedOnlyAfterItsTime) {
  std::erase_if(b2, [](const Entry& entry) {
    const auto* alive = std::get_if<Alive>(&entry);
    return alive != nullptr && alive->time > at(6000);
  });
  expect_violations({Rule::silent_lists_the_silent});
  b2.insert(b2.end() - 2, BusyUntil{at(6000), at(9900)});
  expect_violations({});
  nth<Judged>(c, 1).cause = static_cast<Word>(Cause::stalled);
  expect_violations({Rule::silent_spares_the_living});
}

TEST_F(Checker, AWorkerMakesNoProgressAfterTheHeal) {
  nth<Sent>(c).time = at(100);
  expect_violations({Rule::progress});
}

TEST_F(Checker, ALostJournalIsExcusedOnlyWhenDeclared) {
  b1.clear();
  expect_violations(
      {Rule::holder_knew, Rule::delivered_was_confirmed, Rule::never_lost_in_silence});
  circumstances.lost_machines = {kB};
  expect_violations({});
}

TEST_F(Checker, EverySampleOfAnHonestRecordPasses) {
  for (Word seed = 0; seed < 20; ++seed) {
    EXPECT_TRUE(judge(lives({2, seed}), circumstances).violated().empty()) << seed;
  }
}

}  // namespace
}  // namespace hearsay::chaos
