# The example pipeline can keep an old `Last`, pause its writes, and undo a retirement

- Rank: 3
- State: open
- Found by: an independent tester (a model), by reading
- Test: none yet
- Cost: none

## How it shows

- `Last` goes by the shard's wall clock, so after a move to a machine whose clock is behind, it should stay old.
- A restarted or new aggregator leaves a dead one's shards closed for a further grace, and so stops all writes for that long.
- A process whose worker an operator retires joins again.

## Cause

An aggregator trusts no silence in its own first grace. A retirement and [a removal for absence](fixed/pipeline-stays-down-after-long-absence.md) both give `evicted`.
