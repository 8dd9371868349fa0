# A running fleet cannot grow to 27 workers a machine

- Rank: 3
- State: open
- Found by: an independent tester (a model), whose part was earlier bugs
- Promises: Y4
- Test: tests/bugs/growth-to-30-workers-refused.sh, expected to fail
- Cost: none

## How it showed

`fleet add worker` refused what 0.4.0 took at the default bounds.

## Cause

A running machine that has urgent tracks needs them for every mailbox.

## Fix

The last option below was built, and has not landed. With it the script holds, and 200 of the simulator's seeds pass. But it changes the plan of every fleet with tight memory, and the other seeds and the planted bugs were not run. A boot must go by the same sums, or a machine that had grown would lose its side tracks then. So 27 to 30 workers get those in place of larger send buffers.

The memory plan's own sums, for five machines, give an agent's least need in MiB against its 256:

| Workers on each | 26 | 27 | 30 | 33 |
|---|---|---|---|---|
| With side tracks | 252 | 260 | 285 | 309 |
| Without | 212 | 219 | 239 | 259 |

| Option | Why not |
|---|---|
| Added workers do without side tracks | The script's machine has its 27 before the other machines' new ids make them too many. To reach 30, workers would lose requests and urgent messages long before the machine is full |
| A smaller pool of contacts for each side track | It saves at most 0.5 MiB a worker, which gives 28 |
| One read window of 1 MiB for all spilled queues, in place of one each | It just reaches 30. Queues take turns, and a stalled reader gives the window up |

Until then, a higher `agent_memory` lets the machine grow.
