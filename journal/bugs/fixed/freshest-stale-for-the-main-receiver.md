# A worker that gets a subject's stream is reliably given a holder that is arbitrarily stale

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), history
- Promises: K2, K16, K17, B8
- Test: `ReliableHolders.TheReceiverOfAStreamIsGivenWhoeverItPassesItOnTo` in tests/sim/reliable_holders_test.cpp
- Cost: up to four more claims every 0.6 s (2.3 s at 4,000 ids) for a busy subject with one main receiver

## How it showed

In a pipeline w0, w1, w2 with no fault, w1 asked about w0. It was reliably given w3 with event 2, while w2 had known event 1,240 for 3 s.

## Cause

Only the nominated receiver claimed a busy subject's events. The client left that one out, and promoted an old runner-up.

## Fix

By [the rule of proof](../../rules/a-lesser-winner-needs-proof.md), w2 claims within about a second however busy w0 is. The test failed before the fix. The script and its control hold now.
