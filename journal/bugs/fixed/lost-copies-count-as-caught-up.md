# A running agent that loses its copies calls itself caught up at once, on others' stale receipts; fetches then say `empty`

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), state
- Promises: S5, U4, S24
- Test: `LostCopies.VoidTheReceiptsThatWereGivenForThem` in tests/sim/lost_copies_test.cpp
- Cost: none

## How it showed

A keeper's file was removed, and 0.7 s later it was safe to stop with 1 of 20 copies. With the other keepers down, 19 states were `empty`.

## Cause

The others answered that they owed nothing, from receipts given before the loss.

## Fix

Its question says how many setbacks it has had, and a change voids its receipts. See [the rule](../../rules/receipts-can-become-untrue.md). The test failed before the fix and passes now, and the script and its control hold.
