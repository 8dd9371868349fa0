// The time to write, read and merge one row of 4,000, among many streams taken in random order.
#include <benchmark/benchmark.h>
#include <hwy/targets.h>

#include <algorithm>
#include <deque>
#include <map>
#include <numeric>

#include "knowledge/difference.hpp"
#include "traffic.hpp"

namespace hearsay::micro {
namespace {

constexpr std::size_t kSessions = 32;
constexpr std::size_t kRounds = 64;
constexpr std::size_t kWarmRounds = 12;

// A machine whose streams all carry the same rows.
struct Sender {
  Sender(const Session& session, Clocks& clocks, Bases& bases) : tracked(bases) {
    HighsPool& pool = bases.pool();
    for (const Message& message : session) {
      rows.push_back(clocks.row(message.heard, pool));
      cuts.emplace_back();
      for (const Heard& heard : message.cuts) cuts.back().push_back(clocks.row(heard, pool));
    }
  }

  TrackedRow tracked;
  std::vector<Row> rows;
  std::vector<std::vector<Row>> cuts;  // Before each row.
};

// In a round, every stream carries its session's next row. Only whole rounds of one call are timed.
class Streams {
 public:
  explicit Streams(const benchmark::State& state)
      : order_(static_cast<std::size_t>(state.range(1))) {
    static std::map<double, std::vector<Session>> simulated;
    const auto resolution_ms = static_cast<double>(state.range(0));
    std::vector<Session>& sessions = simulated[resolution_ms];
    if (sessions.empty()) {
      sessions = simulate(
          {.resolution_ms = resolution_ms, .sessions = kSessions, .rows_per_session = kRounds});
    }
    Clocks clocks(resolution_ms, 1);
    for (const Session& session : sessions) senders_.emplace_back(session, clocks, bases_);
    while (receivers_.size() < kSessions) receivers_.emplace_back(bases_);
    while (writers_.size() < order_.size()) {
      writers_.emplace_back(bases_);
      readers_.emplace_back(bases_);
    }
    std::iota(order_.begin(), order_.end(), 0);
    std::ranges::shuffle(order_, std::mt19937(1));
    while (round_ < kWarmRounds) {
      write();
      read();
    }
  }

  [[nodiscard]] benchmark::IterationCount count() const { return std::ssize(order_); }

  void write() {
    wire_.clear();
    const std::size_t index = round_++ % kRounds;
    for (const Row& known : senders_.front().cuts[index]) cuts_.add(known);
    for (Sender& sender : senders_) sender.tracked.assign(sender.rows[index]);
    for (const std::size_t stream : order_)
      writers_[stream].write_row(senders_[stream % kSessions].tracked, wire_);
  }

  void read(bool and_merge = false) {
    Reader in(wire_.bytes());
    for (const std::size_t stream : order_) {
      const std::optional<CodedRow> row = readers_[stream].read_row(in, blocks_for(kWorkers));
      if (!row) throw std::logic_error("a difference was refused");
      and_merge ? receivers_[stream % kSessions].merge(*row, raised_)
                : benchmark::DoNotOptimize(row->decode(scratch_));
    }
  }

 private:
  HighsPool pool_;
  Bases bases_{pool_};
  Cuts cuts_{bases_};
  std::deque<Sender> senders_;
  std::vector<std::size_t> order_;
  std::vector<DifferenceWriter> writers_;
  std::vector<DifferenceReader> readers_;
  std::vector<TrackedRow> receivers_;
  Row scratch_{pool_};
  Raised raised_;
  Buffer wire_;
  std::size_t round_ = 0;
};

void write_row(benchmark::State& state) {
  Streams streams(state);
  while (state.KeepRunningBatch(streams.count())) streams.write();
}

void read_row(benchmark::State& state, bool and_merge) {
  Streams streams(state);
  while (state.KeepRunningBatch(streams.count())) {
    state.PauseTiming();
    streams.write();
    state.ResumeTiming();
    streams.read(and_merge);
  }
}

void stream_cases(benchmark::internal::Benchmark* cases) {
  cases->ArgNames({"resolution_ms", "streams"});
  cases->Args({100, 1000})->Args({100, 8000})->Args({20, 1000})->Args({0, 1000});
}

BENCHMARK(write_row)->Apply(stream_cases);
BENCHMARK_CAPTURE(read_row, alone, false)->Apply(stream_cases);
BENCHMARK_CAPTURE(read_row, and_merge, true)->Apply(stream_cases);

Row row_at(float time_ms, HighsPool& pool) {
  return Clocks(100, 1).row(Heard(kWorkers, time_ms), pool);
}

// The time includes copying the older row back.
void merge_newer_row(benchmark::State& state) {
  HighsPool pool;
  const Row older = row_at(50, pool);
  Row newer = row_at(150, pool);
  const auto restarts = static_cast<std::size_t>(state.range(0));
  for (std::size_t i = 0; i < restarts; ++i) newer.set(i * kBlockCells, {1ULL << 60, 1});
  Row row(pool);
  Raised raised;
  for ([[maybe_unused]] auto _ : state) {
    row = older;
    row.merge(newer, raised);
  }
}
BENCHMARK(merge_newer_row)->ArgName("blocks_with_a_restart")->Arg(0)->Arg(1)->Arg(63);

void write_and_read_absolute_row(benchmark::State& state) {
  HighsPool pool;
  const Row row = row_at(50, pool);
  Bases bases(pool);
  Row scratch(pool);
  Buffer wire;
  for ([[maybe_unused]] auto _ : state) {
    wire.clear();
    DifferenceWriter(bases).write_row(row, wire);
    Reader in(wire.bytes());
    benchmark::DoNotOptimize(DifferenceReader(bases).read_row(in, row.blocks(), scratch));
  }
}
BENCHMARK(write_and_read_absolute_row);

// While knowledge first fills in, every row knows its own half of the workers, and so has its own
// highs.
void write_read_and_merge_partial_rows(benchmark::State& state) {
  constexpr std::size_t kStreams = 500;
  HighsPool pool;
  HighsPool reader_pool;
  Bases bases(pool);
  Bases reader_bases(reader_pool);
  const Row whole = row_at(50, pool);
  std::mt19937_64 random(1);
  std::vector<Row> rows(kStreams + 1, whole);
  for (Row& row : rows) {
    for (std::size_t block = 0; block < row.blocks(); ++block) {
      Highs highs = *row.highs(block);
      for_each_bit(random(), [&](std::size_t cell) {
        highs.cells[cell] = {};
        row.lows(block).cells[cell] = 0;
      });
      row.set_highs(block, highs);
    }
  }
  std::vector<DifferenceWriter> writers;
  std::vector<DifferenceReader> readers;
  while (writers.size() < kStreams) {
    writers.emplace_back(bases);
    readers.emplace_back(reader_bases);
  }
  Row scratch(reader_pool);
  Row last(reader_pool);
  Raised raised;
  Buffer wire;
  std::size_t turn = 0;
  for ([[maybe_unused]] auto _ : state) {
    wire.clear();
    writers[turn % kStreams].write_row(rows[turn % rows.size()], wire);
    Reader in(wire.bytes());
    const Row& row = *readers[turn++ % kStreams].read_row(in, whole.blocks(), scratch);
    last.merge(row, raised);
    last = row;
  }
}
BENCHMARK(write_read_and_merge_partial_rows)->Iterations(5000);

}  // namespace
}  // namespace hearsay::micro

int main(int argc, char** argv) {
  benchmark::Initialize(&argc, argv);
  if (argc == 2 && std::string_view(argv[1]) == "--without_avx512") {
    hwy::DisableTargets(HWY_AVX3 | HWY_AVX3_DL);
  } else if (benchmark::ReportUnrecognizedArguments(argc, argv)) {
    return 2;
  }
  benchmark::RunSpecifiedBenchmarks();
}
