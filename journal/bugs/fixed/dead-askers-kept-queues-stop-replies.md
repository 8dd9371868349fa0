# Crashed askers whose queues are kept stop their server's replies to healthy ones

- Rank: 2
- State: fixed
- Found by: an independent tester (a model)
- Promises: I1, I13, U1
- Test: `DeadAskers.WhoseQueuesAreKeptHoldNoReplies` in tests/sim/fair_shares_test.cpp
- Cost: none

## How it showed

Five askers with a grace of 60 s made 25 requests each with no deadline, and crashed. The server answered with 16 KB each. Every later reply to a healthy asker found no room until that grace ended, which may take 24 h.

## Cause

A kept queue keeps the reply track open too. Its ring filled, and the rest waited in the server's send buffer as `receiver_full`, which never times out.

## Fix

No successor can use a reply. So the server's agent gives one up as soon as it hears that the incarnation which asked has ended, as it does one that has expired.
