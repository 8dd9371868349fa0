# Before the record's first entry, a moved worker can be open on two machines

- Rank: 2
- State: fixed
- Found by: an independent tester (a model)
- Promises: M1
- Test: `Founding.AMovedWorkerWaitsOnAMachineThatHasJustBooted`
- Cost: none

## How it showed

A new home that had just booted opened a moved worker at once, in 7 of 300 simulated runs that were heavy in moves. Two files that add one name on two machines both open it.

## Cause

Until every witness has started, agents go by their files. A new home holds a worker only if it has heard of its life elsewhere. Two agents that both lack a record also take each other's moves, as in 0.4.0, since otherwise an old home that boots draws a lower number.

## Fix

A worker opens only where [most witnesses' first files](../../drafts-of-the-first-entry.md) put it, and the first entry says which machine must release it.
