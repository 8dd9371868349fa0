# A Python worker that waits in `leave_group` is reported as `stalled`, reliably

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), the clients
- Promises: A13, A15
- Test: `test_a_worker_shows_life_between_slow_attempts_to_leave` in tests/python/test_groups.py
- Cost: none

## How it showed

Most witnesses went down just as the call began. Reliable answers and a watch then named the worker `stalled`, for up to a second. [The fix in the library](leave-group-looks-stalled.md) had not covered Python's own loop.

## Cause

It repeats its attempts as an open does, which rests for four times as long as the last one took. A worker that is open shows no life meanwhile.

## Fix

It rests for at most 0.1 s, as in every other wait. Go rests for at most 64 ms, and an `AsyncWorker` shows life from its loop.
