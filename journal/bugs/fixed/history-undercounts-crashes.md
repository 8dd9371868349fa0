# `history` counts one crash of five that happened while its agent was away

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), operator
- Promises: L25, T22
- Test: `HealthOfAFleet.CrashesWhileTheAskersAgentIsDownAreAllCountedAndKeepTheirTime` in tests/sim/health_test.cpp
- Cost: none

## How it showed

The same agent's `health` said 5 crashes, and so did other machines' histories.

## Cause

The roster told of the last crash first. `IncidentLog::note_crashes` then dropped the health report, with its count, since it named no later incarnation.

## Fix

A report adds whatever its total has beyond what was counted. One that is older than the last known crash changes nothing, or it would lower the count and have that crash added twice. The test failed before the fix, and the script now holds.
