# While a busy subject's main receiver has a backlog, `readers` reliably names it, and never the worker that read a later message

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), leads2
- Promises: K2, K18, K21
- Test: `ReliableHolders.AReaderIsNamedAheadOfAMainReceiverWithABacklog` in tests/sim/reliable_holders_test.cpp
- Cost: up to four more claims every 0.6 s (2.3 s at 4,000 ids) for a busy subject with one main receiver

## How it showed

While the main receiver read at half the rate, most reliable answers named it as the last reader. Another worker had read later messages up to 7 s before.

## Cause

A subject counted as busy while its holders improved, and then nobody else claimed, whatever they had read.

## Fix

The audit of [the rule of proof](../../rules/a-lesser-winner-needs-proof.md) covers readings too. The test failed before the fix. The script and its control hold now.
