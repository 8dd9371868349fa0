# After a long outage the record's leaders yield for seconds to nobody

- Rank: 3
- State: fixed
- Found by: the simulator, at seed 968
- Test: `Simulator.SeedsFrom876`, by chance; none is staged
- Cost: none

## How it showed

Three of five witnesses had old disks, and others were full. The record was still unchanged 5 s after all had healed.

## Cause

Rivals had outbid each other on one entry until each waited up to 8 s after a defeat. After the heal, both that were left lost to the promise of a leader that had gone.

## Fix

A leader forgets its defeats whenever it stops leading.
