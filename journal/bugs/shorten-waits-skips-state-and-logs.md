# `shorten_waits` does not end waits for state and logs

- Rank: 3
- State: open
- Found by: an independent tester (a model)
- Test: none yet
- Cost: none

## How it shows

Promise C16 (stepwise.hpp, `shorten_waits`): "From now on, a wait times out once it has lasted 100 ms. That includes those under way."

Steps: the agent is paused, and one thread each waits without a deadline in `wait_for_copies`, `resume`, `fetch`, `read_log` and a log's
`append`. Another calls `shorten_waits`. Two seconds later all must have ended. Only the first has, so a binding that relies on it
before it destroys the handle hangs, or frees the handle under them. CONTROL=1 calls `close` instead, which ends them all.

## Cause

Cause (read): only `SeatedWorker::wait_for` looks at `are_waits_short_`. `RoomVisit::wait`, `DeskSnapshot::next` and
`Worker::resume` have loops of their own.
