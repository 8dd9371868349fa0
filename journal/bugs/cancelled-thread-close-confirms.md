# C++: a guard that closes while `pthread_cancel` or `pthread_exit` unwinds its thread confirms the interrupted message

- Rank: 2
- State: open
- Found by: an independent tester (a model), fixes to the clients
- Promises: M3
- Test: tests/bugs/cancelled-thread-close-confirms.sh, expected to fail
- Cost: none

## How it showed

A scope guard closed the worker while `pthread_cancel` or `pthread_exit` unwound its thread, and the interrupted message
was `delivered`.

## Cause

glibc's forced unwind is no C++ exception, so `std::uncaught_exceptions` and `std::current_exception` see nothing.

## Fix

None was found by reading, and none was tried. glibc keeps the state in a private field, and a destructor's stack looks
the same either way. A `close` from `atexit` after `exit(1)` is alike. The only other rule is that `close` never
confirms. The manual says to use `Confirm::manual` there.
