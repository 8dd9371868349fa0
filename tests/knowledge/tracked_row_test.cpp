// A later base may know less than an earlier one, which random runs seldom stage.
#include <gtest/gtest.h>

#include "knowledge/difference.hpp"

namespace hearsay::test {
namespace {

TEST(TrackedRows, TakeWhatOnlyAnEarlierBaseHas) {
  HighsPool pool;
  Bases bases(pool);
  const auto cut_base = [&](std::uint64_t event) {
    const std::shared_ptr<Base> base = bases.successor(event);
    base->take_cell({0, {1, event}});
    bases.keep(base);
    return base->row();
  };
  Buffer difference;
  DifferenceWriter(bases).write_row(cut_base(9), difference);
  TrackedRow receiver(bases);
  receiver.assign(cut_base(5));
  EXPECT_FALSE(receiver.covers(bases.all().back()));

  Reader in(difference.bytes());
  DifferenceReader reader(bases);
  Raised raised;
  receiver.merge(reader.read_row(in, 1).value(), raised);
  EXPECT_EQ(receiver.row().get(0), (Stamp{1, 9}));
  EXPECT_EQ(raised.count, 1U);
}

}  // namespace
}  // namespace hearsay::test
