# A late read of a dead worker's message shows only at the next canvass

- Rank: 3
- State: open
- Found by: the simulator
- Promises: none
- Test: `LastReader.DoesNotWaitAgainForEachEarlierReader`, which expects its limit to be missed
- Cost: none

Four such reads in turn took under 300 ms in all with 0.4.0. They now take 2.3 s, or up to 300 ms each while a client asks. Among 1,000 machines the budget allows a canvass about every 2 s. The answer's `feed_age` admits the lag.

A [clerk](../clerks.md) polls, since a reader's machine does not know who is asking. It could remember the last machine that canvassed, and push to that.
