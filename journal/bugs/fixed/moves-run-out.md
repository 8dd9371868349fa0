# A worker that has published could not move by `join` more than 511 to 1,023 times

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), joining
- Promises: R15
- Test: `LateStays` in tests/sim/late_stays_test.cpp; `hearsay-sim --late-stays`
- Cost: 32 bytes of the view for each id

## How it showed

One name was opened with `join` on two machines in turn. The 1,024th move failed with `bad_config`, as did every later one. Neither the error nor the manual said what to do.

## Cause

Moves are the top ten bits of an incarnation, so that a moved worker needs no word from its old machine. A reuse of the column counts as one.

## Fix

From the 1,023rd move on, the record gives each stay its own eras. [The decision](../../late-stays.md) has the options.
