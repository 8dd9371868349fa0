// The worker's side of dropping messages. ipc/drops.hpp describes the records.
#pragma once

#include "ipc/mailbox.hpp"

namespace hearsay {

// Call once the letter is claimed, and before its reading is recorded. If it has expired, or is
// purged or void, this records that and returns true. Otherwise it logs any gap before it.
bool skip_if_dropped(const Mailbox& mailbox, const Letterhead& letter, Time now);

// Whether `skip_if_dropped` could have anything to do.
inline bool may_be_dropped(const Mailbox& mailbox, const Letterhead& letter) {
  return letter.lifetime != 0 || mailbox.header->drops.any.load() != 0;
}

}  // namespace hearsay
