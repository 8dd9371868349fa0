# A worker that ran on after a take-over publishes unaware of a recovery, and its successor's earlier save outranks that version

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), who tried the fix of [open-workers-unsaved-version-deletes-later-saves](open-workers-unsaved-version-deletes-later-saves.md). That fix caused it
- Promises: S2
- Test: `LostStay.OutranksNothingThatAWorkerWhichRanOnIsToldIsSaved`, and `test_a_save_that_a_recovery_overtakes_fails_with_its_cure`
- Cost: every `wait_for_copies` that spans a `fleet recover` fails with `superseded`, and its worker must publish again. With the library of 3cb2bf44 it times out

## How it showed

A worker stayed open while its agent was stopped. It was taken over on another machine, and saved 3 there, in entries that a recovery lost. After the recovery the old process published 4. Its agent came back, and 4 was confirmed. When the other machine returned, sure fetches gave 3, in 2 of 2 runs. If the agent was back before the publish, 4 stayed.

## Cause

This and that bug differ only in whether the old process published before or after the other machine saved. Nothing passed between the two, so only their wall clocks could tell, and no invariant of saved state uses a clock. Any rule that confirms the version gives the same winner in both.

## Fix

A version that was published before its machine heard of a recovery is never confirmed. It is still given to its set, so a fetch finds it unless a lost stay outranks it. The library sees that the count of recoveries has risen since the worker's last version, and ends the wait at once.

No machine can know that a recovery lost no take-over, so this holds for every worker at every recovery. For that the rule was once dropped, and the bug was called impossible: workers that waited while the record was stuck would have waited for good. The error removes that objection.

| Option that lost | Why |
|---|---|
| Confirm once no lost changes are awaited | The record may not know the other machine at all |
| The library publishes again by itself | An old version would then overtake the other machine's later save, which is the earlier bug |
| A new `StateObstacle`, and a wait that times out | Waits with no deadline would hang, and an agent of level 7 refuses the value |

Four tests demanded the unsafe confirmation: `RecoveredFleet.SavesWhatARunningWorkerPublishedBefore` and three of `LostStay`. They now demand that the version has all its copies.
