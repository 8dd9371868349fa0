# In a fleet that grew from three machines to seven, two machines down make every fetch out of reach

- Rank: 3
- State: open
- Found by: an independent tester (a model), fixes to saved state
- Promises: S9
- Test: tests/bugs/grown-fleet-unsure-with-two-down.sh, expected to fail; `test_check_warns_a_fleet_that_has_outgrown_its_witnesses` in tests/cli/test_files.py
- Cost: none

## How it showed

A fleet grew from three machines to seven. With two of the first three down, every fetch was out of reach.

## Cause

It still had three witnesses. Two of them that are cut off can start added machines and save there, as in [grown-side-saves-unseen](grown-side-saves-unseen.md), and the rest cannot tell that from their deaths.

## Fix

Not fixed. `fleet check` now warns such a fleet to add witnesses. A fix would be on the writing side: added machines would keep no copies until most of the earlier ones knew of them, and likewise for retirements. That was not tried. See [the rule](../rules/witnesses-join-files.md). The test shows only the warning, and the script still fails.
