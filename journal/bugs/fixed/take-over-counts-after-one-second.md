# `take_over` counts after 1 s, not 5, so an agent's restart can evict its workers

- Rank: 2
- State: fixed
- Found by: an independent tester (a model)
- Test: `TakingOver.WaitsOutARestartOfTheOldOnesAgentWithinTheTimeout`
- Cost: a take-over takes 5 s and not 1, also on a machine that has just started. A shorter `delivery_timeout` shortens it

## How it showed

A spare kept trying to open a worker with `take_over`. That worker's agent was stopped for 2 s, and the spare had it after 1.1 s. The manual gives about 5 s, and says that workers outlive such a restart.

## Cause

The registrar went by `Roster::is_reachable`, which allows a second. [That was chosen for speed](../../taking-over-sooner.md).

## Fix

The machine must have been unheard for 5 s, or `delivery_timeout` if that is less. Only time in which this agent heard the witnesses counts, but a lapse of under a second does not begin it again.

Tests that took over after 2 or 3 s now wait longer first, or force the move where the time mattered.
