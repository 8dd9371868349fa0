# Python: Ctrl-C inside `outcomes` swallows failures, and neither the sender nor its successor is ever told

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), leads
- Promises: M2, B4, M24
- Test: `test_an_interrupted_call_of_outcomes_has_taken_nothing` in tests/python/test_interruptions.py
- Cost: none

## How it showed

Ctrl-C inside `outcomes` dropped its list. The next call counted those failures as acted on, and nobody was ever told of
them.

## Cause

The signal's handler ran just after the native call.

## Fix

By [the rule of the last act](../../rules/python-hand-over-once.md). The test failed before and passes now. The script and
its control hold.
