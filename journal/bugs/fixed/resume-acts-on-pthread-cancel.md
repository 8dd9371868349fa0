# `resume` and `open` act on `pthread_cancel`

- Rank: 3
- State: fixed
- Found by: an independent tester (a model)
- Test: `Waiting.NoneActsOnACancellation`
- Cost: A thread that waits in `open` for its agent cannot be cancelled: give it a timeout

## How it showed

Promise C6 (api.md): "Only `Watch::next` acts on `pthread_cancel`."

Steps: with two agents of three paused, a thread waits in `resume` for 4 s, and is cancelled after 2.5 s. The call must return `timed_out`. Instead it unwinds, and since the thread's function is `noexcept`, the process aborts.

## Cause

`os::retry_until` called `pthread_testcancel` between attempts.

## Fix

That line is gone.

Each test that is named above was seen to fail on 0b717b7d.
