# Stopping `hearsay up`, or a reboot, before the upgrade from 0.2 loses its state, and `fetch` then says that there is none (known bug 11)

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), known
- Promises: U8, S5
- Test: `test_only_the_operator_gives_up_what_0_2_lost_with_its_run_folders` in tests/cli/test_released_state.py
- Cost: an upgrade from 0.1 or 0.2 takes one command on each machine

## How it showed

A fleet of 0.2 under `hearsay up` was stopped for the upgrade, or rebooted. Its published state was gone, and `fetch` said `empty`.

## Cause

0.2 keeps that state only in its run folders, and removes them, or loses them, before any later version runs.

## Fix

The loss cannot be undone, but it no longer passes in silence. An agent refuses a record of format 1. `hearsay upgrade` imports the run folder and converts the record, and with no run folder it needs `--without-state`. So `empty` follows only the operator's own statement.

**The state cannot be had back.** Four fleets of 0.2 were run: with and without a published state, and stopped under `up` or with their run folders removed, as by a reboot. Each left the same files in each state folder: an empty lock, and an incarnation record of 70 bytes, which has only eras and the ids of copies. No file had the state's bytes, or showed that there had been any. It is gone before a later version runs.

An agent can see a record of format 1 with no old run folder, but not whether anything was lost. The other options were:

- Answer `out_of_reach` for each worker with no version. That says to ask again, so a worker that fetches its own state before it first publishes would ask for ever, also in a fleet that had no state.
- Keep `empty`, as 0.4.0 did, since a refusal also stops a fleet that had no state. That was a choice and no proof: one command is cheap beside a loss that nobody sees.
- Delete the import, 204 lines, and send 0.2 through a snapshot. A snapshot lacks the earlier incarnations, so the import stays.

The import used to be a first start of the agent, which then exited because the shared memory was another version's. It did so only on the boot that had made that memory. The test's stored folders have their maker's boot id, so it passed on that boot and waited in vain on every other. The command does not look at the boot.
