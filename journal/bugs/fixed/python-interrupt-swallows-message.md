# Python: Ctrl-C inside `receive` swallows a message, which is then confirmed: `delivered`, though the program never had it

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), clients
- Promises: M3, P1, P10
- Test: `test_an_interrupted_receive_has_taken_nothing` in tests/python/test_interruptions.py
- Cost: A receive makes two native calls instead of one

## How it showed

Ctrl-C reached a consumer with a backlog. In most stops inside `receive`, the sender was told `delivered` of one more
message than it had returned.

## Cause

The signal's handler ran just after the native call, which had taken the message and put it in the hand.

## Fix

By [the rule of the last act](../../rules/python-hand-over-once.md). The new test found a second window in a first version,
where the loop's witness was dropped by the interruption and blamed the last message. The test failed before and passes
now. The script and its control hold.
