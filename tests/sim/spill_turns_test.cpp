// A spilled queue has one window on its files, which refills, sweeps and checks share.
#include "sim/channel_fixture.hpp"

namespace hearsay::sim::spill_turns_test {
namespace {

using SpillTurns = Channels;

// With these values a check is under way whenever the sweep lets go of the window.
TEST_F(SpillTurns, ASweepAndChecksDoNotKeepAReaderWaiting) {
  constexpr std::size_t kCount = 4000;
  fleet = make_fleet(2, 4);
  fleet.settings.spill_quota = 1 << 30;
  rig = std::make_unique<Rig>(fleet);
  computer(0).tuning.residents.spill_check_gap = 0;
  computer(0).tuning.residents.sweep_step = 1;
  ASSERT_TRUE(rig->boot());
  for (std::size_t count = 0; count < kCount; ++count) send(1, 0, 4000);
  send(3, 0);
  rig->run_for(kSecond);

  computer(0).disk.latency = 80 * kMillisecond;
  ASSERT_TRUE(rig->workers[0]->mailbox().port->drops.purge(Purges::order(3, computer(0).now())));
  rig->run_for(50 * kMillisecond);
  for (std::size_t left = kCount; left != 0;) {
    const std::size_t got = read(0, 1, 100 * kMillisecond);
    ASSERT_NE(got, 0U) << left << " are unread";
    left -= got;
  }
  EXPECT_EQ(fates(3, 1, 2 * kSecond), std::vector{Fate::not_delivered});
}

}  // namespace
}  // namespace hearsay::sim::spill_turns_test
