# After an upgrade with a file that lacks a 0.4.0 worker, the next `fleet add worker` gets that one's state

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), whose part was the operator's tools
- Promises: S4
- Test: `test_an_added_worker_gets_no_state_of_one_that_the_upgrades_file_lacked`, `KeptCopies.OneWithNoOwnerWhoseIdNobodyHasIsCountedAndCanBeDiscarded`
- Cost: after that slip, the next worker's line is written by hand, even once the copies are discarded

## How it showed

All agents were upgraded with the file from before `billing` was added. Then `fleet add worker mailer` gave out its id, and `fetch mailer` printed billing's state, in 4 of 4 runs. Until then `health` listed nothing, and `discard-unclaimed` freed nothing.

## Cause

Copies of 0.4.0 name no owner, so a file's worker gets those of its id. [Joiners skip such ids](joiner-fetches-strangers-old-state.md), but the command did not know of them. Such copies wait in the index, and only those outside it counted as unclaimed.

## Fix

The agent shows the last of the record's `ownerless_ids`, and `fleet add worker` refuses [until the file has a worker above that](booted-agent-adds-worker-over-old-state.md). Its error gives both ways on: the file that lists the old worker, or a line by hand. Copies under those ids count as unclaimed, and can be discarded.

The finder's script needs the command to succeed, so it now ends at the refusal, with 99. The first test above goes on from there.

| Option that lost | Why |
|---|---|
| Pass over those ids | An operator who mends the slip with `fleet add worker billing` would get a sure `empty`. No disk has the old name, so only the operator can tell the two apart |
| Set the copies aside | The fleet in force can gain the worker with no entry of the record, and the machine would then answer that it has nothing |

The command cannot know on a host where no agent runs or it has no record, or before a machine with such copies has told the record. That was [a bug of its own](offline-add-fetches-strangers-state.md).
