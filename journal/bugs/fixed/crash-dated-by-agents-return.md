# A crash while its agent was down was dated by the agent's return

- Rank: 2
- State: fixed
- Found by: an independent tester (a model)
- Promises: L25
- Test: `HealthOfAFleet.ACrashWhileItsOwnAgentIsDownOrPausedKeepsItsTime` in tests/sim/health_test.cpp
- Cost: none

## How it showed

The page and `history` had the crash 70 s late. `why` had the right time.

## Cause

The agent dated a crash by when it noticed it.

## Fix

A crash is dated by the last moment at which the process was known to exist: its last sign of life, or the agent's last look that found it. The sign of life alone would misdate the end of a long stall.
