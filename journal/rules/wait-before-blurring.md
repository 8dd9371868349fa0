# A reader waits before a fate is blurred

## The problem

Outcomes wait in bounded tables. With both full, either the reader stops or old fates become `unknown`. The reader used to stop for 2 s, so [a cut of 3 s](../bugs/fixed/short-cut-blurs-confirmed-messages.md) cost outcomes, as did [a sender that looked late](../bugs/fixed/late-outcomes-become-unknown.md).

## The rule

The reader waits 2 s plus `delivery_timeout` for a sender that learns of no gap, whatever the reason. It still waits only 2 s where more would not help, or would harm a third party:

- the sender has ended, or its machine has been unheard for that long already;
- the queue [is stopping](../bugs/fixed/full-table-stalls-drain-past-timeout.md);
- the reader has an earlier message of that sender unsettled;
- a sender with few gaps has a message unread, [even one out of reach](../bugs/fixed/unreachable-bystander-waits-for-timeout.md).

## Options

| Option | Why not |
|---|---|
| Wait only for a machine that is unheard | It misses one-way cuts and paused workers, and needs a second clock for the time after the heal |
| Wait for ever | A sender that never reads its outcomes would stop its reader for good |
| Keep the ranges on disk, as 0.4.0 did | [A full disk then purged live messages](../bugs/fixed/full-disk-purges-live-messages.md) |
| A pattern of 32 bits in each range | It only moves the limit |

None of those was built. Bounded memory, a reader that never stops for good, and exact fates for a sender that never looks cannot all be had.

## Cost

Such a reader stands still for up to 7 s by default, where it stood for 2. That takes about 35,000 gaps that their sender has not learnt of.
