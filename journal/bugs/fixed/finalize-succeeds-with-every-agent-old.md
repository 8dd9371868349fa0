# `fleet finalize` exits with 0 while every agent still has the old release

- Rank: 3
- State: fixed
- Found by: an independent tester (a model)
- Test: `tests/upgrade/run`, `Upgrade.ByTwoLevelsTakesBothOrNeither`
- Cost: none

## How it showed

The new release was installed, but no agent had been handed over, which is how the package leaves it. `hearsay fleet finalize` printed "The fleet is already at level 7." and exited with 0.

## Cause

The command compared the fleet's level with the newest that its agent has, and never with its own. An old agent among its like finds nothing to do.

## Fix

The command refuses if its agent ends at a lower level than it does.

With level 9, a fleet of level 7 is two steps behind, and `finalize` would have taken one and reported both. It now takes all the steps, and none unless every machine could take the last.
