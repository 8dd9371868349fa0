#include <deque>

#include "knowledge/machine_row.hpp"
#include "stream.hpp"

namespace hearsay::test {
namespace {

using Differences = EveryTarget;
HEARSAY_ON_EVERY_TARGET(Differences);

void carry_cells(Stream& stream, const PlainRow& plain) {
  const auto columns = *rc::gen::container<std::vector<WorkerId>>(
      rc::gen::resize(rc::kNominalSize, rc::gen::inRange<WorkerId>(0, Change::kMaxColumns)));
  RC_ASSERT(stream.read_cells(stream.write(plain, columns)));
  RC_ASSERT(stream.cells.size() == columns.size());
  for (std::size_t i = 0; i < columns.size(); ++i) {
    RC_ASSERT(stream.cells[i].column == columns[i]);
    RC_ASSERT(stream.cells[i].stamp == cell_of(plain, columns[i]));
  }
}

int pick_below(int limit) { return *rc::gen::resize(rc::kNominalSize, rc::gen::inRange(0, limit)); }

void maybe_change_base(Agent& agent, const PlainRow& plain) {
  const int action = pick_below(8);
  if (action < 2) agent.force_base(plain);
  if (action == 2) agent.offer(plain);
  agent.bases.set_in_use(action != 3);
  agent.bases.let_streams_keep_rows(pick_below(4) != 0);
}

// Three streams from each of two agents end at one, so that rows are coded for one stream
// and used on another.
TEST_P(Differences, CarryAnyHistoryOfRowsAndCells) {
  EXPECT_TRUE(rc::check([](const std::vector<Change>& changes) {
    const auto reader = std::make_shared<Agent>();
    const std::array writers{std::make_shared<Agent>(), std::make_shared<Agent>()};
    std::array tracked{TrackedRow(writers[0]->bases), TrackedRow(writers[1]->bases)};
    std::vector<Stream> streams;
    for (std::size_t i = 0; i < 6; ++i) streams.push_back({writers[i % 2], reader});
    PlainRow plain = known_row(300);
    for (const Change& change : changes) {
      change.apply(plain);
      for (const int one : {0, 1}) {
        Row row = to_row(plain, writers[one]->pool);
        row.grow(tracked[one].row().blocks());
        tracked[one].assign(row);
      }
      for (std::size_t i = 0; i < streams.size(); ++i) {
        Stream& stream = streams[i];
        if (i < 3) maybe_change_base(*stream.from, plain);
        const int action = pick_below(5);
        if (action == 0) stream.carry(plain);
        if (action == 1) carry_cells(stream, plain);
        if (action > 2) stream.deliver(stream.write(tracked[i % 2]), plain);
      }
    }
  }));
}

// Valid bytes with a few changed get much deeper into the decoder than random ones.
ByteString damaged(ByteString bytes, std::mt19937& random) {
  for (auto edits = 1 + random() % 3; edits != 0; --edits) {
    const std::size_t reach = random() % 2 == 0 ? bytes.size() : std::min(bytes.size(), 8UL);
    bytes[random() % reach] ^= static_cast<std::byte>(1U << random() % 8);
  }
  if (random() % 2 == 0) bytes.resize(bytes.size() + 600, static_cast<std::byte>(random()));
  return bytes;
}

bool names_a_base(const ByteString& bytes) {
  return (std::to_integer<unsigned>(bytes[1]) & 2) != 0;
}

DifferenceReader reader_after(Stream& stream, const std::vector<ByteString>& history) {
  DifferenceReader reader(stream.to->bases);
  for (const ByteString& bytes : history) {
    Reader in(bytes);
    reader.read_row(in, Stream::kMaxBlocks);
  }
  return reader;
}

// Rows arrive late, on bases that others have replaced.
TEST_P(Differences, AMergeRaisesJustWhatThePlainOneDoes) {
  EXPECT_TRUE(rc::check([](const std::vector<Change>& changes) {
    const auto agent = std::make_shared<Agent>();
    Stream stream{.from = agent, .to = agent, .hands_bases_on = false};
    Stream onward{.from = agent, .to = agent, .hands_bases_on = false};
    TrackedRow receiver(agent->bases);
    PlainRow expected(Change::kMaxColumns);
    PlainRow common = known_row(300);
    std::deque<std::pair<ByteString, PlainRow>> under_way;
    Raised raised;
    for (Change change : changes) {
      if (pick_below(4) != 0) change.kind = pick_below(4) != 0 ? Change::kTick : Change::kLag;
      const PlainRow sent = changed(common, {change});
      under_way.emplace_back(stream.write(sent), sent);
      if (pick_below(3) == 0) agent->force_base(common = sent);
      for (int count = pick_below(3); count > 0 && !under_way.empty(); --count) {
        const auto [bytes, plain] = under_way.front();
        under_way.pop_front();
        Reader in(bytes);
        const std::optional<CodedRow> row = stream.reader.read_row(in, Stream::kMaxBlocks);
        if (!row) continue;
        receiver.merge(*row, raised);
        std::size_t rises = 0;
        bool are_right = in.ok();
        for (std::size_t column = 0; column < expected.size(); ++column) {
          are_right &= raised.has(column) == (cell_of(plain, column) > expected[column]);
          rises += raised.has(column);
          expected[column] = std::max(expected[column], cell_of(plain, column));
        }
        RC_ASSERT(are_right && raised.count == rises);
        if (Stamp& own = expected[70]; own.known() && own.event != ~0ULL && pick_below(4) == 0)
          RC_ASSERT(receiver.raise(70, {own.incarnation, ++own.event}));
        onward.deliver(onward.write(receiver), expected);
      }
    }
  }));
}

TEST_P(Differences, DamagedBytesGiveAValidRowOrNone) {
  static constexpr std::size_t kLimit = blocks_for(Change::kMaxColumns);
  EXPECT_TRUE(rc::check([](const std::vector<Change>& changes, std::uint32_t seed) {
    std::mt19937 random(seed);
    Stream stream;
    std::vector<ByteString> history;
    PlainRow plain = known_row(300);
    for (const Change& change : changes) {
      change.apply(plain);
      maybe_change_base(*stream.from, plain);
      const ByteString bytes = stream.write(plain);
      for (int attempt = 0; attempt < 10; ++attempt) {
        DifferenceReader victim = reader_after(stream, history);
        const ByteString bad = damaged(bytes, random);
        Reader in(bad);
        const Row* row = victim.read_row(in, kLimit, stream.scratch);
        // Only the name of a base that is not here gives neither a row nor a failure.
        RC_ASSERT((row != nullptr) == in.ok() || (row == nullptr && names_a_base(bad)));
        RC_ASSERT(stream.scratch.blocks() <= kLimit);
        if (row == nullptr) continue;
        RC_ASSERT(row->blocks() <= kLimit);
        bool valid = true;
        for (std::size_t column = 0; column < kLimit * kBlockCells; ++column) {
          valid = valid && (row->get(column).incarnation != 0 || row->get(column).event == 0);
        }
        RC_ASSERT(valid);
      }
      stream.deliver(history.emplace_back(bytes), plain);
    }
  }));
}

TEST(Difference, EveryTruncationIsRefused) {
  EXPECT_TRUE(rc::check([](const Change& first, const Change& second) {
    Stream stream;
    const PlainRow plain = known_row(130);
    maybe_change_base(*stream.from, plain);
    const std::vector<ByteString> history{stream.write(plain)};
    maybe_change_base(*stream.from, changed(plain, {first}));
    const ByteString bytes = stream.write(changed(plain, {first, second}));
    for (auto end = bytes.begin(); end != bytes.end(); ++end) {
      DifferenceReader victim = reader_after(stream, history);
      const ByteString cut(bytes.begin(), end);
      Reader in(cut);
      RC_ASSERT(victim.read_row(in, Stream::kMaxBlocks, stream.scratch) == nullptr);
      RC_ASSERT(!in.ok());
    }
  }));
}

// Its parameter says whether the writer has bases.
struct Refusals : testing::TestWithParam<bool> {
  static ByteString write(Stream& stream, const PlainRow& plain) {
    if (GetParam()) stream.from->force_base(plain);
    return stream.write(plain);
  }
};
INSTANTIATE_TEST_SUITE_P(Bases, Refusals, testing::Bool());

TEST_P(Refusals, OneThatIsEarlyOrRepeatedIsRefusedAndChangesNothing) {
  Stream stream;
  const PlainRow first = known_row(100);
  const PlainRow second = changed(first, {{.kind = Change::kScatter, .seed = 3}});
  const ByteString a = write(stream, first);
  const ByteString b = write(stream, second);
  EXPECT_EQ(stream.read_row(b), nullptr);
  EXPECT_NE(stream.read_row(a), nullptr);
  EXPECT_EQ(stream.read_row(a), nullptr);
  const Row* row = stream.read_row(b);
  ASSERT_NE(row, nullptr);
  EXPECT_TRUE(same_cells(*row, second));
}

TEST_P(Refusals, ColumnsPastTheLimitAreRefused) {
  Stream rows;
  Stream same_base{rows.from, rows.to};
  EXPECT_NE(same_base.read_row(write(same_base, known_row(129)), 3), nullptr);
  EXPECT_EQ(rows.read_row(write(rows, known_row(129)), 2), nullptr);
  Stream cells;
  EXPECT_TRUE(cells.read_cells(cells.write(known_row(129), {127}), 2));
  EXPECT_FALSE(cells.read_cells(cells.write(known_row(129), {128}), 2));
  EXPECT_TRUE(cells.cells.empty());
}

TEST_P(Refusals, AnEventWithoutAnIncarnationIsRefused) {
  for (const std::uint64_t event : {1U, 0x10000U}) {
    const PlainRow plain{{1, 1}, {0, event}};
    Stream rows;
    EXPECT_EQ(rows.read_row(write(rows, plain)), nullptr);
    Stream later;
    EXPECT_NE(later.read_row(write(later, {{1, 1}})), nullptr);
    EXPECT_EQ(later.read_row(later.write(plain)), nullptr);
    Stream cells;
    EXPECT_FALSE(cells.read_cells(cells.write(plain, {1})));
  }
}

TEST(Difference, OneFromABaseThatIsNotHereIsPassedOverAndTheStreamGoesOn) {
  Stream stream{.hands_bases_on = false};
  const PlainRow plain = known_row(100);
  stream.from->force_base(plain);
  const ByteString row = stream.write(plain);
  Reader in(row);
  EXPECT_EQ(stream.reader.read_row(in, Stream::kMaxBlocks, stream.scratch), nullptr);
  EXPECT_TRUE(in.ok() && in.empty());
  const ByteString cells = stream.write(plain, {1, 2});
  in = Reader(cells);
  EXPECT_FALSE(stream.reader.read_cells(in, Stream::kMaxBlocks, stream.cells));
  EXPECT_TRUE(in.ok() && in.empty() && stream.cells.empty());
  stream.hands_bases_on = true;
  EXPECT_EQ(stream.carry(plain), 4U);
}

TEST(Difference, BothEndsGiveUpTheirRowsOnceTheWriterMayKeepNone) {
  Stream stream;
  stream.carry(known_row(300));
  EXPECT_NE(stream.reader.bytes(), 0U);
  stream.from->bases.let_streams_keep_rows(false);
  stream.carry(known_row(400));
  EXPECT_TRUE(stream.read_cells(stream.write(known_row(400), {399})));
  EXPECT_EQ(stream.writer.bytes() + stream.reader.bytes(), 0U);
}

TEST(MachineRows, ANeighbourHasAllOfOneAfterEachWrite) {
  EXPECT_TRUE(rc::check([](const std::vector<Change>& changes) {
    Agent agent;
    MachineRow ours(agent.pool);
    MachineRow theirs(agent.pool);
    Row scratch(agent.pool);
    PlainRow plain = known_row(300);
    std::uint64_t sent = 0;
    for (const Change& change : changes) {
      maybe_change_base(agent, plain);
      change.apply(plain);
      ours.merge(to_row(plain, agent.pool));
      if (pick_below(3) == 0) continue;
      Buffer out;
      ours.write_since(std::exchange(sent, ours.version), agent.bases.current(), agent.bases, out);
      Reader in(out.bytes());
      theirs.read_and_merge(in, Agent::kMaxBlocks, agent.bases.current(), agent.bases, scratch);
      RC_ASSERT(in.ok() && in.empty());
      RC_ASSERT(theirs.row.covers(ours.row) && ours.row.covers(theirs.row));
    }
  }));
}

TEST(Bases, EachIsNewOnlyOnceAndTheLowestAreDropped) {
  HighsPool pool;
  Bases bases(pool, 2);
  const auto make = [&](BaseRank rank) {
    auto base = std::make_shared<Base>(pool);
    base->resize(1);
    base->rank = rank;
    return base;
  };
  EXPECT_TRUE(bases.keep(make({5, 50})));
  EXPECT_FALSE(bases.keep(make({5, 50})));
  EXPECT_TRUE(bases.keep(make({4, 40})));
  EXPECT_EQ(bases.current()->rank.id, 50U);
  EXPECT_TRUE(bases.keep(make({5, 60})));
  EXPECT_EQ(bases.current()->rank.id, 60U);
  EXPECT_EQ(bases.find(40), nullptr);
  EXPECT_NE(bases.find(50), nullptr);
  EXPECT_FALSE(bases.keep(make({4, 40})));
  EXPECT_FALSE(bases.keep(make({3, 70})));
}

TEST(Difference, RowsAndCellsAreNotTakenForEachOther) {
  Stream rows;
  EXPECT_FALSE(rows.read_cells(rows.write(known_row(3))));
  Stream cells;
  EXPECT_EQ(cells.read_row(cells.write(known_row(3), {1})), nullptr);
}

}  // namespace
}  // namespace hearsay::test
