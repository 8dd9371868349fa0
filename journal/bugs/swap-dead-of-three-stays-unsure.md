# Swapping a dead machine of three for one with a new name leaves every fetch out of reach

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), breaking fixes
- Promises: S9
- Test: `LookalikesOfThree.ADeadMachineIsSwappedForANewOneWithoutAWriteOff` in tests/sim/agreed_machines_test.cpp
- Cost: none

## How it showed

One of three machines died. Another was added and made a witness, and the dead one was retired. All three in service ran, and no fetch was sure until a write-off.

## Cause

The added machine put the other two in doubt, as in [any growth with a machine down](growth-with-one-down-unsure.md). The retirement used to end that, but since [the agreed machines count](half-retires-one-denies-clone.md) it gains no majority.

## Fix

That doubt no longer begins. The test failed before.
