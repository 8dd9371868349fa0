// Which rows may go exactly, in a fleet of 4,096 whose workers are learning of each other.
#include "protocol/messages/channels/valve.hpp"

#include <gtest/gtest.h>

#include "knowledge/difference_rows.hpp"
#include "protocol/control/controller.hpp"
#include "sim/world/lone_context.hpp"

namespace hearsay::sim::valve_test {
namespace {

constexpr std::size_t kColumns = 4096;

class Valves : public testing::Test {
 protected:
  Valves() { context->columns = kColumns; }

  // It knows of every worker, or of each by this chance.
  Row make_row(unsigned one_in = 1) {
    Row row(context->highs);
    row.grow(blocks_for(kColumns));
    for (std::size_t block = 0; block < row.blocks(); ++block) {
      Highs highs;
      for (std::size_t cell = 0; cell < kBlockCells; ++cell) {
        if (context->random() % one_in == 0)
          highs.cells[cell].incarnation = 1000 * block + cell + 1;
      }
      row.set_highs(block, highs);
    }
    return row;
  }

  bool send(const Row& row, DifferenceWriter& writer) {
    if (!valve.is_open() || !valve.admits_without_base(row, writer)) return false;
    Buffer out;
    writer.write_row(row, out);
    valve.spend(out.size());
    valve.note_exact(1);
    return true;
  }

  // Offers a row each millisecond for a second, and counts those that went.
  int count_sent(const std::function<bool()>& offer) {
    int sent = 0;
    for (int round = 0; round < 1000; ++round, context->now += kMillisecond) sent += offer();
    return sent;
  }

  int count_first_rows(const Row& row) {
    return count_sent([&] {
      DifferenceWriter fresh(context->bases);
      return send(row, fresh);
    });
  }

  LoneContext context;
  Valve valve{*context};
  DifferenceWriter lane{context->bases};
};

TEST_F(Valves, FewRowsGoWhileEachKnowsOfOtherWorkers) {
  EXPECT_LT(count_sent([&] { return send(make_row(2), lane); }), 100);
}

// After many restarts, each row differs from the base in a few cells of every block.
TEST_F(Valves, FewRowsGoOnABaseThatLacksManyStarts) {
  const Row settled = make_row();
  const std::shared_ptr<Base> base = context->bases.successor(1);
  Buffer unused;
  write_adopted_row(settled, *base, unused);
  ASSERT_TRUE(context->bases.keep(base));
  Row ahead = settled;
  for (std::size_t column = 0; column < kColumns; column += kBlockCells / 2)
    ahead.set(column, {1 << 30, 1});
  const auto count_admitted = [&](const Row& row) {
    TrackedRow tracked(context->bases);
    tracked.assign(row);
    int admitted = 0;
    for (int round = 0; round < 10'000; ++round, context->now += 100 * kMicrosecond)
      admitted += valve.admits_on_base(tracked) ? 1 : 0;
    return admitted;
  };
  const int admitted = count_admitted(ahead);
  EXPECT_GT(admitted, 500);
  EXPECT_LT(admitted, 1500);
  EXPECT_EQ(count_admitted(settled), 10'000);
  ahead = settled;
  for (std::size_t column = 0; column < kColumns; column += 4 * kBlockCells)
    ahead.set(column, {1 << 30, 1});
  EXPECT_EQ(count_admitted(ahead), 10'000);
}

TEST_F(Valves, SparseTrafficStaysExactAllTheSame) {
  for (int round = 0; round < 100; ++round, context->now += 100 * kMillisecond) {
    ASSERT_TRUE(send(make_row(2), lane)) << round;
  }
}

TEST_F(Valves, ALaneThatIsUpToDateIsNotHeldUpByThoseThatAreNot) {
  const Row row = make_row();
  ASSERT_TRUE(send(row, lane));
  const auto after_a_first_row = [&] {
    DifferenceWriter fresh(context->bases);
    send(row, fresh);
    return send(row, lane);
  };
  EXPECT_EQ(count_sent(after_a_first_row), 1000);
}

TEST_F(Valves, NewLanesAreToldSoonAfterAStorm) {
  for (int count = 0; count < 1000; ++count) make_row(2);
  const Row row = make_row();
  ASSERT_FALSE(send(row, lane));
  context->now += kSecond;
  const int sent = count_first_rows(row);
  EXPECT_GT(sent, 100);
  EXPECT_LT(sent, 250);
}

TEST_F(Valves, AStarvedMachineTellsFewLanesAtATime) {
  Controller controller({});
  for (; context->policy.claims.factor < 16; context->now += kSecond / 4) {
    for (int stall = 0; stall < 2; ++stall) controller.note_lateness(kSecond);
    controller.publish(context->policy, context->now);
  }
  const int sent = count_first_rows(make_row());
  EXPECT_GT(sent, 0);
  EXPECT_LT(sent, 5);
}

}  // namespace
}  // namespace hearsay::sim::valve_test
