# A second recovery can retire a worker that saved after the first, and delete its state

- Rank: 1
- State: fixed
- Found by: an independent tester (a model)
- Test: `FromOneBackup.ASecondRecoveryRetiresNoWorkerThatHasSavedSinceTheFirst`
- Cost: none

## How it showed

A fleet was recovered from a backup that lacked a job's retirement and its namesake. The job saved. During a second recovery the namesake's machine returned, the job was retired, and fetches surely gave the namesake's state.

## Cause

`Salvage::is_undead` took a scattered set for "has not saved since the recovery". Each recovery scatters every set again. `choose_id` used it too, for a worker in a reused column, which the test confirmed.

## Fix

It also asks [the one test](second-restore-of-backup-buries-saves.md). The set's size stays beside that, for a branch of the same lineage, where no count of recoveries differs.
