# An old joined machine that gets another id in a fleet that was founded again gives its worker the old fleet's state

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), whose part was the operator's tools
- Promises: S1, S2
- Test: `ADiskThatIsNotOverruledJoinsOnlyUnderItsOwnId` in tests/record/recoveries_test.cpp
- Cost: such a machine exits with 8, and joins once its state folder is empty. Until then, or `remove_after`, the fleet lists it as one that has not started

## How it showed, and its cause

With no recovery and no warning, the worker resumed from the old version, which then reached three disks: 2 of 2. A welcome's record replaced the stored one if it was longer and the stored one had another name under the new id. That was meant for two branches of one founding.

## Fix

A disk of another founding that cannot run under its own record stays out, and nothing on it is changed. The test failed without the fix, and the finder's script holds with it.

It would be neater to refuse it before it is added, but the enrolment does not name its founding.
