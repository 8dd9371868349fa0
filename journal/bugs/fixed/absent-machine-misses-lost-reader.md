# A machine that rebooted, or whose agent was stopped, never learns a subject's `lost_reader`, and reliably answers without it

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), core
- Promises: K2, K18
- Test: `KeptIncarnations.AMachineThatBootsLearnsOfALostReader` in tests/sim/kept_incarnations_test.cpp
- Cost: one more claim when a reader is lost

## How it showed

A machine that rebooted after a subject's last reader had crashed never had a `lost_reader`, and its answers were reliable.

## Cause

Repairs listed only living holders.

## Fix

The lost reader's machine and the subject's both state it. If both are gone, a machine that boots cannot learn of it. The test failed before the fix, and the script holds now.
