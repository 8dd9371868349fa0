# An old disk that has lost its record buries the saves of a fleet that was founded again

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), from a lead in [old-disk-buries-refounded-fleets-saves](old-disk-buries-refounded-fleets-saves.md)
- Promises: S1, S2
- Test: `OldDiskWithoutRecord.*`, and `MovedBeforeRefounding.DisksThatHaveOnlyLostTheirRecordsGiveTheLastSaveAndBuryNone`
- Cost: a disk that loses its record, and cannot show its last boot, counts as lost for workers that have moved. One whose copy is the only one evicts its worker once

## How it showed

A fleet was restored after the loss of every disk but one, which was off. That machine booted with its `record` damaged or missing, and a worker that had moved there opened there again. Sure fetches gave the version from before the loss, in 5 of 5 runs.

Staging showed a second way. If every disk loses only its record, and the file lacks a move, each later save was confirmed and ranked below the old copies.

## Cause

Only the record said which founding a disk's copies are from.

## Fix

[The rule](../../rules/a-lost-stay-outranks-no-later-save.md#a-disk-without-its-record) has it, and what it leaves.
