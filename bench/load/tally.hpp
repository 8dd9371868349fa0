// What workers count. Plain data, so it can live in shared memory.
#pragma once

#include <string_view>

#include "bench/load/histogram.hpp"

namespace hearsay::bench {

// The messages meant to be sent in one second, or in several. A failure is the exception: an
// outcome does not say when its message was sent, so it counts in the second that it was read.
struct Tally {
  std::uint64_t sent = 0;
  std::uint64_t refused = 0;
  std::uint64_t failed = 0;
  std::uint64_t received = 0;
  CoarseHistogram waits;

  // The messages that count as infinitely late.
  [[nodiscard]] std::uint64_t never() const {
    return refused + std::max(failed, sent - std::min(sent, received));
  }

  // Calls `add(mine, theirs)` for each count.
  template <class Add>
  void combine(const Tally& other, Add add) {
    add(sent, other.sent);
    add(refused, other.refused);
    add(failed, other.failed);
    add(received, other.received);
    for (std::size_t bucket = 0; bucket < waits.counts.size(); ++bucket) {
      add(waits.counts[bucket], other.waits.counts[bucket]);
    }
  }

  Tally& operator+=(const Tally& other) {
    combine(other, [](std::uint64_t& mine, std::uint64_t theirs) { mine += theirs; });
    return *this;
  }
};

struct Second {
  Tally healthy;
  Tally faulted;  // From or to a worker that the run fails on purpose, or that never started.

  Second& operator+=(const Second& other) {
    healthy += other.healthy;
    faulted += other.faulted;
    return *this;
  }
};

enum class Violation : std::uint8_t {
  payload,     // Its bytes, sender, receiver or number changed on the way.
  order,       // It came twice, or after a later one.
  outcome,     // A message had no outcome, two, or one that the receiver's record contradicts.
  knowledge,   // The receiver knew less than the sender had.
  overstated,  // Someone knew an event that had not happened, or was said to know one it did not.
};
inline constexpr std::array<std::string_view, 5> kViolationNames{"payload", "order", "outcome",
                                                                 "knowledge", "overstated"};
using ViolationCounts = std::array<std::uint64_t, kViolationNames.size()>;

// Why a message between healthy workers failed.
enum class FailureCause : std::uint8_t {
  not_delivered,
  unknown,
  last_deadline,  // It had no outcome by then, so the run itself ended it.
};
inline constexpr std::array<std::string_view, 3> kFailureCauseNames{"not_delivered", "unknown",
                                                                    "last_deadline"};

// The two sides of the healthy channels' books. Each message adds a value that depends on its
// channel, so the sums agree only if each channel's counts do.
struct Books {
  std::uint64_t delivered = 0;  // As the senders were told.
  std::uint64_t received = 0;
  std::uint64_t unknown = 0;  // A plain count. Any at all excuses a difference.
  std::uint64_t stamps_checked = 0;
  std::array<std::uint64_t, kFailureCauseNames.size()> failed{};

  Books& operator+=(const Books& other) {
    delivered += other.delivered;
    received += other.received;
    unknown += other.unknown;
    stamps_checked += other.stamps_checked;
    for (std::size_t cause = 0; cause < failed.size(); ++cause)
      failed[cause] += other.failed[cause];
    return *this;
  }
};

}  // namespace hearsay::bench
