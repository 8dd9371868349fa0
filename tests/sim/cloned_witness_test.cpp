// A witness and its clone boot at the same moment, with the same disk and clock, on the two sides
// of a cut.
#include <gtest/gtest.h>

#include "protocol/epochs/floors.hpp"
#include "sim/world/site.hpp"

namespace hearsay::sim::cloned_witness_test {
namespace {

// Machine 0 has the two copies. The other machines take sides in turn.
struct Twins : Site {
  Twins(std::uint64_t seed, const Fleet& fleet, const EpochTuning& tuning) : Site(seed, {}) {
    for (const MachineEntry& machine : fleet.machines) add_computer(machine.id, fleet);
    add_computer(0, fleet);
    copy().clocks = original().clocks;
    for (Computer& computer : computers) computer.tuning.epochs = tuning;
    change_cuts(1);
  }

  Computer& original() { return computers.front(); }
  Computer& copy() { return computers.back(); }

  void change_cuts(int step) {
    const auto side = [&](const Computer& one) { return &one == &copy() ? 1 : one.index() % 2; };
    for (const Computer& a : computers) {
      for (const Computer& b : computers) {
        if (side(a) != side(b)) network.path(a.station, b.station).cuts += step;
      }
    }
  }

  // The range of numbers that each copy reserved.
  std::array<SerialRange, 2> boot() {
    for (Computer& computer : computers) EXPECT_TRUE(computer.start_agent());
    EXPECT_TRUE(timeline.run_until([&] { return original().serving() && copy().serving(); },
                                   30 * kSecond, 10 * kMillisecond));
    return {original().view()->header->tenure.load().range,
            copy().view()->header->tenure.load().range};
  }
};

class ClonedWitness : public testing::TestWithParam<std::size_t> {};

TEST_P(ClonedWitness, GetsNumbersThatTheOriginalCannotDraw) {
  int same_era = 0;
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    Twins twins(seed, make_fleet(GetParam(), 1), {.random_eras = 1});
    const auto [a, b] = twins.boot();
    same_era += era_of(a.first) == era_of(b.first) ? 1 : 0;
    EXPECT_TRUE(a.end <= b.first || b.end <= a.first) << seed;
  }
  EXPECT_GT(same_era, 0) << "no seed put the shares to the test";
}

TEST_P(ClonedWitness, WithTheLowerNumbersStopsWhenTheCutHeals) {
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    Twins twins(seed, make_fleet(GetParam(), 1), {.random_eras = 1});
    const auto [a, b] = twins.boot();
    Computer& lower = a.first < b.first ? twins.original() : twins.copy();
    Computer& higher = a.first < b.first ? twins.copy() : twins.original();
    twins.change_cuts(-1);
    twins.timeline.run_for(10 * kSecond);
    EXPECT_EQ(lower.agent(), nullptr) << seed;
    EXPECT_TRUE(higher.serving()) << seed;
  }
}

INSTANTIATE_TEST_SUITE_P(Witnesses, ClonedWitness, testing::Values(3, 5));

// Only chance can part these. Two given draws are equal once in 524,288 times, and within a
// thousand of each other once in 260.
TEST(OnlyWitness, AndItsCloneDrawNumbersFarApart) {
  int close = 0;
  for (std::uint64_t seed = 1; seed <= 300; ++seed) {
    const auto [a, b] = Twins(seed, make_fleet(1, 1), {}).boot();
    EXPECT_NE(a.first, b.first) << seed;
    close += std::max(a.first, b.first) - std::min(a.first, b.first) < 1000 ? 1 : 0;
  }
  EXPECT_LE(close, 8);
}

// Version 0.1 drew numbers from the whole of the era in its record.
TEST(OnlyWitness, StartsAboveTheWholeOfARecordedEraThatIsAheadOfItsClock) {
  constexpr std::uint64_t kEra = kEraLimit / 2;
  const Fleet fleet = make_fleet(1, 1);
  Floors floors;
  floors.raise(0, {.era = kEra, .copy = 7});
  Buffer record;
  floors.save(record, fleet.id);
  Twins twins(1, fleet, {});
  for (Computer& computer : twins.computers) {
    computer.disk.restore({FileImage(record.bytes())});
  }
  for (const SerialRange& range : twins.boot()) EXPECT_GE(range.first, (kEra + 1) << 16);
}

}  // namespace
}  // namespace hearsay::sim::cloned_witness_test
