# Two old disks among three machines could deny a saved version

- Rank: 1
- State: fixed
- Found by: the simulator, at seed 5500084 of `--machines 3 --faults kill_worker old_disk step_clock`, and by reading
- Promises: promise 8
- Test: `RecordKeepers.TwoDisksOfAnAbandonedBranchDoNotPassForTheLatest`; `SetsOfThree.AFirstSaveIsFoundOnTheOneDiskThatIsLeft`
- Cost: among three machines or fewer, the first save of a term waits for one more sync

## How it showed

A fetch said `empty`, though the third machine had the version.

## Cause

A worker with no set is `empty`, so the set's entry must survive whatever the version does. It could go in two ways.

- All three disks had once been lost, so the record had begun a second branch. Two then got backups of the first, which was further ahead. The third's reply confirmed their record, since it told only of a lineage and a number. It could also take their record as a snapshot.
- Two of three decide an entry. The third could give a receipt before it had synced the entry, and then lose power.

## Fix

A reply has the mark of the witness's record, and counts only if the asker has had that record. A snapshot in which an admitted life is earlier is a rival's. A receipt waits for `safe_entry`.
