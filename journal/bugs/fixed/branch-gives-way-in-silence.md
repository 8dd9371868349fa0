# Past the limit of lost disks, one branch of the record gives way to another in silence

- Rank: 1
- State: fixed
- Found by: an auditor (a model), by reading
- Promises: none: it takes three lost disks
- Test: `Branches.OneThatOnlyChangedAWorkerDoesNotGiveWayInSilence` in tests/record/recoveries_test.cpp
- Cost: more such meetings take `fleet recover`

## How it showed, and its cause

A snapshot of the same lineage was taken for a rival only if it had an earlier life of some machine. A branch that had changed only workers or sets was replaced with no word.

## Fix

Whatever the later snapshot dates at or before the machine's own entry must be the same in both: each revision, admission and set. The test failed without that. A branch still passes if the other has since changed everything in which they differed. Its workers and moves are then proposed again.
