# Just after an edit of the fleet file, an open holds off Ctrl-C for 2 s

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), of the clients
- Promises: P8
- Test: `test_ctrl_c_ends_an_open_that_waits_for_an_edit_to_be_judged`
- Cost: none

## How it showed

With the agent paused, Python's `Worker` and `Observer` each took 1.9 s to end, in 3 of 3 runs.

## Cause

An open waits for the agent to judge a fresh edit. That loop [asked no interrupter](../../rules/waits-take-nothing.md), and the bindings set none for an observer.

## Fix

The loop asks, and Python and Go set one. Go's part has no test of its own.
