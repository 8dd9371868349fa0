// Beats, which say that a machine's roll still holds.
#include <gtest/gtest.h>

#include "protocol/common/machine_bits.hpp"
#include "sim/world/load.hpp"

namespace hearsay::sim::beats_test {
namespace {

TEST(SetsOfMachines, SurviveTheWireInAtMostABitEach) {
  Random random(1);
  for (const unsigned one_in : {1, 2, 3, 50, 2000, 1'000'000}) {
    MachineBits set;
    for (std::size_t machine = 0; machine < kMaxMachines; ++machine) {
      if (random.one_in(one_in)) set.add(static_cast<MachineId>(machine));
    }
    Buffer out;
    set.put(out);
    EXPECT_LE(out.size(), one_in == 1 ? 8 : kMaxMachines / 8 + 2);
    Reader in(out.bytes());
    EXPECT_EQ(MachineBits::take(in).distance_to(set), 0U);
    EXPECT_TRUE(in.ok() && in.empty());
  }
}

TEST(SetsOfMachines, OneWithAnIdPastTheLimitIsMalformed) {
  Buffer out;
  out.varint(2);
  out.varint(2 * kMaxMachines);
  Reader in(out.bytes());
  EXPECT_TRUE(MachineBits::take(in).empty());
  EXPECT_FALSE(in.ok());
}

TEST(Beating, DoesNotHideAStallWhoseRollIsLost) {
  Rig rig(make_fleet(2, 2));
  ASSERT_TRUE(rig.boot());
  rig.run_for(2 * kSecond);
  rig.lose_records(Record::bulletin);
  const Computer& asker = rig.computers[1];
  const Time stalled_at = asker.now();
  const auto looks_too_lively = [&] {
    return ViewReader(*asker.view(), nullptr).presence(0, asker.now()).silent_for.count() <
           asker.now() - stalled_at;
  };
  EXPECT_FALSE(rig.timeline.run_until(looks_too_lively, 2 * kSecond, kMillisecond));
}

TEST(Beating, KeepsAnIdleGridHeardWithFewRolls) {
  constexpr std::size_t kMachines = 80;
  Rig rig(make_fleet(kMachines, 4 * kMachines));
  for (Computer& computer : rig.computers) computer.tuning.answers.restated_per_second = 1;
  ASSERT_TRUE(rig.boot());
  rig.run_for(4 * kSecond);
  const Load load(rig);
  const std::uint64_t before = load.total(&Metrics::bulletin_bytes);
  const auto lists_any = [&] {
    return std::ranges::any_of(rig.computers, [](const Computer& one) {
      const ViewReader reader(*one.view(), nullptr);
      return !reader.silent(Duration(kSecond / 2), Silence::life, one.now()).workers.empty();
    });
  };
  EXPECT_FALSE(rig.run_until(lists_any, 2 * kSecond, 10 * kMillisecond));
  // A roll from each machine at each beat would be 150 KB.
  EXPECT_LT((load.total(&Metrics::bulletin_bytes) - before) / kMachines, 10'000U);
}

}  // namespace
}  // namespace hearsay::sim::beats_test
