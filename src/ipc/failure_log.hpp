// Word of failed messages that has left its channel's record of outcomes, but that no incarnation
// of the sender has yet dismissed. The agent never reads it.
#pragma once

#include <atomic>
#include <hearsay/worker.hpp>

namespace hearsay {

// A closed handle may dismiss a failure while its successor runs. So every word here names the
// incarnation that holds it, or is 0 if it is free, and is freed by compare-and-swap from that
// name. A successor puts its own name on all that it finds.
struct LoggedFailure {
  std::atomic<Incarnation> holder;
  Outcome outcome;
};

// Its places are `Mailbox::failures`.
struct FailureLog {
  static constexpr std::uint16_t kCapacity = 512;  // Fewer in a compact mailbox.

  // Some earlier messages have no record: `Worker::earlier_outcomes_lost`.
  std::atomic<Incarnation> lost;
  // A failure found no free place. The successor takes that as `lost`.
  std::atomic<Incarnation> overflowed;
  // The `Permit::first_binding` whose start of records has been noted in `lost`.
  std::atomic<std::uint64_t> records_from;
  std::atomic<std::uint64_t> used;  // No place from here on has ever been used.
};

}  // namespace hearsay
