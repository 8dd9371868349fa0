# Retiring machines behind a cut lets the near side give an old version as sure, against a single clone

- Rank: 1
- State: open
- Found by: an independent tester (a model), breaking fixes
- Promises: S2, S4
- Test: `tests/bugs/half-retires-one-denies-clone.sh`
- Cost: none

## How it showed

Four machines were cut in half. The far half replaced m0, and its worker saved there. The near half retired a far machine, and then gave the old version as sure. `MODE=swap` shows the same among seven.

## Cause

From reading: `rules_out_clone` counts by the new fleet file while `leans_on_retirements` still holds. A survey that misses one member and one retired machine then looks conclusive, though the third copy is on the clone.
`SplitFleets` cannot find it, since it puts replacements and edits on the same side.

## Fix

Not tried. The finder's idea is to rule out no clone while leaning on retirements.
