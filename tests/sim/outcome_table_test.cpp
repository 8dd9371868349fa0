// The table of outcomes, beside a plain list of fates.
#include "protocol/messages/outcomes/outcome_table.hpp"

#include <gtest/gtest.h>

#include "sim/world/agent_process.hpp"
#include "sim/world/rig.hpp"

namespace hearsay::sim::outcome_table_test {
namespace {

constexpr std::uint64_t kMessages = 2000;
using PlainFates = std::array<std::vector<std::optional<Fate>>, 2>;

// It uses the pages of a mailbox whose own agent has no need of them.
class TableOfOutcomes : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(rig.boot());
    for (const WorkerId peer : {0, 1}) rig.require_delivery(0, peer);
    Computer& computer = rig.computers[0];
    context.emplace(*computer.agent(), computer.fleet, 0, MemoryPlan{}, *computer.view(), 1,
                    kSecond);
    context->columns = kBlockCells;
    context->plan.outcome_pages = 8;
    take_over();
  }
  OutcomePages pages(Traffic traffic = Traffic::sent) {
    return rig.workers[0]->mailbox().outcomes(traffic);
  }
  void take_over() { table.emplace(*context, rig.workers[0]->mailbox(), pages()); }
  static PlainFates none() {
    PlainFates fates;
    for (auto& list : fates) list.resize(kMessages);
    return fates;
  }
  PlainFates contents() {
    PlainFates fates = none();
    for (const WorkerId peer : table->peers()) {
      for (const FateRange& range : table->of(peer)) {
        for (auto index = range.after.number; index < range.through.number; ++index)
          EXPECT_FALSE(std::exchange(fates[peer][index], range.fate));
      }
    }
    return fates;
  }
  static std::size_t fill(OutcomeTable& one) {
    for (std::uint64_t number = 0; one.add({{1, number}, {1, number + 1}});) number += 2;
    return one.size();
  }

  Rig rig{make_fleet(1, 2)};
  std::optional<Context> context;
  std::optional<OutcomeTable> table;
};

TEST_F(TableOfOutcomes, KeepsTheFirstFateOfEachMessageThroughTrimsAndRestarts) {
  context->plan.outcome_pages = 100;
  Random& random = rig.timeline.random;
  PlainFates truth = none();
  for (int step = 0; step < 20'000; ++step) {
    const auto peer = static_cast<WorkerId>(random.below(2));
    const std::uint64_t after = random.below(kMessages);
    const std::uint64_t through = std::min<std::uint64_t>(after + random.spread(1, 6), kMessages);
    const auto fate = static_cast<Fate>(random.below(3));
    ASSERT_TRUE(table->add({{1, after}, {1, through}, peer, fate}));
    for (auto index = after; index < through; ++index)
      truth[peer][index] = truth[peer][index].value_or(fate);
    if (random.one_in(500)) {
      const auto skipped = static_cast<std::ptrdiff_t>(random.below(table->count(peer)));
      const Mark last = std::next(table->of(peer).begin(), skipped)->through;
      table->remove_through(peer, last);
      std::fill_n(truth[peer].begin(), last.number, std::nullopt);
      OutcomeTable::share_out(std::array{&*table});
    }
    if (random.one_in(100)) take_over();
    ASSERT_TRUE(step % 10 != 0 || contents() == truth) << step;
  }
  for (const WorkerId peer : {0, 1}) table->remove_through(peer, kLastMark);
  OutcomeTable::share_out(std::array{&*table});
  EXPECT_EQ(context->outcome_pages, 0U);
}

TEST_F(TableOfOutcomes, OfAnAgentThatDiedInAMergeHasTheMergedRange) {
  for (const std::uint64_t number : {0, 2, 4})
    ASSERT_TRUE(table->add({{1, number}, {1, number + 1}, 1, Fate::not_delivered}));
  pages().place(50).store({{1, 0}, {1, 3}, 1, Fate::unknown});
  take_over();
  PlainFates truth = none();
  std::fill_n(truth[1].begin(), 3, Fate::unknown);
  truth[1][4] = Fate::not_delivered;
  EXPECT_TRUE(contents() == truth);
}

TEST_F(TableOfOutcomes, TakesHalfOfWhatTheOthersLeave) {
  OutcomeTable other(*context, rig.workers[0]->mailbox(), pages(Traffic::received));
  EXPECT_EQ(fill(*table), OutcomePages::places_in(4) - 1);
  EXPECT_EQ(fill(other), OutcomePages::places_in(2) - 1);
  EXPECT_TRUE(other.add({{1, 1}, {1, 2}}));
}

TEST_F(TableOfOutcomes, ThatNobodyTakesFromGivesPagesBackToOneThatLacksRoom) {
  context->plan.outcome_pages = 64;
  const std::size_t before = fill(*table);
  // Third tables have taken the rest.
  context->plan.outcome_pages = 32;
  OutcomeTable other(*context, rig.workers[0]->mailbox(), pages(Traffic::received));
  const auto tick = [&] {
    context->now += kTick;
    OutcomeTable::share_out(std::array{&*table, &other});
  };
  for (int count = 0; count < 200; ++count) tick();
  EXPECT_EQ(table->size(), before);
  EXPECT_EQ(fill(other), 0U);
  for (int count = 0; count < 40; ++count, tick()) fill(other);
  EXPECT_GE(other.size(), OutcomePages::places_in(7));
}

}  // namespace
}  // namespace hearsay::sim::outcome_table_test
