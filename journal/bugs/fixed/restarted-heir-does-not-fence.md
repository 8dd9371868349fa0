# A worker that has taken over resumes from a sure fetch, and its old machine still saves

- Rank: 1
- State: fixed
- Found by: a developer (a model), by reading what [fail-over](../../fail-over.md) rests on
- Promises: none at the time, since `take_over` stated that the old machine was off. Now promise 9
- Test: `WrongGuess.ASureFetchFencesThoughTheNewAgentHasLostTheMoveFromItsRecord` in tests/sim/failover_test.cpp
- Cost: none

## How it showed

A worker was taken over while its old machine ran and had not heard of it. The new machine's agent was killed just after the worker opened, before the move was on its disk and before its change of set had sealed anyone. The next agent's record still named the old machine as the writer. So the worker's fetch only read the set, found every member open, and was sure. The old worker then saved a version that its successor lacked.

## Cause

A fetch sealed the set only if the agent's record showed a later stay. A record can fall back at a restart, while the worker stays open.

## Fix

It also seals if the worker runs on this machine in a later stay than the set's, which the shared memory shows. The members then no longer answer as open, so the fetch is sure only once the witnesses have confirmed the record.
