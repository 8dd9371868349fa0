# The API's `snapshot` ends as if whole, without workers that its own `members` lists

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), clients
- Promises: S4
- Test: `runtime.NewWorkers.AreNotLeftOutOfAnAnswerAboutAllWorkersInSilence`
- Cost: none

## How it showed

With an agent that still had the old fleet file, `members` gave five workers and the snapshot four entries, with no error.

## Cause

A snapshot of all workers took the list from the agent. [The earlier fix](snapshot-omits-workers-agent-lacks.md) was in the command alone.

## Fix

A handle notes which workers of its fleet file the agent lacks. Until the agent takes up another file, each has an entry that says `out_of_reach`. Waiting for them was rejected: an agent that has refused the file would hold up every backup.
