# After a power loss, a worker whose join was confirmed is no member, and cannot restart in place until every witness is back

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), whose part was disks and power loss
- Promises: R6, R2
- Test: `BeforeABlackout.AConfirmedJoinLasts`, `AWorkerThatOpenedWithoutARulingRestartsInPlace` and `AWorkerThatHasMovedRestartsInPlace`
- Cost: a join or a move takes one more entry, about 20 ms

## How it showed, and its cause

**Takes** An ordinary fault: with four machines or more, a power loss of all within 200 ms of the join, and one witness that boots later than the rest.

**Promise** R6: `join` "opens a local one with no witness". R2: "messages, answers and restarts in place go on".

**Seen** The worker had opened and sent a message that was read. After the boot of four of five, `members` lacks it, and `open` fails with `no_agent`: 4 of 4 runs. The control (a second later): 0 of 1.

**Cause** (read; it predicted the run) That of power-loss-undoes-retirement: the disks have the entry only as a vote, since `RecordFile::update` waits for `store_gap`.

## Fix

[One more entry](../../rules/one-more-entry.md) comes before the ruling, and before the worker's first start, since an `open` that asks again needs no ruling.

The finder's idea, to treat a new worker as a moved one was, would have left it unable to start. Moved workers had that fault already: the power loss took back the one entry that their start waits for.
