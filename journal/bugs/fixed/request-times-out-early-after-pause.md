# After a hypervisor's pause, `request` times out before its deadline

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), every promise
- Promises: I8
- Test: `LongWaits.APauseThatTheCallersClockMissedEndsNoRequest` in tests/runtime/long_waits_test.cpp
- Cost: none

## How it showed

After a pause of 5 s that held the machine's clocks, a request timed out 5 s before its deadline.

## Cause

The deadline was kept in the view's time, which gains such a pause.

## Fix

It is kept on the caller's clock, by [the rule](../../rules/waits-take-nothing.md). The message's expiry still goes by the view's.
