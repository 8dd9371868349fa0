# A repair never ends while its log grows as fast as its pages come

- Rank: 3
- State: fixed
- Found by: the simulator
- Promises: K2
- Test: `ReliableHolders.ARepairEndsThoughItsLogGrowsFasterThanItsPagesCome`
- Cost: a page can have 32 KiB, where it had 8

It is the traced half of [known bug 19](../../known-at-0.3.0.md).

## How it showed

As `unreliable`, `missed state flag` and `feed age`, in seeds with pages of 32 bytes (100016214 and 100003584 on 7676a98). A new agent caught up for the whole 1.5 s, or a feed stayed behind.

## Cause

A feed's log has each key at its last change, so a busy key is always ahead of the pages. One page comes in each round trip. If as many keys change in that time, no page is the last.
It was first put down to the simulator's small pages. By arithmetic, pages of 8 KiB meet it too, with some 200 busy workers on five machines that are 60 ms apart. That was not run.

## Fix

A page has more keys than have changed since the one before it, up to 32 KiB. So each one gains on the log.

An excuse for small pages in the simulator's check was tried first. It only moved the failure to the next check, and was dropped.
