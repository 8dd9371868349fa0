// The values that tune keepers' claims, the copies of published state, and fetches.
#pragma once

#include <utility>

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
  // How often an agent checks each set that it has a part in, and the same for each of hundreds.
  // One whose save is held up is checked in each tick.
  Time set_review_gap = 100 * kMillisecond;
  Time review_gap_for_each_set = kMillisecond;
  // It counts those that are unsound for each status, and otherwise after this long for each set.
  Time report_gap_for_each_set = 600 * kMicrosecond;
  // A sound set moves to better machines once they have been better for half to all of this.
  Time change_hold_down = 2 * kSecond;
  // How long a copy must have been needless before it is dropped.
  Time drop_hold_down = kSecond;
  // A member that has held up a save or a change of set for so long is replaced.
  Time slow_after = kSecond;
  // How long it then joins no set, at first and at most. The same for one that refuses a copy.
  std::pair<Time, Time> slow_rest = {2 * kSecond, 300 * kSecond};
  std::pair<Time, Time> refusal_rest = {200 * kMillisecond, 2 * kSecond};
  // After this, a copy or a question with no answer is sent again. Sessions report their losses, so
  // this covers only what an overloaded agent has dropped.
  Time resend_after = 2 * kSecond;
  // How long a question waits for a route to a machine that was heard a moment ago. Links that are
  // only being dialled again, as after a key is dropped, are back well within this.
  Time route_timeout = 200 * kMillisecond;
  // How long a machine that is in reach is waited for, where the rest would do without it.
  Time straggler_timeout = 300 * kMillisecond;
  // Members or witnesses that are heard, but have not answered by then, count as out of reach.
  Time answer_timeout = 4 * kSecond;
  // A disk that takes longer over one sync or read is passed over until it has finished.
  Time disk_timeout = kSecond;
  // The commits of its own workers have no other way, and hold up their successors for so long.
  Time disk_patience = 4 * kSecond;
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
