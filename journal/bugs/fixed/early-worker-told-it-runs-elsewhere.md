# Go and Python: a worker that starts before its agent is told that it "is already running" on a machine where it is not

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), a user's real work
- Promises: R7
- Test: `TestANameInUseIsWaitedForAlsoAfterALongWaitForTheAgent` in go/times_test.go, and `test_a_name_in_use_is_waited_for_also_after_a_long_wait_for_the_agent` in tests/python/test_held_up_calls.py
- Cost: none

## How it showed

A Go or Python worker that started before its agent was told that it ran elsewhere.

## Cause

A new agent counts on a second of retries after `name_in_use`, and the wait for the agent had used that up.

## Fix

The second begins at the first such refusal.
