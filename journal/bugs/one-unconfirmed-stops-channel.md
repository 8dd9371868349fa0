# One unconfirmed message can stop its channel as "full", while the queue is empty

- Rank: 3
- State: impossible
- Found by: an independent tester (a model), fixes to messages
- Promises: M8
- Test: `KeptFates.StayWithinTheQuotaAndHoldUpOnlyTheirOwnSender` in tests/sim/kept_fates_test.cpp shows the wait. The words of `why` have no test
- Cost: the manual now states the wait

## How it showed

A receiver kept one message unconfirmed, and confirmed the rest, while every other one expired. After 8 to 11 million sends the channel took no more, and `why` said both that nothing was unread and that the queue was full.

## Cause

Outcomes come in order, so all gaps behind the unconfirmed message must be kept. [Their room is bounded](gaps-pass-spill-quota.md), by half of the quota or 4 MiB.

## Fix

Exact outcomes in order and a bounded disk leave only a wait. Where it begins is a choice: the 4 MiB keep the index of the gaps small, and were not raised.
`why` of the receiver now gives this cause, and the manual the limit.
