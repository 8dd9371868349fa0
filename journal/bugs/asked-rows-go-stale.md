# The rows of a starved machine are over 1 s old although only 48 rows are asked about

- Rank: 3
- State: open
- Found by: an independent tester (a model), known
- Promises: K12
- Test: tests/bugs/asked-rows-go-stale.sh, expected to fail
- Cost: none

## How it showed

With one agent held to 2% of a core, 4% of the answers about its rows were over 1 s old, and up to 9 s. The ages were honest.

## Cause

The script's agent has 63 busy workers and 2 ms of CPU in every 100. In a traced run its machine was heard only three times in 19 s, and the old answers were those of the moments just after a bulletin. The rows were no older than the agent's last word on them, and it cannot answer a pull sooner than it gets a turn.

At 5% of a core the machine stayed heard, and 14 of 18,048 answers were over 1 s old, by up to 0.3 s. There the likely cause is that a machine which has refused a pull is asked only at 750 ms, while its turns are up to 0.4 s apart.

## Fix

None was tried. At 2% no pull can be answered in time. At 5% earlier pulls could close the gap, with CPU that the agent would take from messages.
