# An old disk whose record is damaged partway, and so lacks a move, can bury saves made after a recovery or a new founding

- Rank: 1
- State: fixed
- Found by: the author of [the fix for a disk with no record](old-disk-without-record-buries-saves.md) (a model), by reading it
- Promises: S1, S2
- Test: two of `OldDiskWithoutRecord` and `LostStay.ThatNoRecordHasStaysBelowLaterSaves`
- Cost: none

## How it shows

Copies are vetted only if the file `record` has no whole frame. Damage further in leaves an earlier record, and a power loss just after a move can do so too. If the fleet's history lacks that move as well, the copy outranks later saves.

On the rig, a record that was cut short of the move gave the old version as sure, once `fleet recover` had overruled its founding. That was under a first form of the fix, which missed the case. Three cuts of the file on the real programs, with no recovery, gave right answers.

## Fix

An agent doubts every scanned copy that is above its worker's stay in the record. [The rule](../../rules/a-lost-stay-outranks-no-later-save.md) has the rest. [Two narrower cases](unnamed-or-lost-stay-copies-bury-saves.md) were fixed later.
