# An old disk whose record is damaged partway, and so lacks a move, can bury saves made after a recovery or a new founding

- Rank: 1
- State: open
- Found by: the author of [the fix for a disk with no record](old-disk-without-record-buries-saves.md) (a model), by reading it
- Promises: S1, S2
- Test: in [the patch](../trials/vet-copies-beside-a-lagging-record.patch), three of `OldDiskWithoutRecord` and `LostStay.ThatNoRecordHasStaysBelowLaterSaves`
- Cost: once a fleet has been founded again, empty the state folder of a machine from before

## How it shows

Copies are vetted only if the file `record` has no whole frame. Damage further in leaves an earlier record, and a power loss just after a move can do so too. If the fleet's history lacks that move as well, the copy outranks later saves.

On the rig, a record that was cut short of the move gave the old version as sure, once `fleet recover` had overruled its founding. That was under a first form of the patch, which missed the case. Three cuts of the file on the real programs, with no recovery, gave right answers.

## Where the fix stands

The patch doubts every scanned copy that is above its worker's stay in the record, and has the rule. With it, its tests pass, and so do 150 seeds of the simulator from 129944051 and 50 of `--churn` from 883001207. It has not been through a whole build or clang-tidy, and its four tests have not been run without it. Those are the next steps.
