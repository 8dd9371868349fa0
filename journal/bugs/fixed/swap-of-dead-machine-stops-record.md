# One file that wrote off a dead machine of three and listed its successor stopped the record

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), breaking the record's fixes
- Promises: R2, S5
- Test: `GoesOnUntilTheSuccessorOfAWrittenOffThirdStarts` in tests/record/growth_test.cpp
- Cost: none

## How it showed, and its cause

No worker joined until the successor started: 2 of 2. [A fix for another wait](../fourth-machine-makes-every-witness-needed.md) seated it before the dead machine was unseated, which left two of four. No release had that.

## Fix

That fix was undone.
