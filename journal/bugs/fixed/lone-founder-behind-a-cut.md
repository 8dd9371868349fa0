# A lone founder that has lost its disk and is cut off denies saved state

- Rank: 1
- State: fixed
- Found by: an independent tester (a model)
- Promises: S4
- Test: `test_a_lone_founder_that_lost_its_disk_is_not_sure_behind_a_cut`, `OutgrownPair.FoundsNothingIfEitherFileListsTheOthers`
- Cost: a file of one or two machines takes joiners only with `joinable = true`, and a joinable fleet of that size needs `fleet recover` once all of it has booted

## How it showed

As in [the case without a cut](lone-founder-founds-again.md), but only until the founder meets another machine.

## Cause

A machine that boots has its file, its disk and what it hears. An empty disk and silence are what it had at its first start. A backup and silence are what it had at an ordinary boot. So with one and the same file, a fleet of one cannot both grow and be sure after a boot.

## Fix

The file says which of the two it does. A machine whose file is not `joinable` lets no new one in, so its file bounds the fleet, and it starts unattended as in 0.4.0. With a joinable file, fewer than three disks that have all booted decide and confirm nothing until they meet the others, or get `fleet recover`. The mark that `init` leaves stands for that command, once. A witness in such doubt also refuses to vote, since the leader may have the older file.

There were [more ways to grow](small-fleet-grows-past-its-file.md), and [more than the record to hold back](founder-in-doubt-opens-workers.md).

| Option that lost | Why |
|---|---|
| Every small fleet founds only by `init`'s mark | A file of 0.4.0 would not start unattended on another host, and a backup still denies state |
| The agent rewrites its file as the fleet grows | A machine that is built anew gets the operator's copy |
| Tell a restored folder by its inode | An image of the disk keeps that |

[Putting back a file from before the fleet grew](../small-file-denies-saved-state.md) with a backup of that time is the operator's false statement, and the manual's one limit here: file, disk and silence are then exactly those of an ordinary boot. The wait of 3 s and the check for another history still catch it where there is no cut.
