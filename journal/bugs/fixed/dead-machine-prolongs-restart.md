# One dead machine keeps a restarted agent's answers unreliable for half a second

- Rank: 3
- State: fixed
- Found by: the benchmark
- Promises: none
- Test: `Roster.ANewAgentWaitsForEveryMachineThatWasNotGoneJustBefore`
- Cost: none

## How it showed

Under churn, a restart of the asker's agent spoilt 0.62 s of polls. With no machine dead it spoilt 0.09 s.

## Cause

A new agent waited until it had heard every machine, or else 500 ms for the routes to settle.

## Fix

It does not wait for a machine that has no route, and that its reliable predecessor did not hear less than a second ago.
