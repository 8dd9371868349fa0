# Stopping `hearsay up`, or a reboot, before the upgrade from 0.2 loses its state, and `fetch` then says that there is none (known bug 11)

- Rank: 2
- State: impossible
- Found by: an independent tester (a model), known
- Promises: U8, S5
- Test: none
- Cost: none

## How it showed

A fleet of 0.2 under `hearsay up` was stopped for the upgrade, or rebooted. Its published state was gone, and `fetch` said `empty`.

## Cause

0.2 keeps that state only in its run folders, and removes them, or loses them, before any later version runs.

## Fix

None is possible: the bytes are gone, and so `empty` is true. Nothing on the disk shows whether 0.2 had any state, so answering `out_of_reach` would stop every fleet of 0.2 that had none. The steps of the upgrade say to take a snapshot first. The script still fails.
