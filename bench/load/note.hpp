// A fact that a process records during a run, to be judged once all hosts' notes are together.
#pragma once

#include "bench/load/plan.hpp"

namespace hearsay::bench {

// No `longest_wait` is noted that is shorter.
inline constexpr std::chrono::milliseconds kLongWait{50};

struct Note {
  enum class Kind : std::uint8_t {
    // By workers.
    stamp_sent,   // `who` had sent nothing above its last such note before `time`; now `stamp`.
    cell_known,   // `who` knew `stamp` of `subject`, read just after `time`.
    read,         // `who` read the message of `subject` with `stamp`'s incarnation and send count.
    held_up,      // `subject` had not run for the `value` in nanoseconds before `time`.
    reopened,     // `open` had returned to the successor of `subject`, with `stamp`'s incarnation.
    first_heard,  // `subject`, which began during the run, had a message from another machine.
    // By the hosts.
    fault_began,  // To `subject`, between `time` and `value` nanoseconds later.
    fault_ended,  // Likewise it was resumed, or its successor was spawned.
    // By the coordinator and the dashboard, just after each answer.
    freshest_answer,  // The holder `who` has `stamp` of `subject`.
    cell_answer,      // knows(`who`, `subject`) is `stamp`. `value` is 1 for a first answer.
    reader_answer,    // The last reader of `subject` is now `who`, with a stamp as in `read`.
    omitted,  // A reliable `silent`, asked `value` nanoseconds before `time`, left out `subject`.
    // By the dashboard, for a run of answers that began at `time` and named `stamp`'s incarnation
    // of `subject`. The last of them is as of `as_of()`.
    flagged,  // They listed it as silent.
    blamed,   // With the cause in `value`, which is not `machine_unheard`.
    unheard,  // They were reliable, and listed it as `machine_unheard`.
    // With a plain `value`.
    call_time,        // Nanoseconds for one call of the `Call` in `subject`.
    streamed,         // Messages that reached the stream's sink during the windows.
    backlog_full,     // Unread messages, as the draining began.
    backlog_drained,  // Messages read since.
    fetch_time,       // Nanoseconds, of the state of `subject`.
    fetch_failed,
    snapshot_time,    // Nanoseconds.
    snapshot_states,  // How many workers' states it had.
    copies_time,      // Nanoseconds from a `publish` by `who` until `wait_for_copies` succeeded.
    copies_missing,   // It had not by the end of the run.
    longest_wait,     // Nanoseconds, from the machine `subject` to the host of the machine `who`.
    polls,            // Of the `Call` in `subject`,
    usable_polls,  // and those that were reliable in view and called no machine in reach unheard.
    // The others of one second that had one reason: the `Doubt` in `stamp`'s event, which is `none`
    // if a machine in reach was called unheard. `who` is the worker that the last was about.
    unusable_polls,
  };

  [[nodiscard]] RunTime as_of() const { return RunTime(static_cast<RunTime::rep>(stamp.event)); }
  void set_as_of(RunTime moment) { stamp.event = static_cast<std::uint64_t>(moment.count()); }
  [[nodiscard]] Duration span() const { return Duration(value); }

  Kind kind = Kind::stamp_sent;
  WorkerId who = 0;
  WorkerId subject = 0;
  RunTime time{};
  Stamp stamp{};
  std::uint64_t value = 0;
};

enum class Call : std::uint8_t { knows, knows_pair, freshest, freshest_all, silent };

}  // namespace hearsay::bench
