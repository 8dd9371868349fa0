# `--safe-to-stop` counts a witness whose disk is full

- Rank: 3
- State: open
- Found by: an independent tester (a model), whose part was disks and power loss
- Promises: R23
- Test: none
- Cost: none

## How it showed

After its yes and the stop, the record could not change.

## Cause

A failed write of `record` alone is not among the signs of a failing disk that machines tell each other.

## Fix

None was tried. It should be one of them, which also changes where copies go.
