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
  // How long an agent leaves it to the publisher's to spread a new version, and how long a copy
  // must have been needless before it is dropped. Longer than a claim takes to arrive.
  Time copy_hold_down = kSecond;
  // How long a receipt stands in for a claim, and how long a full machine is passed over.
  Time receipt_lifetime = 5 * kSecond;
  // After this, a copy or a question with no answer is sent again. Sessions report their losses, so
  // this covers only what an overloaded agent has dropped.
  Time resend_after = 2 * kSecond;
  // How long a fetch waits for a route to the publisher's machine, if that was heard a moment ago.
  // Links that are only being dialled again, as after a key is dropped, are back well within this.
  Time route_patience = 200 * kMillisecond;
  // Larger versions are fetched on the lane for large messages.
  std::size_t largest_small_reply = 8 << 10;
};

}  // namespace hearsay
