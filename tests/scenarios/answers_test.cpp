// Answers whose right value a test can stage, and a record cannot show.
#include "scenario.hpp"

namespace hearsay::chaos {
namespace {

using Answers = Scenario;

TEST_F(Answers, NewsCountsTheThirdPartiesThatTheSenderKnewBetter) {
  start({.plan = {.machines = 2, .workers = 4}});
  RecordedWorker& sender = open(0);
  RecordedWorker& receiver = open(1);
  const auto news_of_next = [&] {
    must(sender.send(1, 100));
    const News news = must(receiver.receive(patiently())).news;
    EXPECT_TRUE(news.exact);
    return news.verdict == News::Verdict::newer ? news.count : 0;
  };
  EXPECT_EQ(news_of_next(), 0U);
  RecordedWorker& third = open(2);
  exchange(third, sender, 1);
  exchange(open(3), sender, 1);
  EXPECT_EQ(news_of_next(), 2U);
  EXPECT_EQ(news_of_next(), 0U);
  exchange(third, sender, 1);
  exchange(third, receiver, 1);
  EXPECT_EQ(news_of_next(), 0U);
}

TEST_F(Answers, FreshestNamesTheLastReaderHoweverTheSubjectIsLost) {
  constexpr WorkerId kSubject = 0;
  start({.plan = {.machines = 3, .workers = 6, .settings = {.event_resolution = 100ms}}});
  std::vector<RecordedWorker*> readers;
  for (const WorkerId id : {1, 2, 4, 5}) readers.push_back(&open(id));
  const auto asker = observe(1);
  const std::array<std::function<void()>, 4> losses{
      [&] { drop(kSubject); },
      [&] { open(kSubject); },
      [&] { fleet().isolate(0); },
      [&] {
        fleet().host(0).agent().end(SIGKILL, kForever);
        drop(kSubject);
      },
  };
  for (std::size_t round = 0; round < losses.size(); ++round) {
    fleet().heal();
    RecordedWorker& subject = open(kSubject);
    for (RecordedWorker* reader : readers) exchange(subject, *reader, 20);
    RecordedWorker& last = *readers[round];
    exchange(subject, last, 1);
    losses.at(round)();
    const FreshestOptions options{.previous_incarnation = round == 1};
    EXPECT_TRUE(until(
        [&] {
          const Freshest answer = asker->freshest(kSubject, options);
          return answer.readers.size() >= 2 && answer.readers[0].worker == last.worker().id() &&
                 answer.readers[0].send_count == 81 &&
                 answer.holders[0].stamp == last.worker().knows(kSubject);
        },
        sized<Duration>(1s, 20s)))
        << round;
  }
}

TEST_F(Answers, NobodyIsFlaggedForAShortPauseOrForNeedingARelay) {
  start({.plan = {.machines = 4, .workers = 4}, .load = {.rate = 100}}, 4);
  expect_calm();
  fleet().set_both_ways(0, 1, {.blocked = true});
  fleet().set_link(2, 3, {.blocked = true});
  const auto observer = observe(0);
  for (int round = 0; round < sized(60, 6); ++round) {
    service_of(round % 4).pause(300ms);
    EXPECT_FALSE(until([&] { return !observer->silent(1s).workers.empty(); }, 1s));
  }
}

TEST_F(Answers, ARebootRevivesNoDeadWorker) {
  start({.plan = {.machines = 3, .workers = 2}});
  exchange(open(0), open(1), 1);
  drop(0);
  const auto observer = observe(1);
  const auto listed = [&] {
    const Silent silent = observer->silent(1s);
    return !silent.workers.empty() && silent.workers.front().worker == 0;
  };
  ASSERT_TRUE(until(listed));
  fleet().host(0).reboot(Disk::kept);
  EXPECT_FALSE(until([&] { return !listed(); }, 2s));
}

TEST_F(Answers, AMachineThatRebootsStillListsThoseLongDead) {
  start({.plan = {.machines = 5, .workers = 5}});
  exchange(open(3), open(4), 1);
  fleet().host(4).agent().end(SIGKILL, kForever);
  drop(3);
  drop(4);
  wait(4s);
  fleet().host(0).reboot(Disk::kept);
  wait(100ms);
  const auto observer = observe(0);
  ASSERT_TRUE(until([&] { return observer->coverage().reliable; }));
  EXPECT_GE(observer->presence(3).silent_for, 4s);
  EXPECT_LT(observer->presence(3).silent_for, kUnknownAge);
  EXPECT_GE(observer->presence(3).unheard_for, 4s);
  EXPECT_EQ(observer->presence(4).silent_for, kUnknownAge);
}

TEST_F(Answers, AnAgentThatReturnsListsNoWorkerThatIsSending) {
  start({.plan = {.machines = 4, .workers = 3}, .load = {.rate = 200}}, 3);
  const auto observer = observe(3);
  const auto all_are_heard = [&] {
    const Silent silent = observer->silent(2s, Silence::state);
    return silent.coverage.reliable && silent.workers.empty();
  };
  ASSERT_TRUE(until(all_are_heard));
  fleet().host(3).agent().end(SIGKILL, 3s);
  ASSERT_TRUE(until([&] { return !observer->coverage().reliable; }));
  Silent first;
  ASSERT_TRUE(
      until([&] { return (first = observer->silent(2s, Silence::state)).coverage.reliable; }));
  EXPECT_TRUE(first.workers.empty());
}

}  // namespace
}  // namespace hearsay::chaos
