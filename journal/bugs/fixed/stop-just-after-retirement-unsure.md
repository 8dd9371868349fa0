# `--safe-to-stop` says yes before a write-off is accounted for, and the stop leaves every fetch out of reach

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), breaking fixes
- Promises: S9
- Test: `LookalikesOfFour.NoneIsSafeToStopUntilAWriteOffCanDoWithoutIt` in tests/sim/agreed_machines_test.cpp
- Cost: A no for up to 4 s after such a change, or until every machine has the file

## How it showed

One of four machines was dead, retired and written off. Another said yes at once and was stopped. The two that were left gave no sure fetch.

## Cause

It came with [the count of the agreed machines](half-retires-one-denies-clone.md). The dead one counts as missed until a survey has accounted for it, and nothing waited for that.

## Fix

While a change is not agreed on, a machine is not safe to stop if the rest would be no majority of the agreed machines. The test fails without that.
