# After an upgrade from 0.4 with a file that lacked a worker, one that is added while no agent runs gets that worker's state

- Rank: 1
- State: fixed
- Found by: the author of [the fix for running agents](added-worker-fetches-strangers-old-state.md), by reading, and then staged
- Promises: S1, B1
- Test: `test_a_worker_that_is_added_with_no_agent_is_refused_the_id_of_a_lacking_one`, `test_no_upgrade_begins_with_a_new_worker_under_the_id_of_a_lacking_one`, `test_a_new_worker_gets_no_state_from_a_disk_of_0_4_that_returns_later`
- Cost: `fleet add worker` writes a key that agents of earlier releases refuse. A worker that it adds never gets state from 0.4, even under its old name

## How it showed

The upgrade began with a file that lacked the last worker, `billing`. All agents were then stopped, `fleet add worker mailer` was run, and they were started with that file. A sure fetch of `mailer` gave `billing`'s state. With the whole file at the upgrade, it had none. That was one run of each.

## Cause

0.4.0 stored a copy under its worker's id, with no name. The command refuses such an id only when an agent on its host tells it of one, and the record takes any line for that id as the old worker's, since that is how a whole file gives the state back.

## Fix

The command writes `upgraded = false` on its lines. The record keeps that for the worker's life, and such a worker owns no copy of 0.4.0, just as one that has joined owns none. That holds wherever the command ran, and whenever the disks tell.

The operator may have meant to bring the old worker back, so the line is also refused while there is still a choice: by the agent if the record knows of the copies, and at its start if the fleet is yet to be founded and its own disk has some. If every such disk is away, the worker is added as a new one, as was asked, and the copies are kept unclaimed.

| Option that lost | Why |
|---|---|
| Mark the line by its `edits`, which needs no new key | A later edit can raise those, and an old worker would then lose its state |
| Only refuse, with no mark in the record | It leaves the bug for a disk that tells later |
| Wait until every machine has told | In an upgraded fleet, each machine that is added and not yet started would hold up all new workers |
