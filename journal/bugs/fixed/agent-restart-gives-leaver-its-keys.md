# For up to 15 ms after an agent restarts, `owners` gives draining workers their keys back

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), of the clients
- Promises: G5, O8
- Test: `Amendments.KeepADrainingWorkerFromOwningKeysAfterARestart`
- Cost: none

## How it showed

It showed in 15 of 15 restarts. The example's ingest then sent to a stopped aggregator, and was told that those messages failed.

## Cause

A restarted agent takes its first fleet from the published names, and `NameTable::fleet` has no drainers.

## Fix

The copy keeps the flag, so it gives the same table and digest again. The table does not say which incarnation left, and the fleet in force never needs that. The commands that compare it with a file clear it.

The simulator missed this because its host keeps the whole fleet where the real one keeps a table.
