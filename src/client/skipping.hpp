// The worker's side of dropping and rejecting messages. ipc/drops.hpp describes the records.
#pragma once

#include "ipc/mailbox.hpp"

namespace hearsay {

// Call once the letter is taken, and before its reading is recorded. If it has expired, or is
// purged or void, this records that and returns true. Otherwise it logs any gap before it. `place`
// is where it lies in the inbox.
bool skip_if_dropped(const Mailbox& mailbox, const Letterhead& letter, const std::byte* place,
                     Time now);

// The sender's messages after `after`, up to `through`, end as `unknown`, but for those that were
// dropped. Call in any order, before `confirmed` passes them. So do all that lie between two
// rejections which found the ring of gaps full.
void log_rejection(const Mailbox& mailbox, WorkerId sender, Mark after, Mark through);

inline std::size_t free_gap_places(const Mailbox& mailbox) {
  const GapLog& log = mailbox.port->drops.log;
  const std::uint64_t used =
      log.written.load(std::memory_order_relaxed) - log.taken.load(std::memory_order_acquire);
  return mailbox.gaps.size() - std::min<std::uint64_t>(used, mailbox.gaps.size());
}

// No letter may be taken while it is, since each may need three places: for the gap before it, for
// what its channel leaves behind unsettled, and for its own rejection. The agent makes room.
inline bool is_gap_log_full(const Mailbox& mailbox) { return free_gap_places(mailbox) < 3; }

// Whether entries of `news` went with dropped letters since the last call.
inline bool take_entries_dropped(const Mailbox& mailbox) {
  std::atomic<bool>& dropped = mailbox.port->drops.entries_dropped;
  return dropped.load(std::memory_order_relaxed) && dropped.exchange(false);
}

// Whether `skip_if_dropped` could have anything to do.
inline bool may_be_dropped(const Mailbox& mailbox, const Letterhead& letter) {
  return letter.lifetime != 0 || mailbox.port->drops.any.load() != 0;
}

}  // namespace hearsay
