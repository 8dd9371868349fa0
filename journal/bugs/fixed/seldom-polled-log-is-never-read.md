# A reader that polls a log seldom never gets through it

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), on real programs
- Test: `SeldomPolledLog.*` in tests/sim/log_disks_test.cpp
- Cost: a desk whose reader is in the middle of a log keeps its 1 MiB for up to ten minutes, unless that is wanted

## How it showed

A program that polled `next` every 2.5 s got nowhere, and then `io`. One that polled every 0.8 s beside another reader needed 70 looks.

## The cause

The agent freed a desk's pages after 2 s, and left its answers standing. A reader took the first desk whose lease had run out, though others were free.

## The fix

The pages stay while the desk has not been given back. If the agent must free them, it ends the lease first, so even an old reader asks again. Readers take a free desk before a lapsed one.
