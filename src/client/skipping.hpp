// The worker's side of dropping messages. ipc/drops.hpp describes the records.
#pragma once

#include "ipc/mailbox.hpp"

namespace hearsay {

// Call once the letter is taken, and before its reading is recorded. If it has expired, or is
// purged or void, this records that and returns true. Otherwise it logs any gap before it. `place`
// is where it lies in the inbox.
bool skip_if_dropped(const Mailbox& mailbox, const Letterhead& letter, const std::byte* place,
                     Time now);

// No letter may be taken while it is, since a gap could not be logged. The agent makes room.
inline bool is_gap_log_full(const Mailbox& mailbox) {
  const GapLog& log = mailbox.header->drops.log;
  return log.written.load(std::memory_order_relaxed) -
             log.archived.load(std::memory_order_acquire) >=
         mailbox.gaps.size() - 1;
}

// Whether entries of `news` went with dropped letters since the last call.
inline bool take_entries_dropped(const Mailbox& mailbox) {
  std::atomic<bool>& dropped = mailbox.header->drops.entries_dropped;
  return dropped.load(std::memory_order_relaxed) && dropped.exchange(false);
}

// Whether `skip_if_dropped` could have anything to do.
inline bool may_be_dropped(const Mailbox& mailbox, const Letterhead& letter) {
  return letter.lifetime != 0 || mailbox.header->drops.any.load() != 0;
}

}  // namespace hearsay
