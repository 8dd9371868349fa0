# A worker on a cut-off machine cannot start again after 11,000 to 16,000 starts

- Rank: 3
- State: impossible
- Found by: an independent tester (a model), leads2
- Promises: N11, U11
- Test: tests/bugs/cut-runs-out-of-incarnations.sh, expected to fail; `WaitingAgents.OneThatIsCutOffSaysThatItsNumbersWillRunOut` in tests/sim/waiting_agents_test.cpp
- Cost: none

## How it showed

On a machine that was cut off, a worker could not start again after 11,000 to 16,000 starts, and the agent logged nothing.

## Cause

An era has 65,536 numbers, of which a witness gets a share, and the next needs the witnesses.

## Fix

None is possible without limit: numbers that no witness has recorded could be used again after a lost disk, and any reservation is finite. A larger one would need a new layout of the numbers. The manual now gives the limit, and the agent warns once half are used and no new era comes. The test shows the warning. The script still fails.
