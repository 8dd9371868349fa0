# After a power loss, a worker whose join was confirmed is no member, and cannot restart in place until every witness is back

- Rank: 3
- State: open
- Found by: an independent tester (a model), whose part was disks and power loss
- Promises: R6, R2
- Test: none in the project's suite
- Cost: none

## How it showed, and its cause

**Takes** An ordinary fault: with four machines or more, a power loss of all within 200 ms of the join, and one witness that boots later than the rest.

**Promise** R6: `join` "opens a local one with no witness". R2: "messages, answers and restarts in place go on".

**Seen** The worker had opened and sent a message that was read. After the boot of four of five, `members` lacks it, and `open` fails with `no_agent`: 4 of 4 runs. The control (a second later): 0 of 1.

**Cause** (read; it predicted the run) That of power-loss-undoes-retirement: the disks have the entry only as a vote, since `RecordFile::update` waits for `store_gap`.

## Fix

None was tried, and the finder's script still shows it. To try: confirm a join only after one more entry, as a move is.
