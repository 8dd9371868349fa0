# A machine whose own link is slow takes others for the slow ones

- Rank: 3
- State: open
- Found by: the model that built the sets
- Promises: none
- Test: none
- Cost: none

## How it showed

Seven real agents, with the link to m0 at 500 kbit/s. `health` named m0 for eight healthy workers, and m3 for m0's own four. On the rig, with each path from the writer at 20 KB/s, saves of 64 KiB took from 5 s to over a minute, and the writer passed over up to ten healthy machines.

## Cause

Its paths are unevenly slow, so one member can be four times quicker than another. And a change of set that times out blames every new member that was not ready. Nothing measures the writer's own link.
