# Under gevent, ten calls of `freshest_exact` that were given up stop the hub's pool

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), of the fixes of the clients and the operator's tools
- Promises: P8
- Test: `test_questions_that_greenlets_gave_up_hold_up_no_others`
- Cost: a thread for each such call and each attempt to open, and up to a millisecond. One that is given up still runs until its timeout

## How it showed

A later call with a timeout of 0.1 s took 7.9 s, as did a look-up of a name, in 3 of 3 runs.

## Cause

[The call](exact-question-outlasts-its-caller.md) ran on the hub's pool of ten threads, and nothing tells it that its greenlet has gone.

## Fix

Each such call has a thread of its own.
