// The rule by which fetches and changes of set judge their answers.
#include "protocol/state/set_reading.hpp"

#include <gtest/gtest.h>

#include "sim/world/site.hpp"

namespace hearsay::sim::set_reading_test {
namespace {

using enum Stock::Standing;

class SetReadings : public testing::Test {
 protected:
  static constexpr MachineLife kRecorded{1, 1, 0};
  static constexpr MachineLife kOther{2, 2, 0};

  SetReadings() {
    for (std::size_t id = 0; id < 4; ++id) record.machines.add({make_machine(id), 1, kRecorded, 2});
    reading = SetReading(record, {.term = 5, .places = {0, 1, 2}, .size = 3});
  }
  void hear(MachineId machine, Stock::Standing standing, MachineLife life = kRecorded,
            std::initializer_list<Stock::Version> versions = {}) {
    Stock stock{life, standing};
    for (const Stock::Version& version : versions) stock.versions.push(version);
    reading.note(record, machine, stock);
  }

  FleetRecord record;
  SetReading reading;
};

TEST_F(SetReadings, OneNamedMemberIsEnoughAndOnlyThreeOpenOnesNeedNoWitness) {
  hear(3, open);
  EXPECT_FALSE(reading.is_enough());
  hear(0, open);
  EXPECT_TRUE(reading.is_enough());
  hear(0, open);
  hear(1, open);
  EXPECT_FALSE(reading.are_all_open());
  const SetReading two = reading;
  hear(2, sealed);
  EXPECT_FALSE(reading.are_all_open());
  reading = two;
  hear(2, open);
  EXPECT_TRUE(reading.are_all_open());
}

TEST_F(SetReadings, DoubtfulMembersMustAllAnswer) {
  record.machines.edit(1).admitted = 6;
  hear(0, open, kOther);
  hear(1, open);
  hear(2, blind);
  reading.note_silence(record, 2);
  EXPECT_FALSE(reading.is_enough() || reading.can_be_copied());
  record.machines.edit(2).written_off = true;
  reading.note_silence(record, 2);
  EXPECT_TRUE(reading.is_enough() && reading.can_be_copied());
  EXPECT_FALSE(reading.are_all_open());
}

TEST_F(SetReadings, AnUnreadableVersionIsNeededUnlessANamedMemberLacksIt) {
  hear(0, sealed, kRecorded, {{.stamp = {7, 2}}});
  hear(1, doubtful, kRecorded, {{.stamp = {7, 1}, .is_available = true}});
  EXPECT_FALSE(reading.can_be_copied());
  hear(2, sealed, kRecorded, {{.stamp = {7, 1}}});
  EXPECT_TRUE(reading.can_be_copied());
}

TEST(Sightings, AreTheLatestOfTheFourNewestIncarnationsInAnyOrder) {
  std::array<Stamp, 7> stamps{{{1, 9}, {2, 1}, {2, 3}, {3, 1}, {4, 1}, {5, 1}, {5, 2}}};
  do {
    Sightings all;
    for (const Stamp stamp : stamps) all.add({stamp});
    const std::array<Stamp, 4> kept{{{5, 2}, {4, 1}, {3, 1}, {2, 3}}};
    ASSERT_TRUE(std::ranges::equal(all.span(), kept, {}, &Sighting::stamp));
  } while (std::ranges::next_permutation(stamps).found);
}

}  // namespace
}  // namespace hearsay::sim::set_reading_test
