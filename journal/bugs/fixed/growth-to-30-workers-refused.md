# A running fleet cannot grow to 27 workers a machine

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), whose part was earlier bugs
- Promises: Y4
- Test: `SharedReadWindow.LetsFiveMachinesGrowTo30WorkersEachAndBootWithSideTracks`, `Growth.SpilledQueuesTakeTurnsAtOneReadWindowAndStalledOnesHoldUpNone`
- Cost: a machine with 27 to 30 workers at the default bounds now has side tracks in place of larger send buffers, drains its spilled queues in turn, and cannot grow to 32 while it runs. That was not timed

## How it showed

`fleet add worker` refused what 0.4.0 took at the default bounds.

## Cause

A running machine that has urgent tracks needs them for every mailbox.

## Fix

Where side tracks would not fit otherwise, all spilled queues take turns at one read window, in the order in which they asked. A stalled reader gives it up, and reads nothing again until its ring has room. A boot goes by the same sums, or a machine that had grown would lose its side tracks then.

Before that, the memory plan's own sums, for five machines, gave an agent's least need in MiB against its 256:

| Workers on each | 26 | 27 | 30 | 33 |
|---|---|---|---|---|
| With side tracks | 252 | 260 | 285 | 309 |
| Without | 212 | 219 | 239 | 259 |

| Option | Why not |
|---|---|
| Added workers do without side tracks | The script's machine has its 27 before the other machines' new ids make them too many. To reach 30, workers would lose requests and urgent messages long before the machine is full |
| A smaller pool of contacts for each side track | It saves at most 0.5 MiB a worker, which gives 28 |
