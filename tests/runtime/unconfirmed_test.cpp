#include "client/unconfirmed.hpp"

#include <set>

#include "checks.hpp"

namespace hearsay::test {
namespace {

// One channel of `Unconfirmed`, beside a plain set.
struct Channel {
  void receive(Unconfirmed& table, Mark mark) {
    table.add(sender, last, mark);
    before[mark] = std::exchange(last, mark);
    received.insert(mark);
  }
  void confirm(Unconfirmed& table, Mark mark) {
    table.remove(sender, mark);
    before.erase(mark);
  }
  [[nodiscard]] Mark truth() const { return before.empty() ? last : before.begin()->second; }
  // The last received message that its sender may take as settled.
  [[nodiscard]] Mark told(const Unconfirmed& table) const {
    return *std::prev(received.upper_bound(table.before_oldest(sender).value_or(last)));
  }

  WorkerId sender = 0;
  Mark last;
  std::map<Mark, Mark> before;  // Each unconfirmed message, and the one received before it.
  std::set<Mark> received{Mark{}};
};

// Messages this far apart share no span.
constexpr std::uint64_t kApart = Unconfirmed::kWindow;

TEST(Unconfirmed, IsExactWithinItsBoundInAnyOrderAndWithRepeats) {
  std::mt19937 random(1);
  for (int round = 0; round < 40; ++round) {
    Unconfirmed table;
    std::array<Channel, 2> channels{{{.sender = 3}, {.sender = 4}}};
    std::vector<std::pair<Channel*, Mark>> received;
    const unsigned skip_one_in = round % 2 == 0 ? 20 : 5000;
    for (int count = 0; count < 6000; ++count) {
      Channel& channel = channels.at(random() % 2);
      Mark mark{std::max<Incarnation>(channel.last.incarnation, 1), channel.last.number + 1};
      if (random() % skip_one_in == 0) mark.number += random() % 3;
      if (random() % 3000 == 0) mark = {mark.incarnation + 1, 1};
      channel.receive(table, mark);
      received.emplace_back(&channel, mark);
      if (random() % 8 >= round % 9U) continue;
      const std::size_t back = random() % std::min<std::size_t>(received.size(), 1 + round * 50);
      const auto [owner, earlier] = received[received.size() - 1 - back];
      owner->confirm(table, earlier);
      ASSERT_EQ(owner->told(table), owner->truth());
    }
    if (round % 3 == 0) std::ranges::shuffle(received, random);
    if (round % 3 == 1) std::ranges::reverse(received);
    for (const auto& [owner, mark] : received) {
      owner->confirm(table, mark);
      ASSERT_EQ(owner->told(table), owner->truth());
    }
    EXPECT_EQ(table.spans(), 0U);
  }
}

TEST(Unconfirmed, RemovesBatchesAndGivesUpJustWhatIsLeft) {
  std::mt19937 random(3);
  for (unsigned round = 0; round < 60; ++round) {
    Unconfirmed table;
    std::array<Channel, 2> channels{{{.sender = 0}, {.sender = 1}}};
    std::vector<std::pair<Channel*, Mark>> received;
    for (int count = 0; count < 5000; ++count) {
      Channel& channel = channels.at(random() % 2);
      Mark mark{std::max<Incarnation>(channel.last.incarnation, 1), channel.last.number + 1};
      if (random() % (round % 2 == 0 ? 20 : 5000) == 0) ++mark.number;
      if (random() % 3000 == 0) mark = {mark.incarnation + 1, 1};
      channel.receive(table, mark);
      received.emplace_back(&channel, mark);
      if (random() % (1 + round * round) != 0) continue;
      const std::size_t back = random() % 4 == 0 ? 0 : random() % received.size();
      const auto [owner, chosen] = received[received.size() - 1 - back];
      if (random() % 8 == 0) {
        table.remove_through(owner->sender, chosen);
        owner->before.erase(owner->before.begin(), owner->before.upper_bound(chosen));
      } else {
        ASSERT_EQ(table.remove(owner->sender, chosen), owner->before.erase(chosen) == 1);
      }
      for (const Channel& each : channels) ASSERT_EQ(each.told(table), each.truth());
    }
    while (const auto run = table.take_oldest_run()) {
      Channel& channel = channels.at(run->sender);
      for (Mark mark = run->last; mark > run->after; --mark.number)
        ASSERT_EQ(channel.before.erase(mark), 1U);
      ASSERT_EQ(channel.told(table), channel.truth());
    }
    EXPECT_TRUE(table.empty() && channels[0].before.empty() && channels[1].before.empty());
  }
}

TEST(Unconfirmed, IsExactWithRepeatsForTwentyThousandHoweverScattered) {
  std::mt19937 random(4);
  for (const std::uint64_t together : {1, 2, 4}) {
    Unconfirmed table;
    Channel channel;
    std::vector<Mark> left;
    for (std::uint64_t count = 0; count < 20'000; ++count) {
      left.push_back({1 + count / 15'000, 1 + count / together * kApart + count % together * 3});
      channel.receive(table, left.back());
    }
    std::shuffle(left.begin() + 5000, left.end(), random);
    for (const Mark mark : left) {
      channel.confirm(table, mark);
      ASSERT_FALSE(table.remove(channel.sender, mark));
      ASSERT_EQ(channel.told(table), channel.truth());
    }
    EXPECT_TRUE(table.empty());
  }
}

TEST(Unconfirmed, PastItsBoundLagsButNeverOverstatesAndEndsExact) {
  std::mt19937 random(2);
  Unconfirmed table;
  Channel channel;
  std::vector<Mark> left;
  for (std::uint64_t count = 1; count <= 20 * Unconfirmed::kMostSpans; ++count) {
    left.push_back({1 + count / 30'000, kApart * count});
    channel.receive(table, left.back());
    ASSERT_LE(table.spans(), Unconfirmed::kMostSpans + 1);
  }
  std::shuffle(left.begin(), left.begin() + 1000, random);
  std::set<Mark> told;
  for (const Mark mark : left) {
    channel.confirm(table, mark);
    ASSERT_LE(channel.told(table), channel.truth());
    told.insert(channel.told(table));
  }
  EXPECT_EQ(channel.told(table), channel.last);
  EXPECT_GT(told.size(), Unconfirmed::kMostSpans / 4);
}

TEST(Unconfirmed, PastItsBoundARepeatConfirmsNoOtherMessage) {
  Unconfirmed table;
  Channel channel;
  for (std::uint64_t count = 1; count <= 20 * Unconfirmed::kMostSpans; ++count)
    channel.receive(table, {1, kApart * count});
  for (int repeat = 0; repeat < 100; ++repeat) {
    channel.confirm(table, {1, 2 * kApart});
    ASSERT_EQ(channel.told(table), Mark{});
  }
}

TEST(Unconfirmed, PastItsBoundARepeatSpoilsOneSumAndNoMore) {
  constexpr std::uint64_t kCount = 20 * Unconfirmed::kMostSpans;
  Unconfirmed table;
  Channel channel;
  for (std::uint64_t count = 1; count <= kCount; ++count)
    channel.receive(table, {1, kApart * count});
  channel.confirm(table, {1, kApart});
  std::vector<Unconfirmed::Run> spoiled;
  for (std::uint64_t count = 1; count <= kCount; ++count) {
    channel.confirm(table, {1, kApart * count});
    if (const auto run = table.take_spoiled_sum()) spoiled.push_back(*run);
  }
  ASSERT_EQ(spoiled.size(), 1U);
  EXPECT_EQ(spoiled[0].after, (Mark{1, kApart - 1}));
  EXPECT_LE(spoiled[0].last, (Mark{1, 200 * kApart}));
  EXPECT_TRUE(table.empty());
}

}  // namespace
}  // namespace hearsay::test
