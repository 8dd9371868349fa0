# Ten minutes after a joined machine dies, its workers vanish from `/metrics`, so every alert about them resolves while they are still down

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), the operator's tools
- Promises: H14, H15
- Test: `test_a_worker_that_outlasts_its_machine_keeps_its_series` in tests/cli/test_successors.py
- Cost: none

## How it showed

`health` listed a silent worker for which no agent had a series.

## Cause

Agents stood in only for machines in service.

## Fix

A retired machine's workers go with the next machine in service.
