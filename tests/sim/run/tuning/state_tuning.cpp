#include "sim/run/tuning/tuning.hpp"

namespace hearsay::sim {

void vary(StateTuning& tuning, Random& random) {
  // Repairs then come in several pieces, and machines keep to their shares.
  tuning.claims_at_once = random.pick<std::size_t>({2, 8, 256});
  tuning.claims_per_second = random.pick({4'000.0, 100'000.0});
  tuning.change_hold_down = random.pick({200 * kMillisecond, 2 * kSecond});
  tuning.drop_hold_down = random.pick({Time{0}, 200 * kMillisecond, 2 * kSecond});
  tuning.scrub_gap = random.pick({20 * kMillisecond, kSecond});
  tuning.resend_after = random.pick({300 * kMillisecond, 2 * kSecond});
  // Sets are then counted only for each status, as on a dense machine.
  if (tuning.scrub_gap == kSecond) tuning.report_gap_for_each_set = 100 * kMillisecond;
  tuning.largest_small_reply = random.pick<std::size_t>({100, 8 << 10});
}

}  // namespace hearsay::sim
