# Go: `LeaveGroup` and `Open` act on a context that is already cancelled

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), the clients
- Promises: O3
- Test: `TestACancelledCallAsksTheAgentForNothing` in go/times_test.go
- Cost: none

## How it showed

`LeaveGroup` and `Open` succeeded with a context that was already cancelled.

## Cause

`askPatiently` made its first attempt before it looked.

## Fix

It looks first.
