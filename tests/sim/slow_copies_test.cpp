// Saved state over a narrow link.
#include "sim/saved_fixture.hpp"

namespace hearsay::sim::slow_copies_test {
namespace {

class SlowCopies : public Saved {
 protected:
  SlowCopies() : Saved(make_fleet(3, 3)) {}
};

TEST_F(SlowCopies, AreSentOnce) {
  publish_and_wait(0, "first");
  for (Computer& other : rig.computers)
    rig.network.path(rig.computers[0].station, other.station).throttle = kLargest / 6;
  rig.run_for(5 * kSecond);
  const auto copies_sent = [&] { return rig.computers[0].agent()->metrics().copies_sent; };
  const std::uint64_t before = copies_sent();
  publish(0, text_of(0, kLargest));
  ASSERT_TRUE(is_copied_within(0, 60 * kSecond));
  rig.run_for(20 * kSecond);
  EXPECT_EQ(copies_sent() - before, 2U);
}

}  // namespace
}  // namespace hearsay::sim::slow_copies_test
