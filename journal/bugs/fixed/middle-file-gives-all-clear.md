# Answers about all workers call themselves whole once the agent takes up any other file, though it still lacks one

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), breaking fixes
- Promises: K2, S4
- Test: `runtime.NewWorkers.AreMissedUntilTheAgentHasThemAsMembersOrAsRetired`
- Cost: A handle that has read a worker whose addition was then taken back must be opened again, or its answers about all workers stay unreliable

## How it showed

A handle had read the newest fleet file, and its agent took up the one before. `silent` was reliable and a snapshot whole, both without a crashed worker.

## Cause

[The list of workers that the agent lacks](api-snapshot-omits-workers-agent-lacks.md) is dropped at the agent's first change of file.

## Fix

The list is gone, and with it the guess that a new file is the handle's. The handle's directory keeps every worker that it has known until the agent's listing retires it. Whichever of those is no member of the view is left out. So this also holds for an agent that goes back to an older file after a reboot, which was not tried.

The test failed before, and the script and its control hold.
