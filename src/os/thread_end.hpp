// Whether the calling thread was taken away from its work by something other than an exception.
#pragma once

namespace hearsay::os {

// True while `pthread_cancel` or `pthread_exit` ends the thread. Also if the C library does not
// show that, as in a program that is linked with `-static`.
bool is_unwinding_by_force();

// True in a signal handler, and in what `exit` or `quick_exit` runs, unless `main` has returned.
// It walks the stack, and is also true if that does not lead back to the thread's start, or has
// a function whose exceptions this library cannot see. It must not
// be called under a runtime that copies its tasks' stacks.
bool stack_leaves_doubt();

}  // namespace hearsay::os
