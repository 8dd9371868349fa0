# A witness whose disk is replaced without a reboot stays caught up, and a keeper is taken for one that never ran

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), operator
- Promises: S1, S4
- Test: `StaleWordOfThree.ADiskThatIsReplacedWithoutARebootShowsNoMachineNeverToHaveRun` in tests/sim/stale_word_test.cpp
- Cost: none

## How it showed

Three machines grew to five while one was down. A version was saved on the two new ones, which then went down. Two disks were replaced without a reboot, and a fetch said `empty`.

## Cause

An empty file of copies matched the inventory of a machine that kept none. So it was still caught up, and counted as a witness that would remember every start.

## Fix

The inventory [covers the incarnation record too](new-disk-without-reboot-forgets-clone.md). The test failed before.
