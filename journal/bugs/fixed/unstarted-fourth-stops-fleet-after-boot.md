# A listed fourth machine that had never started stopped a fleet of three after a power loss

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), breaking the record's fixes
- Promises: S5, S12, R2
- Test: `GoesOnAfterABlackoutWithoutAFourthThatNeverStarted` in tests/record/growth_test.cpp
- Cost: none

## How it showed, and its cause

Every machine that had ever run was up, and nothing was saved: 2 of 2. [A fix for another wait](../fourth-machine-makes-every-witness-needed.md) had seated the fourth before it started. No release had that.

## Fix

That fix was undone. The finder suggested counting a witness that was never admitted as an empty disk. But only an old record may say that it never was, and that would be a third lost disk.
