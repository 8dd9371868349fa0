# C++: a guard that closes while `pthread_cancel` or `pthread_exit` unwinds its thread confirms the interrupted message

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), fixes to the clients
- Promises: M3
- Test: `Settling.ACloseConfirmsNothingAndEndsTheIncarnationBeforeItFails` in tests/runtime/settling_test.cpp. [No close confirms now](../../confirming.md)
- Cost: a walk of the stack in each `close`; no `close` confirms in a program that is linked with `-static`

## How it showed

A scope guard closed the worker while `pthread_cancel` or `pthread_exit` unwound its thread, and the interrupted message
was `delivered`.

## Cause

glibc's forced unwind is no C++ exception, so `std::uncaught_exceptions` and `std::current_exception` see nothing.

## Fix

A first reading found no way, since the stack looks the same in either case and the cancel state does not change (tried on
glibc 2.36). But glibc sets a bit in its record of the thread before a forced unwind, and not when the thread's function
returns, and it publishes that field's place for debuggers. `os::is_unwinding_by_force` reads it. If the description is
missing, it answers yes, so that the message is `unknown`.

The same mistake was in a `close` that `exit`, `quick_exit` or a signal handler runs in mid-message. A walk of the stack
finds those. A return from `main` also calls `exit`, but with none of the program's frames below it, and stays orderly.
A named task's stack is not walked, since the frames below a greenlet's may have been overwritten.
A thread-local marker would have needed no walk, but allocates at its first use, and is destroyed after any later guard.

The five rows that are cut short failed before the fix.
