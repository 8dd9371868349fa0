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
// Whether the caller is here by an exception, which may have cut its work short.
bool is_handling_exception();

}  // namespace hearsay
