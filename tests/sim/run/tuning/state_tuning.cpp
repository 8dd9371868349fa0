#include "sim/run/tuning/tuning.hpp"

namespace hearsay::sim {

void vary(StateTuning& tuning, Random& random) {
  // Repairs then come in several pieces, and machines keep to their shares.
  tuning.claims_at_once = random.pick<std::size_t>({2, 8, 256});
  tuning.claims_per_second = random.pick({4'000.0, 100'000.0});
  tuning.copy_hold_down = random.pick({100 * kMillisecond, kSecond});
  tuning.drop_hold_down = 2 * tuning.copy_hold_down;
  tuning.scrub_gap = random.pick({20 * kMillisecond, kSecond});
  tuning.receipt_lifetime = random.pick({500 * kMillisecond, 5 * kSecond});
  tuning.resend_after = random.pick({300 * kMillisecond, 2 * kSecond});
  tuning.largest_small_reply = random.pick<std::size_t>({100, 8 << 10});
}

}  // namespace hearsay::sim
