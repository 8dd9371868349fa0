# One unconfirmed message can stop its channel as "full", while the queue is empty

- Rank: 3
- State: open
- Found by: an independent tester (a model), fixes to messages
- Promises: M8
- Test: `tests/bugs/one-unconfirmed-stops-channel.sh`, expected to fail. The words of `why` have no test
- Cost: the manual now states the wait

## How it showed

A receiver kept one message unconfirmed, and confirmed the rest, while every other one expired. After 8 to 11 million sends the channel took no more, and `why` said both that nothing was unread and that the queue was full.

## Cause

Outcomes come in order, so all gaps behind the unconfirmed message must be kept. [Their room is bounded](gaps-pass-spill-quota.md), by half of the quota or 4 MiB.

## Fix

Exact outcomes in order and a bounded disk leave only a wait, so some limit must stay. This was first called impossible for that reason. But the default quota is 8 GiB, and the wait begins at 4 MiB, which is a choice.

We did not raise it. The notes that carry the archive through a crash list every page in about 45 bytes, are written whole after every 512 gaps (8 in a compact mailbox), and hold 1 MiB. So the limit could reach about 80 MiB at most, at twenty times the cost for each gap, and the bug would remain. To reach the quota, the index must go to disk too. That was not tried.
The script uses a small quota to be quick. `QUOTA=8GiB` shows the 4 MiB.

`why` of the receiver now gives this cause, and the manual the limit.
