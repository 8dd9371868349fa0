# Past two lost disks, a branch of the record gives way in silence, and a lost move can bury saves

- Rank: 1
- State: fixed
- Found by: an independent reader (a model), who gathered it from the journal and did not run it
- Test: `FromOneBackup.OnlyRecordsThatHavePassedASeamApartAreRivals`
- Cost: level 9

## How it showed

Eight machines of nine booted from backups, while the ninth ran on behind a cut with a later record. They rebooted until their record was past it, and the worker saved. When the cut healed, the ninth took their snapshot for its own future, and a sure fetch gave its older copy.

## Cause

A snapshot was known for another branch only by a machine or worker that had not changed since the two parted.

## Fix

[Seams](../../rules/two-histories-share-only-the-record.md) tell the two apart, whatever has changed. That page has what is left: levels below 9, and 32 later blackouts.
