# Over 1,023 gaps behind, an orderly restart of the receiver's agent turned outcomes `unknown`

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), known
- Promises: M9, M15
- Test: `KeptFates.OutlastAnOrderlyRestartOfTheReceiversAgent` in tests/sim/kept_fates_test.cpp
- Cost: 2 MiB of an agent's addresses for each mailbox

## How it showed

A sender read the outcomes of 6,000 messages, every other one expired, 3 s late. After a rolling restart 3,698 were `unknown`.

## Cause

The archive of gaps was in the agent's heap, and its successor had only the mailbox's ring.

## Fix

[Fates are kept until they are read](../../rules/fates-are-kept-until-read.md). The test failed before the fix. The script failed before, and holds now.
