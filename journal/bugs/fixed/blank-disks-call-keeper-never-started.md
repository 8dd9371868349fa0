# With two disks replaced and one machine added, the last keeper is taken for one that never ran: `fetch` says `empty`

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), operator
- Promises: S1, S4, S5
- Test: `FilesOfThree.BlankDisksDoNotShowThatAMachineNeverRan` in tests/sim/fleet_files_test.cpp
- Cost: At a first start with a witness missing, fetches are `out_of_reach`, not `empty`

## How it showed

Of three machines, two got new disks and one stayed off. Once a fourth was added, `fetch` said `empty`.

## Cause

Three answers with no memory of the absent machine were taken to show that it never ran.

## Fix

That now takes witnesses that would remember. See [the rule](../../rules/never-started-needs-proof.md). The test failed before the fix and passes now, and the script and its control hold.
