# When a fleet grew past its first memory bounds, each machine was cut off until it got the file

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), operator
- Promises: F11, M16
- Test: `Outgrown.ABoundThatWasRaisedHoldsTheIdsOfAFileThatComesLate` in tests/sim/turnover_test.cpp
- Cost: `fleet check --after` refuses a file that raises the bounds and also needs them for its worker ids

## How it showed

`agent_memory` was doubled everywhere, and then the fleet grew. The machine that got that file 12 s late closed every link 50 times a second, and its messages had no outcome.

## Cause

A running agent's most columns were capped by those of its last plan, so they never rose. And `--after` did not ask whether a machine on the old file could hear of the new ids.

## Fix

[A row that does not fit is not malformed input](../../rules/a-row-that-does-not-fit.md). `Outgrown.TheCheckRefusesIdsThatOnlyTheNewFilesBoundsHold` covers the check. The test failed before the fix. The script failed before, and holds now.
