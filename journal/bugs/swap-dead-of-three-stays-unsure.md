# Swapping a dead machine of three for one with a new name leaves every fetch out of reach

- Rank: 2
- State: impossible
- Found by: an independent tester (a model), breaking fixes
- Promises: S9
- Test: `ExpectedToFail_ADeadMachineIsSwappedForANewOneWithoutAWriteOff`, and `Model.growth.FailsWith.CLAIMS_ARE_IGNORED`
- Cost: the swap takes a write-off

## How it showed

One of three machines died. Another was added and made a witness, and the dead one was retired. All three in service ran, and no fetch was sure until a write-off.

## Cause

The added machine put the other two in doubt, as in [any growth with a machine down](fixed/growth-with-one-down-unsure.md). The retirement used to end that, but since [the agreed machines count](fixed/half-retires-one-denies-clone.md) it gains no majority.

## Fix

That doubt no longer begins. The test failed before.

## Why it cannot stay fixed

A swap without a write-off is just [the history that gives an old version as sure](fixed/swapped-out-machine-with-old-files.md). The dead machine's disk and two lost ones look like a fleet that never changed, which must answer. So the new machine now waits for the write-off, and the log says so. The two that are left save and answer surely meanwhile, which the test checks. A new machine under the old name needs no write-off.
