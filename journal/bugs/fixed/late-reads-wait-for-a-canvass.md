# A late read of a dead worker's message shows only at the next canvass

- Rank: 3
- State: fixed
- Found by: the simulator
- Promises: none
- Test: `LastReader.DoesNotWaitAgainForEachEarlierReader`
- Cost: none

## How it showed

Four such reads in turn took under 300 ms in all with 0.4.0, and 2.3 s with clerks. Among 1,000 machines the budget allows a canvass about every 2 s. The answer's `feed_age` admitted the lag.

## Cause

A [clerk](../../clerks.md) polled, since a reader's machine did not know who was asking.

## Fix

A canvass about an incarnation that nominates nobody also asks for later reads. A machine remembers that only for its workers that have unread messages from the subject, and looks at those once a tick, so a message costs nothing more. Past 512 such channels on one machine, the rest wait for the next canvass.
