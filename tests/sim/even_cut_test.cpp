// Of two halves of a fleet, just one is reliable: that which can change the fleet's record.
#include <gtest/gtest.h>

#include "sim/world/agent_process.hpp"
#include "sim/world/rig.hpp"

namespace hearsay::sim::even_cut_test {
namespace {

// Machines are bits. Returns those that are reliable behind a cut around `side`.
unsigned reliable_after_cut(MachineId machines, unsigned witnesses, unsigned side) {
  const auto has = [](unsigned set, std::size_t machine) { return (set >> machine & 1) != 0; };
  Fleet fleet = make_fleet(machines, machines);
  for (MachineEntry& machine : fleet.machines) machine.witness = has(witnesses, machine.id);
  Rig rig(fleet);
  EXPECT_TRUE(rig.boot());
  rig.run_for(3 * kSecond);
  for (const Computer& a : rig.computers) {
    for (const Computer& b : rig.computers) {
      if (has(side, a.index()) && !has(side, b.index())) rig.cut(a, b);
    }
  }
  rig.run_for(3 * kSecond);
  unsigned reliable = 0;
  for (const Computer& one : rig.computers) {
    const Coverage coverage = ViewReader(*one.view(), nullptr).coverage(one.now());
    EXPECT_TRUE(coverage.reliable_in_view);
    EXPECT_EQ(coverage.doubt, coverage.reliable ? Doubt::none : Doubt::minority);
    reliable |= coverage.reliable ? 1U << one.index() : 0;
  }
  return reliable;
}

TEST(EvenCut, TheHalfWithMostWitnessesIsReliable) {
  EXPECT_EQ(reliable_after_cut(8, 0b0001'1111, 0b0000'1111), 0b0000'1111U);
  EXPECT_EQ(reliable_after_cut(8, 0b0001'1111, 0b0110'0011), 0b1001'1100U);
  EXPECT_EQ(reliable_after_cut(6, 0b11'1110, 0b00'0111), 0b11'1000U);
}

TEST(EvenCut, TheFirstWitnessBreaksATieOfWitnesses) {
  EXPECT_EQ(reliable_after_cut(4, 0b1111, 0b0110), 0b1001U);
  EXPECT_EQ(reliable_after_cut(8, 0b0111'1110, 0b1000'1110), 0b1000'1110U);
}

TEST(EvenCut, MoreThanHalfNeedNotHaveMostWitnesses) {
  EXPECT_EQ(reliable_after_cut(8, 0b0001'1111, 0b0000'0111), 0b1111'1000U);
}

TEST(EvenCut, BothOfTwoMachinesAreReliable) { EXPECT_EQ(reliable_after_cut(2, 0b01, 0b01), 0b11U); }

}  // namespace
}  // namespace hearsay::sim::even_cut_test
