# A moved worker's old copy can bury later saves, if it is from before level 8 and is put back alone after a new founding, or if every witness's record has lost that move

- Rank: 1
- State: fixed
- Found by: the author of [the fix for a record that lags](lagging-record-buries-saves.md), and a second reader (models)
- Promises: none. Both take more than two lost disks
- Test: `Level7OldDisk.BuriesNoSaveIfItsCopiesArePutBackOnAnyMember` and `MoveLostByAll.BuriesNoLaterSave`
- Cost: if every witness's record loses a move, the agents that have a copy from after it exit with 8, until the operator says `keep-copies`

## How it showed

In the first, a sure fetch gave the old version as soon as one member had booted with the old file. In the second, every record lost a move, the worker saved at its old home, and only then did a disk with a copy from the lost stay return. It had to become the worker's home before it dropped that copy. Both were staged on the simulator's rig.

## Cause

Each copy looks like one whose record lagged, which may be the latest and the only one. The first names no history, and the second names the present one. Once the witnesses had confirmed that they lacked its stay, the agent guessed that it was the latest.

## Fix

It no longer guesses. If that worker has saved in this lineage, the agent stops and asks, as it already did after a recovery. It frees nothing. From the scan until then, it neither answers for that worker nor passes its versions on: a change of set is as quick as the witnesses' answer, and would spread the copy to machines that cannot doubt it.

Two tests demanded the guess, for a fleet whose records are all rolled back at once: `RecordsThatHaveAllLostAMoveDeleteNoSaveFromAfterIt` and `InARecoveredFleetKeepsASaveFromAMoveThatEveryRecordLoses`. They now demand that just the disks that have the version ask, that nobody denies the version meanwhile, and the same sure answer afterwards.

[A stay that the record has by then](stay-made-twice-buries-saves.md) raises no doubt.
