# One urgent message in hand at one worker stops its sender's requests to everybody

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), the core
- Promises: I1, U7
- Test: `EndingWaits.AJobInHandAtOneServerStopsNoRequestToAnother` in tests/sim/ending_waits_test.cpp
- Cost: none

## How it showed

One server kept an urgent message in hand through 4,100 turns of an urgent message and a request. Requests to all others were then refused.

## Cause

One channel could use up the limit on runs of requests.

## Fix

Past the limit, a channel may still extend its last run, or begin its only one.
