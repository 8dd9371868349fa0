# An asker that loses packets lists a healthy machine reliably, if that machine's other neighbours have lately stalled or run 0b717b7d

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), who tried [the rule of evidence](../../evidence.md)
- Promises: A1
- Test: `OnEvidence.AnAskerIsNotTheOnlyJudgeWhileAnotherKeepsStalling`. The mixed fleet has only the tester's script, which holds
- Cost: in a small fleet, a loss is proven only once a second judge agrees, however slow that is

## How it showed

Among three machines, one lost half of its packets, and another's agent paused for 250 ms every 1.65 s. The first listed the third.

## Cause

Unfit judges, and those of an earlier release, did not count while any was fit. So the asker convicted by one to none.

## Fix

While any other judge is there, a second must agree. An unfit one does so by naming the machine, and one of an earlier release by giving up its link.
