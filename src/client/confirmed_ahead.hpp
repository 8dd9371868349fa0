// The reader's side of `ConfirmedRuns`.
#pragma once

#include "ipc/mailbox.hpp"

namespace hearsay {

// Notes a message that is confirmed while an earlier one is not. With no place left, the shortest
// run gives way.
void note_confirmed_ahead(const Mailbox& mailbox, WorkerId sender, Mark message);

// Logs as rejected what an earlier reader had left unsettled after `after`, up to `last`.
void log_left_unsettled(const Mailbox& mailbox, WorkerId sender, Mark after, Mark last);

}  // namespace hearsay
