# `shorten_waits` does not end waits for state and logs

- Rank: 3
- State: fixed
- Found by: an independent tester (a model)
- Test: `Waiting.AllEndOnceTheyAreShortened`
- Cost: none

## How it showed

Promise C16 (stepwise.hpp, `shorten_waits`): "From now on, a wait times out once it has lasted 100 ms. That includes those under way."

Steps: the agent is paused, and one thread each waits without a deadline in `wait_for_copies`, `resume`, `fetch`, `read_log` and a log's `append`. Another calls `shorten_waits`. Two seconds later all must have ended. Only the first has, so a binding that relies on it before it destroys the handle hangs, or frees the handle under them.

## Cause

Only `SeatedWorker::wait_for` read the flag. Snapshots, logs and `resume` had loops of their own. `request` ended, but with `empty`, and stayed open.

## Fix

They sleep on different futexes, so they stay different loops. But each takes its end from one class, `WaitLimit`, as do `freshest_exact` and `leave_group`. A `request` that is cut short is cancelled, and fails with `timed_out`.

`resume` is now a stream of one state, which C gives as `hearsay_worker_begin_resume`. Go and Python only wait for it, and have lost their copies of "a state is sure".

Each test that is named above was seen to fail on 0b717b7d.
