# For up to 15 ms after an agent restarts, `owners` gives draining workers their keys back

- Rank: 1
- State: open
- Found by: an independent tester (a model), of the clients
- Promises: G5, O8
- Test: tests/bugs/agent-restart-gives-leaver-its-keys.sh
- Cost: none

## How it showed

It showed in 15 of 15 restarts. The example's ingest then sent to a stopped aggregator, and was told that those messages failed.

## Cause

By reading: a restarted agent takes its first fleet from the published names, and `NameTable::fleet` has no drainers.

## Fix

None yet. Keep the flag in that copy, or leave the table alone until the record is taken up.
