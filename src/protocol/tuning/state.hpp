// The values that tune keepers' claims, the copies of published state, and fetches.
#pragma once

#include "base/time.hpp"

namespace hearsay {

struct StateTuning {
  // Claims that an agent hears and makes each second before it keeps to its equal share of them.
  double claims_per_second = 100'000;
  // The least time between bulletins that are written for the sake of workers' holds.
  Time hold_gap = 10 * kMillisecond;
  // The most claims in one bulletin.
  std::size_t claims_at_once = 256;
  // How often the claims about a subject with more keepers than its table holds are looked at.
  Time crowded_review_gap = 100 * kMillisecond;
  // How often an agent checks that each of its copies is where it belongs.
  Time copy_review_gap = 100 * kMillisecond;
  // How long an agent leaves it to the publisher's to spread a new version.
  Time copy_hold_down = kSecond;
  // How long a copy must have been needless before it is dropped.
  Time drop_hold_down = 2 * kSecond;
  // A receipt is asked for again after this, since a disk can lose a copy while its agent runs.
  Time receipt_lifetime = 5 * kSecond;
  // After this, a copy or a question with no answer is sent again. Sessions report their losses, so
  // this covers only what an overloaded agent has dropped.
  Time resend_after = 2 * kSecond;
  // How long a question waits for a route to a machine that was heard a moment ago. Links that are
  // only being dialled again, as after a key is dropped, are back well within this.
  Time route_timeout = 200 * kMillisecond;
  // How long a fetch waits to count copies whose receipts went with a session.
  Time recount_timeout = 300 * kMillisecond;
  // A machine that is heard, but has not answered a survey by then, counts as out of reach.
  Time survey_timeout = 5 * kSecond;
  // A disk that takes longer over one job is passed over until it has finished.
  Time disk_timeout = kSecond;
  // How soon a disk that failed is tried again, and a machine that refused a copy is asked again.
  Time disk_retry_gap = 500 * kMillisecond;
  // One version is read back this often, to find damage.
  Time scrub_gap = kSecond;
  // The longest that a stopping agent waits for other machines to take its copies.
  Time hand_over_timeout = 200 * kMillisecond;
  // Larger versions are fetched on the lane for large messages.
  std::size_t largest_small_reply = 8 << 10;
};

}  // namespace hearsay
