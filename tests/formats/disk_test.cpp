#include <gtest/gtest.h>

#include "formats/golden.hpp"
#include "protocol/epochs/floors.hpp"

namespace hearsay::test {
namespace {

TEST(DiskFormat, TheIncarnationRecordIsUnchanged) {
  Floors floors;
  floors.raise(0, {.era = 6'431'040'000, .copy = 0xa1a2'a3a4'a5a6'a7a9});
  floors.raise(300, {.era = 5, .copy = 0});
  Buffer record;
  floors.save(record, sample_fleet().id);
  expect_golden("disk.txt", dump("machine 0 at epoch 6431040000, and machine 300 at 5, contested",
                                 record.bytes()));

  Floors loaded;
  ASSERT_TRUE(loaded.load(record.bytes(), sample_fleet().id));
  EXPECT_EQ(loaded.of(0).era, floors.of(0).era);
  EXPECT_EQ(loaded.of(0).copy, floors.of(0).copy);
  EXPECT_EQ(loaded.of(300).era, 5U);
}

}  // namespace
}  // namespace hearsay::test
