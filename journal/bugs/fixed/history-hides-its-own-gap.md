# History lacked what happened while its agent was away, and did not say so

- Rank: 3
- State: fixed
- Found by: an independent tester (a model)
- Promises: L25
- Test: `HealthOfAFleet.TheAskersOwnAbsenceIsOnRecordWithTheRestartsInIt` in tests/sim/health_test.cpp
- Cost: a stall or close that came and went in the gap is still missing there, and the history says so

## How it showed

After 43 s without the dashboard's agent, a stall and three restarts were missing.

## Cause

Only crashes had a count at their own agent that others compared with theirs. Nothing recorded the agent's own absence.

## Fix

The absence is recorded as the loss and return of the asker's own machine, which needs no new kind in three languages. Restarts come from the count that each report already has, with the span in which they lie.

Each agent could also send its own workers' incidents, stalls included. That was not built: entries would need an identity that outlives moves, boots and restarts of the asker's agent, and every machine would carry the traffic.
