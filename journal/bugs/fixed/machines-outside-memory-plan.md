# Among thousands of machines with few workers each, an agent passes its least `agent_memory`

- Rank: 3
- State: fixed
- Found by: the model that worked on the memory plan, with `hearsay-lone-agent`
- Promises: B5
- Test: `LargePlans.NoAgentStartsWithLessThanARealOneTook` in tests/sim/large_plans_test.cpp
- Cost: with one worker a machine, the least bound rises by 4 MiB at 4,096 machines and by 24 at 8,192

## How it showed

`hearsay-lone-agent --machines 8192 --workers-each 1 --agent-mib 95 --churn 0.3 --coordinators` passed its bound by 124 KiB, with its buffers nearly empty. It started from 91 MiB, and `fleet check` asked for 105.

## Cause

Sessions, routes and each link's offers take about 5 KiB for every machine, and the plan had no term for them. It had half of what the tables take for each id. Where a machine has several workers, unused room for their rows hid both.

## Fix

[The plan has both terms](../../fitting-forty-thousand.md), and the lone agent fails a run in which the agent passes its bound.
