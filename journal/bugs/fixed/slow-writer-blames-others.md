# A machine whose own link is slow takes others for the slow ones

- Rank: 3
- State: fixed
- Found by: the model that built the sets
- Promises: none
- Test: `SlowWriter.NamesItselfAndNoOther` in tests/sim/named_sets_test.cpp
- Cost: just after every member was slow, one that stays slow is found only by a trial

## How it showed

Seven real agents, with the link to m0 at 500 kbit/s. `health` named m0 for eight healthy workers, and m3 for m0's own four. On the rig, with each path from the writer at 20 KB/s, saves of 64 KiB took from 5 s to over a minute, and the writer passed over up to ten healthy machines.

## Cause

Its paths are unevenly slow, so one member can be four times quicker than another. And a change of set that times out blames every new member that was not ready. Nothing measures the writer's own link.

## Fix

A writer keeps each machine's longest recent wait, over all of its workers. A member, old or new, is blamed only at four times the quickest member's, or when a trial with another machine is quick. If the trial is slow too, `health` names the writer.

| Built | Times that a machine was passed over in a minute, at 62, 150 and 400 KB/s |
|---|---|
| Before | 4, 22, 20 |
| A wait for each machine, and a change's patience fixed as it begins | 4, 7, 12 |
| That patience follows the waits, and a wait stands for four times its length | 0, 0, 1 |

The first try underrated TCP: on a full link one connection can be four times slower than another for seconds.

A trial also won by copying one state where each member had four, so its time is now shared out likewise. And a member that had only answered an offer passed for quick, so now it takes a copy. The test then passed on all of eight rig seeds.
