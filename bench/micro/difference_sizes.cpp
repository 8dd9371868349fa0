// Prints the mean bytes of a difference in a modelled fleet of 4,000, beside two yardsticks.
#include <algorithm>
#include <cmath>
#include <cstdio>
#include <map>
#include <stdexcept>

#include "knowledge/difference.hpp"
#include "traffic.hpp"

namespace hearsay::micro {
namespace {

// A stream starts with an absolute row, and then learns who is quiet.
constexpr std::size_t kUncountedRows = 24;

using Steps = std::vector<std::int64_t>;

Steps steps_between(const Row& from, const Row& to) {
  Steps steps(kWorkers);
  for (std::size_t column = 0; column < kWorkers; ++column) {
    steps[column] = static_cast<std::int64_t>(to.get(column).event - from.get(column).event);
  }
  return steps;
}

// Each block as one byte and then its steps, over their least, at the width of the largest.
double packed_bytes(const Steps& steps) {
  double bytes = 0;
  for (std::size_t first = 0; first < kWorkers; first += kBlockCells) {
    const auto block = std::span(steps).subspan(first, std::min(kBlockCells, kWorkers - first));
    const auto [least, most] = std::ranges::minmax(block);
    const std::size_t width = std::bit_width(static_cast<std::uint64_t>(most - least));
    bytes += 1 + static_cast<double>(block.size() * width) / 8;
  }
  return bytes;
}

// The least that any coder needs, if it takes the steps to be independent and alike.
double entropy_bytes(const Steps& steps) {
  std::map<std::int64_t, double> counts;
  for (const std::int64_t step : steps) ++counts[step];
  double bits = 0;
  for (const auto& [step, count] : counts) bits += count * std::log2(kWorkers / count);
  return bits / 8;
}

struct Totals {
  double rows = 0;
  double packed = 0;
  double entropy = 0;
  double absolute = 0;
  double unshared = 0;
  double shared = 0;
};

void add_session(const Session& session, Clocks& clocks, Totals& totals) {
  HighsPool pool;
  Bases bases(pool);
  Cuts cuts(bases);
  DifferenceWriter unshared(bases);
  DifferenceWriter writer(bases);
  DifferenceReader reader(bases);
  Row scratch(pool);
  Row last(pool);
  for (std::size_t i = 0; i < session.size(); ++i) {
    for (const Heard& heard : session[i].cuts) cuts.add(clocks.row(heard, pool));
    const Row row = clocks.row(session[i].heard, pool);
    Buffer alone;
    unshared.write_next_row(row, alone);
    Buffer out;
    writer.write_row(row, out);
    Reader in(out.bytes());
    const Row* read = reader.read_row(in, row.blocks(), scratch);
    if (read == nullptr || *read != row) throw std::logic_error("a row arrived changed");

    const Steps steps = steps_between(std::exchange(last, row), row);
    if (i == 0) totals.absolute = static_cast<double>(alone.size());
    if (i < kUncountedRows) continue;
    ++totals.rows;
    totals.packed += packed_bytes(steps);
    totals.entropy += entropy_bytes(steps);
    totals.unshared += static_cast<double>(alone.size());
    totals.shared += static_cast<double>(out.size());
  }
}

void print_table(Traffic traffic, const std::vector<double>& resolutions_ms = {100}) {
  std::printf("\nworkers send %.0f a second, or %.0f%% none; sessions of %.0f from %zu worker(s)\n",
              traffic.worker_rate, traffic.quiet_share * 100, traffic.session_rate,
              traffic.session_senders);
  std::puts("resolution agreement absolute  packed entropy unshared  shared");
  for (const double resolution_ms : resolutions_ms) {
    traffic.resolution_ms = resolution_ms;
    const std::vector<Session> sessions = simulate(traffic);
    for (const double agreement_ms : {1, 20}) {
      Clocks clocks(resolution_ms, agreement_ms);
      Totals totals;
      for (const Session& session : sessions) add_session(session, clocks, totals);
      std::printf("%10.0f %9.0f %8.0f %7.0f %7.0f %8.0f %7.0f\n", resolution_ms, agreement_ms,
                  totals.absolute, totals.packed / totals.rows, totals.entropy / totals.rows,
                  totals.unshared / totals.rows, totals.shared / totals.rows);
    }
  }
}

}  // namespace
}  // namespace hearsay::micro

int main() {
  using hearsay::micro::print_table;
  print_table({}, {100, 90, 80, 70, 50, 20, 10, 0});
  print_table({.quiet_share = 0.1}, {100, 50, 20, 10, 0});
  print_table({.quiet_share = 0.7});
  print_table({.session_rate = 125, .session_senders = 1});
  print_table({.session_rate = 500});
  for (const double rate : {500, 250, 100}) {
    print_table({.worker_rate = rate, .session_rate = 16, .sessions = 8});
  }
}
