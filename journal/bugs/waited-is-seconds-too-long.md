# In rare simulated runs with a stepped clock, `waited` is seconds too long

- Rank: 1
- State: open
- Found by: the simulator
- Promises: M24
- Test: none
- Cost: none

## How it showed

[Seed 990000282](../seeds-that-fail.md) said 10.2 s for a message that took 0.2. Another seed failed the same check on a later commit. Neither is traced.
