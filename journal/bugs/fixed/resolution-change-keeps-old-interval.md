# After `event_resolution` is lowered, running workers keep the old interval, for up to a minute

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), knowledge
- Promises: N8, F11
- Test: `Reloading.ALowerResolutionEndsTheIntervalUnderWay` in tests/runtime/changes_test.cpp
- Cost: none

## How it showed

The resolution was changed from a minute to 0. Five later sends all had the same event.

## Cause

An interval's end was fixed when it began.

## Fix

`Endpoint::heed_agent` ends an interval that has longer to run than the present resolution. The test failed before and
passes now. The script and its control hold.
