# `resume` and `open` act on `pthread_cancel`

- Rank: 3
- State: open
- Found by: an independent tester (a model)
- Test: none yet
- Cost: none

## How it shows

Promise C6 (api.md): "Only `Watch::next` acts on `pthread_cancel`."

Steps: with two agents of three paused, a thread waits in `resume` for 4 s, and is cancelled after 2.5 s. The call must return `timed_out`.
Instead it unwinds, and since the thread's function is `noexcept`, the process aborts. CONTROL=1 waits in `open_log` instead, which returns.

## Cause

Cause (read): src/client/resuming.cpp uses `os::retry_until`, which calls `pthread_testcancel` between attempts. `Worker::open` does too.
