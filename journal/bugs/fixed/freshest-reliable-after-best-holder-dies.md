# 20 ms after a busy subject's best holder crashes, `freshest` is reliable again, and names a holder that is arbitrarily stale

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), history
- Promises: K2, K22, B8
- Test: `ReliableCoarseHolders.NoStaleHolderWinsWhenTheReceiverOfAStreamCrashes` in tests/sim/reliable_holders_test.cpp
- Cost: an answer is not reliable for a second after a better holder or reader is lost

## How it showed

From 0.02 to 0.27 s after the receiver of a stream crashed, a reliable answer named a holder of event 2, while a running worker knew event 43.

## Cause

The client waited for an heir only while it saw the lost holder in the table, and the agent's next change removed it.

## Fix

The loss is on record now, by [the rule of proof](../../rules/a-lesser-winner-needs-proof.md). Keeping the best holder, gone or not, would fail when its heir dies too. The test failed before the fix. The script and its control hold now.
