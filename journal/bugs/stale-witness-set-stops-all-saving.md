# A machine that was down during a change of witnesses keeps the others' boots unknown

- Rank: 2
- State: open
- Found by: an independent tester (a model), breaking fixes
- Promises: S27
- Test: `tests/bugs/stale-witness-set-stops-all-saving.sh`
- Cost: none

## How it showed

One of nine machines was down while a witness was added. Later a witness died, and all lost power. With eight up, every save timed out.

## Cause

From reading: since [the fix for split fleets](minority-of-witnesses-splits-fleet.md), that machine tells its old set of witnesses to all. `rivals` applies it even where the asker's disk shows that it was superseded, and after a power loss nobody is proven against it.

## Fix

Not tried. That fix stays, since its bugs gave old versions as sure.
