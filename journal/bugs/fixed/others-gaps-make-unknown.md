# A sender 300 gaps behind got `unknown` after a restart of the receiver's agent, because of another's gaps

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), leads
- Promises: M9, M15
- Test: `KeptFates.OutlastItWhateverGapsOthersLeave` in tests/sim/kept_fates_test.cpp
- Cost: none

## How it showed

344 of 600 messages were `unknown`, after another sender had left 1,500 gaps and read them all.

## Cause

The ring of gaps is shared, and overwritten by age.

## Fix

[Fates are kept until they are read](../../rules/fates-are-kept-until-read.md). The test failed before the fix. The script failed before, and holds now.
