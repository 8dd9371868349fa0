# With default bounds, 500 machines of 16 workers can send no urgent message or request

- Rank: 3
- State: open
- Found by: an independent tester (a model), from the memory plan's figures
- Promises: none by the letter: the manual gives the bound that they need
- Test: none
- Cost: none

## How it shows

Such sends fail with `bad_config`, and `fleet check` warns of that. They need an `agent_memory` of 323 MiB, where the default is 256. The same goes for 3 x 32, and for 1,000 x 13. Among 2,000 x 8 the default bounds have no room either.

## Cause

Side tracks are paid for in every mailbox, whether or not its worker uses them. [Making room by smaller pools](../floors-in-the-plan.md#what-is-left) would ruin the ordinary track at that size. Paying only at a worker's first use has not been tried.
