# Stopping `hearsay up`, or a reboot, before the upgrade from 0.2 loses its state, and `fetch` then says that there is none (known bug 11)

- Rank: 2
- State: impossible
- Found by: an independent tester (a model), known
- Promises: U8, S5
- Test: tests/bugs/upgrade-loses-state.sh, expected to fail
- Cost: none

## How it showed

A fleet of 0.2 under `hearsay up` was stopped for the upgrade, or rebooted. Its published state was gone, and `fetch` said `empty`.

## Cause

0.2 keeps that state only in its run folders, and removes them, or loses them, before any later version runs.

## Fix

No code was changed, and the script still fails. Its control, which follows the steps of the upgrade, holds.

**The state cannot be had back.** Four fleets of 0.2 were run: with and without a published state, and stopped under `up` or with their run folders removed, as by a reboot. Each left the same files in each state folder: an empty lock, and an incarnation record of 70 bytes, which has only eras and the ids of copies. No file had the state's bytes, or showed that there had been any. It is gone before a later version runs.

**The answer could be changed, and was not.** An agent can see a record of format 1 with no old run folder, but not whether anything was lost. These were weighed, and neither was built:

- Answer `out_of_reach` for each worker with no version. The script would pass. But that answer says that a saved version may exist and to ask again, and none can. A worker that fetches its own state before it first publishes, as the manual advises, would ask for ever, also in a fleet that had no state. Only a new command for the operator could end that.
- Refuse to start. That also stops a fleet that had no state, one that took a snapshot as the steps say, and a rebooted machine whose copies others have.

So `empty` stays. It is true, as it is after the loss of all three disks, but it does not tell that there once was a state. The steps of the upgrade say not to reboot first, and to take a snapshot under `hearsay up`.

**Checked by a second model: the bytes cannot be had, and the sure `empty` is a choice.** `out_of_reach` could be given, at the cost above. But the upgrade loses nothing here: the same fleet, stopped in the same way and started again with 0.2 itself, also said that no state is known. 0.2 promised that a version survives the loss of two machines, and this is the loss of all.
