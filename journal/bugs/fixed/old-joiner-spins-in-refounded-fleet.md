# Old joined machines that return to a fleet that was founded again spin, and never serve

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), whose part was the operator's tools
- Promises: R20
- Test: `ADiskThatIsNotOverruledJoinsOnlyUnderItsOwnId` in tests/record/recoveries_test.cpp
- Cost: as [its sibling](old-joiner-with-new-id-resumes-old-state.md)

## How it showed, and its cause

Each used nine tenths of a core: 3 of 3. It is [old-joiner-with-new-id-resumes-old-state](old-joiner-with-new-id-resumes-old-state.md) while the new record is the shorter. The agent kept its own record, found another name under its id, and joined again at once.

## Fix

The same. The finder's script holds. `hearsay agent --join` now also pauses before it repeats a start that failed as the last one did; that has no test of its own.
