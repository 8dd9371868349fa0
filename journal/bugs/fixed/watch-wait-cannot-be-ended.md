# A thread that waits in `Watch::next` cannot be cancelled

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), breaking fixes
- Promises: C7
- Test: `runtime.Interruptions.AWaitForAChangeActsOnACancellation`
- Cost: none

## How it showed

A join at shutdown hung, after `close` and `pthread_cancel`.

## Cause

[An earlier fix](pthread-cancel-aborts-process.md) turned cancellation off in every sleep. A watch has no `close`, so nothing else ended its wait.

## Fix

The waits that hold no lock, and that no `close` ends, test for a cancellation between sleeps: a watch's, and the retries of `open`. A fetch waits in a futex, and never could be cancelled: give it a deadline.
