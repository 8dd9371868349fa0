// Who makes a call. Only its own later calls show that it is done with what it was given.
#pragma once

#include <cstdint>

namespace hearsay {

// A thread of the program, or a task that the program has named. Never 0.
using Caller = std::uint64_t;

// Unlike the kernel's number for a thread, this is never used again.
Caller calling_thread();
// The task that `Worker::call_as` has named, or else the thread.
Caller calling_task();
bool is_task_named();
// Random, and drawn anew in a forked child.
std::uint64_t this_process();
// Whether the caller may be here by an exception, its thread's cancellation, a signal or an exit. A
// runtime that names its tasks must look for the last two itself.
bool may_be_cut_short();

}  // namespace hearsay
