# A restart of an agent makes `freshest` and `freshest_exact` reliably omit the best holder of a previous incarnation

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), knowledge and answers
- Promises: A5, A11
- Test: `RecallingUnasked.ARestartedAgentStillKnowsWhatItsWorkerKnewOfAPreviousIncarnation`
- Cost: 10 MiB more of addresses for the view. Up to 152 bytes an id move from the agent's heap to the run folder. If that is full, those incarnations are `forgotten`, which has no test

## How it showed

`freshest` and `freshest_exact` reliably named event 2, while a running worker had known event 102.

## Cause

What a row knew before it learnt of a later incarnation was only on the agent's heap.

## Fix

It is in the view. [The rule](../../rules/unknown-is-not-never.md) has what was tried first.
