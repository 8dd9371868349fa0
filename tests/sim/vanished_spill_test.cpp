// A queue's files vanish behind a reader that does not read.
#include <gtest/gtest.h>

#include "sim/world/rig.hpp"

namespace hearsay::sim::vanished_spill_test {
namespace {

class VanishedSpill : public testing::TestWithParam<bool> {};

TEST_P(VanishedSpill, FailsTheQueueWithinSecondsAndTheReaderCarriesOn) {
  constexpr std::uint64_t kCount = 300;
  Fleet fleet = make_fleet(2, 2);
  fleet.settings.spill_quota = 64 << 20;
  Rig rig(fleet);
  ASSERT_TRUE(rig.boot());
  const std::vector<std::byte> payload(fleet.settings.max_message_bytes / 2);
  std::uint64_t sent = 0;
  const auto queue_all = [&] {
    while (sent < kCount && rig.send(0, 1, payload)) ++sent;
    return rig.endpoint(1).stats().unread == kCount;
  };
  ASSERT_TRUE(rig.run_until(queue_all, 5 * kSecond));
  rig.run_for(10 * kSecond);
  ASSERT_FALSE(rig.endpoint(0).ledger().has_outcomes());

  rig.computer_of(1).disk.remove_spills();
  if (GetParam()) {
    rig.computer_of(1).kill_agent();
    ASSERT_TRUE(rig.boot());
  }
  ASSERT_TRUE(rig.run_until([&] { return rig.endpoint(0).ledger().has_outcomes(); }, 3 * kSecond));
  const std::vector<Outcome> outcomes = rig.endpoint(0).ledger().outcomes();
  ASSERT_EQ(outcomes.size(), 1U);
  EXPECT_EQ(outcomes[0].last.number, kCount);
  EXPECT_EQ(outcomes[0].fate, Fate::not_delivered);
  EXPECT_EQ(rig.endpoint(1).stats().unread, 0U);
  EXPECT_FALSE(rig.receive(1));
  rig.require_delivery(0, 1);
}

INSTANTIATE_TEST_SUITE_P(AgentRestarts, VanishedSpill, testing::Bool());

}  // namespace
}  // namespace hearsay::sim::vanished_spill_test
