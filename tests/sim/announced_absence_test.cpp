// Machines that said they may stay away do not make an outage, until they have come back.
#include "sim/joined_fixture.hpp"

namespace hearsay::sim::announced_absence_test {
namespace {

class AnnouncedAbsence : public JoinedAmong<8> {
 protected:
  const Machines nodes{5, 6, 7};

  void SetUp() override {
    Fleet file = first_file();
    file.settings.remove_after = Duration(5 * kSecond);
    install(file);
    JoinedAmong::SetUp();
    ASSERT_TRUE(joins(1, "job"));
    rig.run_for(2 * kSecond);
    for (const std::size_t node : nodes) ASSERT_TRUE(apply(node, {.wish = Wish::expect_absence}));
  }
  bool does_time_count_without_them() {
    power_off(nodes);
    close(kJoiner);
    const auto is_removed = [&] { return record_of(0).workers.find("job")->retired; };
    return rig.run_until(is_removed, 20 * kSecond, 50 * kMillisecond);
  }
};

TEST_F(AnnouncedAbsence, StopsNoRemovals) { EXPECT_TRUE(does_time_count_without_them()); }

TEST_F(AnnouncedAbsence, EndsWithTheNextAgent) {
  for (const std::size_t node : nodes) restart_agent(node);
  rig.run_for(3 * kSecond);
  EXPECT_FALSE(does_time_count_without_them());
}

}  // namespace
}  // namespace hearsay::sim::announced_absence_test
