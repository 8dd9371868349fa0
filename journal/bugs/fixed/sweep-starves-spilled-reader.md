# A reader gets nothing from its spilled queue while that is being swept

- Rank: 3
- State: fixed
- Found by: the simulator, seed 124001375 on bbfd2f1
- Promises: promise 6
- Test: `SpillTurns.ASweepAndChecksDoNotKeepAReaderWaiting`
- Cost: none

## How it showed

A message took 3.1 s, 5 s after every fault had ended. It was behind about 1,200 others in its reader's queue.

## Cause

The first guess was a slow disk, and the second that the check allows too little for a backlog. A log of the disk's jobs showed that none took over 3 ms. Yet for 2.5 s the reader, whose ring was empty, was given 25 messages, while a sweep for expired ones read the spill.

Refilling and sweeping share one window on the files, and are meant to take turns. A refill that found a check of the files under way lost its turn, and the sweep took the next. That seed checks at nearly every turn. A real agent checks once a second, so it takes a disk that is as slow as that.

## Fix

A refill keeps its turn until the check is over.
