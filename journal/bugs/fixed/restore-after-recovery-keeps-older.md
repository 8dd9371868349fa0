# After a recovery, `restore` kept a joined worker's older version

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), whose part was the operator's tools
- Promises: W3
- Test: `test_a_backup_replaces_the_older_version_that_a_recovery_brings_back`
- Cost: one question to the agent for each joined worker in a backup of another lineage

## How it showed

The fleet was recovered from a machine that had been off. `restore` said `kept` and exited with 0, though the backup was newer.

## Cause

[An earlier fix](restore-buries-namesake-after-recovery.md) took every line of another lineage for a namesake's.

## Fix

`restore` asks the record, which knows its earlier lineages and the entry that added each worker. One that it took over with that id is the same, and one that was born later is another. Of any other it cannot tell, and a higher saved stamp then fails unless `--unchecked` is given.

Equal incarnations prove nothing, since a namesake on another machine can draw the same number.
