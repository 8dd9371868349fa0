# After a reboot, a machine reliably names a stale holder of an earlier incarnation, or none, where the others say that they cannot know

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), later fixes to clients and answers
- Promises: K2, K16, K25
- Test: `KeptIncarnations.AnAnswerIsNotReliableOnceTheHoldersThatCanBeKnownAreLost` in tests/sim/kept_incarnations_test.cpp
- Cost: one more claim in a repair for each earlier incarnation

## How it showed

An earlier incarnation had lost its best holders. Machines that saw this said that they could not know the best, and one that booted later reliably named a stale holder.

## Cause

The bound on forgotten holders, of [quick-restart-freezes-runners-up](quick-restart-freezes-runners-up.md), was only in the tables of machines that saw the loss.

## Fix

Repairs carry it. The test failed before the fix, and the script holds now. If no living machine has ever made a claim about the subject, nobody states it.
