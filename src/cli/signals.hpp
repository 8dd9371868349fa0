// Ctrl-C and its relatives, for commands that have something to finish or clean up.
#pragma once

#include <hearsay/types.hpp>

namespace hearsay::cli {

// How long a command may wait before it looks at `stop_requested` again.
inline constexpr std::chrono::milliseconds kStopCheckInterval{100};

// From now on SIGINT, SIGTERM and SIGHUP make `stop_requested` true and call `on_stop`, which must
// be safe in a signal handler. Writing to a closed pipe fails instead of killing the process.
void catch_stop_signals(void (*on_stop)() = nullptr);
bool stop_requested();

// An `on_stop` for commands that print: a write that then stands still for a second fails, so a
// pipe that nobody reads cannot keep the command from ending.
void interrupt_stuck_writes();

// The earlier of `deadline` and the next such look.
Deadline next_stop_check(Deadline deadline);

}  // namespace hearsay::cli
