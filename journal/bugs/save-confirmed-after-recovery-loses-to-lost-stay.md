# A worker that ran on after a take-over publishes unaware of a recovery, and its successor's earlier save outranks that version

- Rank: 1
- State: impossible
- Found by: an independent tester (a model), who tried the fix of [open-workers-unsaved-version-deletes-later-saves](open-workers-unsaved-version-deletes-later-saves.md). That fix caused it
- Promises: none: it is S2's exception, a machine that was stated to be off and ran on. The manual said more, and is corrected
- Test: tests/bugs/save-confirmed-after-recovery-loses-to-lost-stay.sh
- Cost: none

## How it showed

A worker stayed open while its agent was stopped. It was taken over on another machine, and saved 3 there, in entries that a recovery lost. After the recovery the old process published 4. Its agent came back, and 4 was confirmed. When the other machine returned, sure fetches gave 3, in 2 of 2 runs. If the agent was back before the publish, 4 stayed.

## Why no fix exists

This and that bug differ only in whether the old process published before or after the other machine saved. Nothing passed between the two, so only their wall clocks could tell, and no invariant of saved state uses a clock. Any rule that confirms the version gives the same winner in both. We go by the stamps, as if no entry had been lost. The other version is not deleted: a fetch of its incarnation gives it.

Never confirming such a version would satisfy both scripts. That was built. But no machine can know that a recovery lost no take-over, so it must apply to every worker at every recovery, and those are just the workers that wait in `wait_for_copies` while the record is stuck. They would wait for good, in ordinary use, to guard against a false statement of the operator's. `RecoveredFleet.SavesWhatARunningWorkerPublishedBefore` failed with it.

Asking whether lost changes are awaited does not help, since the record may not know the other machine at all.
