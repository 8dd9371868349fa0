# After its agent stalls for a second during a cut, a worker with one unread message cannot restart until the cut heals

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), messages and clients
- Promises: N6, Q2
- Test: `PausedTurns.AMessageFromAfterThePauseHoldsUpNoRestartInACut` in tests/sim/paused_turns_test.cpp
- Cost: none

## How it showed

An agent stalled for 1.5 s during a cut. A worker that got a local message 5 s later could not restart. No release had this.

## Cause

[The fix for a clone's order](clone-and-original-read-out-of-order.md) held back every unread letter.

## Fix

It holds back a queue only if its oldest letter came before the pause had been over for 2 s, since those that lay in sockets may be stale too. Such a queue still keeps its worker from restarting in a cut, until its grace is over. That is the cost of that fix.
