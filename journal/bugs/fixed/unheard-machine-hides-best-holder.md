# With a long `silence_threshold`, a reliable `freshest` is stale while the best holder's machine is unheard

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), core
- Promises: K2, K16, B5, B8
- Test: `PatientFleet.*` in tests/sim/reliable_holders_test.cpp
- Cost: with a threshold over 2 s, `freshest` is not reliable from 2 s after any machine is lost until its workers are silent

## How it showed

With a threshold of 30 s and one machine cut off, every answer from 3 s to 8 s later was reliable and named event 2. A worker of that machine, which `silent` did not list, had event 52.

## Cause

A machine counts as heard for a second, and a worker as alive for the threshold. What accounts for late claims went by the first, on the ground that an unheard machine has no worker that could be named. That holds only at the default.

## Fix

A machine now counts in answers while it is heard or has a worker that counts as alive: for `machines_behind`, and for the waits after a loss or a subject's end. Once the claims of one that is unheard are 2 s old, no `freshest` is reliable. That covers a worker which [only its messages](silent-lists-senders.md) keep alive, too.

To leave such workers out after a second would have kept answers reliable. But a long threshold is the user's word that they still count.

The simulator missed it because its threshold is always a second.
