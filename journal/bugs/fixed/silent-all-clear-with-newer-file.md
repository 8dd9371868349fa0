# `silent` gives an all-clear for a crashed worker that the asker's fleet file has, and its agent's lacks

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), clients
- Promises: K2
- Test: `runtime.NewWorkers.AreNotLeftOutOfAnAnswerAboutAllWorkersInSilence`
- Cost: `silent` and `health` are not reliable on a handle whose fleet file has workers that its agent lacks

## How it showed

The health check printed "OK: all 3 workers show life", counting the one that had crashed.

## Cause

Answers about all workers went over the agent's members, and `members` also had those of the handle's own file.

## Fix

By [the same list as a snapshot](api-snapshot-omits-workers-agent-lacks.md), `silent` and `health` are not reliable, and `freshest_all` has an unreliable entry for each such worker.
