# A refused file that stays installed makes its other retirements at a later start of the agent

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), of the fixes of the clients and the operator's tools
- Promises: R4
- Test: `test_no_restart_or_touch_makes_what_was_refused`, `test_a_file_that_lacks_a_move_retires_nothing_once_that_worker_has_ended`
- Cost: no command edits a file whose retirements were refused, until `hearsay fleet show` has replaced it. A restart does not try such a file again. A file that retires a joined worker whose id has since gone to another can retire nothing else, [unless this machine has taken that line up](old-retirement-line-blocks-write-off.md)

## How it showed

A stale file retired a machine with its two workers, and was refused since one had moved. The machine and the other worker were retired all the same: by an unrelated edit in 3 of 3 runs, and in 3 of 3 by a restart of the agent once the moved worker had retired.

## Cause

An edit brought the stale line up to date, which was the only ground for the refusal. And a starting agent judged its file afresh, by a record that no longer had that ground.

## Fix

- An edit fails if the file has a retirement that the running fleet has refused.
- A line that lacks a move stays a ground after its worker has ended, and so does one about which the record can no longer tell. Such a file retires nothing. That needs no memory, so it also holds on a machine that was away, or has lost its disk.
- Other grounds go without a trace, such as a machine's unlisted worker that later moves. So an agent keeps the digest of a file that the record has contradicted, and the next proposes nothing of it. A refusal for lack of room, or for a setting that does not reload, is not kept, since a restart is its cure.

The first version had the second rule only in the agent. Its test showed that an edit just after the refusal got through, since the status did not yet have it. The command now applies the same rule itself.

## What is left

For those other grounds, the memory is each machine's own. One that never refused the file, since it was off, or that was killed before it had written the digest, judges it as a new one. It then finds a file that contradicts nothing, but [retires no worker by it if it is out of date](restored-disk-fires-refused-file.md). A file that was touched or edited was [a further bug](edit-beside-stopped-agent-fires-refused-file.md).
