// `news.entries` at its limits. The textbook test and the simulator check the usual cases.
#include <gtest/gtest.h>

#include "sim/textbook_clock.hpp"
#include "sim/world/agent_process.hpp"
#include "sim/world/rig.hpp"

namespace hearsay::sim::named_news_test {
namespace {

constexpr WorkerId kSender = 0;
constexpr WorkerId kReader = 1;

void reopen_asking_about_all(Rig& rig, WorkerId worker) {
  rig.workers[worker].reset();
  rig.workers[worker] = std::make_unique<WorkerProcess>(rig.computer_of(worker), worker);
  rig.workers[worker]->news_subjects.fill(~std::uint64_t{0});
  ASSERT_TRUE(rig.boot());
  rig.run_for(2 * kSecond);
}

// The row that a queued message was compared with is long gone by the time that it is read.
TEST(NamedNews, AgreesWithTheTextbookBehindTenMillionUnread) {
#ifdef HEARSAY_SANITIZED
  constexpr std::uint64_t kUnread = 200'000;
#else
  constexpr std::uint64_t kUnread = 10'000'000;
#endif
  constexpr std::size_t kWorkers = 8;
  Fleet fleet = make_fleet(2, kWorkers);
  fleet.settings = {.event_resolution = Duration(0)};
  Rig rig(fleet);
  ASSERT_TRUE(rig.boot());
  reopen_asking_about_all(rig, kReader);
  std::vector<TextbookClock> clocks;
  for (std::size_t id = 0; id < kWorkers; ++id) clocks.emplace_back(id, kWorkers).event();
  const auto pass_on = [&](WorkerId from, WorkerId to) {
    rig.require_delivery(from, to);
    clocks[from].event();
    clocks[to].merge(from, clocks[from].matrix());
    clocks[to].event();
  };

  Random& random = rig.timeline.random;
  std::map<std::uint64_t, std::vector<TextbookClock::Rise>> expected;  // By place in the queue.
  for (std::uint64_t queued = 0; queued < kUnread;) {
    const auto third = static_cast<WorkerId>(2 + random.below(kWorkers - 2));
    pass_on(third, static_cast<WorkerId>(2 + (third + random.below(3)) % (kWorkers - 2)));
    pass_on(static_cast<WorkerId>(2 + random.below(kWorkers - 2)), kSender);
    const WorkerId from = random.one_in(3) ? third : kSender;
    expected[queued] = clocks[kReader].merge(from, clocks[from].matrix());
    for (auto count = random.between(1, 4000); count > 0; --count, ++queued) {
      ASSERT_TRUE(rig.send(from, kReader, {}));
      clocks[from].event();
    }
    clocks[kReader].learn(from, clocks[from].knows(from));
    ASSERT_TRUE(
        rig.run_until([&] { return rig.endpoint(kReader).stats().unread == queued; }, kSecond));
  }

  const std::uint64_t unread = rig.endpoint(kReader).stats().unread;
  std::uint64_t read = 0;
  std::size_t entries = 0;
  std::size_t wrong = 0;
  const auto read_all = [&] {
    for (Result<Message> message; (message = rig.receive(kReader)); ++read) {
      std::vector<TextbookClock::Rise> rises;
      for (const auto& [worker, before, after] : message->news.entries)
        rises.push_back({worker, before.event, after.event});
      const auto truth = expected.find(read);
      wrong += !message->news.exact || !message->payload.empty() ||
               (truth == expected.end() ? !rises.empty() : rises != truth->second);
      entries += rises.size();
    }
    return read == unread;
  };
  EXPECT_TRUE(rig.run_until(read_all, 100 * kSecond));
  EXPECT_EQ(wrong, 0);
  EXPECT_GT(entries, expected.size());
}

TEST(NamedNews, TheLargestPayloadStillNamesEveryWorker) {
  constexpr WorkerId kWorkers = 120;
  Fleet fleet = make_fleet(12, kWorkers);
  fleet.settings.max_message_bytes = 64;
  fleet.settings.spill_quota = 0;
  Rig rig(fleet);
  ASSERT_TRUE(rig.boot());
  reopen_asking_about_all(rig, kReader);
  for (WorkerId third = 2; third < kWorkers; ++third) rig.require_delivery(third, kSender);
  const std::string payload(64, 'x');
  ASSERT_TRUE(rig.send(kSender, kReader, as_bytes(payload)));
  Result<Message> message;
  ASSERT_TRUE(rig.run_until([&] { return (message = rig.receive(kReader)).has_value(); }, kSecond));
  EXPECT_EQ(as_text(message->payload), payload);
  EXPECT_FALSE(message->news.entries_cut);
  ASSERT_EQ(message->news.entries.size(), kWorkers - 2);
  for (const News::Entry& entry : message->news.entries) {
    EXPECT_EQ(entry.before, Stamp{});
    EXPECT_EQ(entry.after, rig.endpoint(entry.worker).knows(entry.worker));
  }
}

// The sender learns more before each new agent resends. With scarce limits planted, the reader's
// agent also dies between a merge and its letter.
TEST(NamedNews, EachRiseIsNamedOnceWhereverAnAgentDies) {
  constexpr WorkerId kThird = 2;
  Rig rig(make_fleet(3, 3));
  ASSERT_TRUE(rig.boot());
  reopen_asking_about_all(rig, kReader);
  Stamp named;
  for (int round = 0; round < 40; ++round) {
    rig.require_delivery(kThird, kSender);
    Computer& victim = rig.computer_of(round % 2 == 0 ? kSender : kReader);
    ASSERT_TRUE(rig.send(kSender, kReader, {}));
    victim.agent()->doom(1 + round / 2);
    ASSERT_TRUE(rig.run_until([&] { return victim.agent() == nullptr; }, kSecond));
    const bool learns_more = round % 4 < 2;
    if (learns_more)
      rig.endpoint(kSender).learn(kThird, rig.endpoint(kThird).tick(rig.computer_of(kThird).now()));
    ASSERT_TRUE(victim.start_agent());
    rig.run_for(kSecond);
    ASSERT_TRUE(rig.send(kSender, kReader, {}));
    rig.run_for(kSecond);
    while (const Result<Message> message = rig.receive(kReader)) {
      for (const News::Entry& entry : message->news.entries)
        ASSERT_EQ(entry.before, std::exchange(named, entry.after)) << "a rise went unnamed";
    }
    ASSERT_EQ(named, rig.endpoint(kSender).knows(kThird)) << "a rise went unnamed";
  }
}

TEST(NamedNews, TheNextMessageSaysThatEntriesExpired) {
  Rig rig(make_fleet(3, 3));
  ASSERT_TRUE(rig.boot());
  reopen_asking_about_all(rig, kReader);
  rig.require_delivery(2, kSender);
  const Time now = rig.computer_of(kSender).now();
  ASSERT_TRUE(rig.endpoint(kSender).try_send(kReader, {}, now, now + kSecond));
  for (int count = 0; count < 2; ++count) ASSERT_TRUE(rig.send(kSender, kReader, {}));
  rig.run_for(2 * kSecond);
  EXPECT_TRUE(rig.receive(kReader).value().news.entries_cut);
  EXPECT_FALSE(rig.receive(kReader).value().news.entries_cut);
}

TEST(NamedNews, AListThatDoesNotFitSaysSo) {
  const std::array<News::Entry, 3> entries{{{1, {}, {900, 1}},
                                            {70, {5, 1'000'000}, {std::uint64_t{1} << 60, 2}},
                                            {30'000, {7, 3}, {7, 9}}}};
  for (const auto& [room, count] : {std::pair(100, 3), std::pair(12, 1), std::pair(4, 0)}) {
    Buffer body;
    body.append(as_bytes("payload"));
    put_news_entries(entries, 1000, room, body);
    EXPECT_LE(body.size(), 7 + room);
    std::vector<News::Entry> taken;
    bool cut = false;
    EXPECT_EQ(as_text(take_news_entries(body.bytes(), 1000, taken, cut)), "payload");
    EXPECT_TRUE(std::ranges::equal(taken, std::span(entries).first(count)));
    EXPECT_EQ(cut, count < 3);
  }
}

}  // namespace
}  // namespace hearsay::sim::named_news_test
