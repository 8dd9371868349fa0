# While a larger fleet file goes out, machines with the old one say `empty` of state that is saved on the added machines

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), state
- Promises: S4, S5
- Test: `FilesOfFour.MachinesThatOnlyOthersFilesNameCountAsAway` in tests/sim/fleet_files_test.cpp
- Cost: none

## How it showed

Four machines grew to six. A worker saved on its home and the two added ones, and its home died. Machines with the old file said `empty`.

## Cause

A survey learnt of other machines only from the size of an answerer's file, and the only one with the new file was dead.

## Fix

Answers name the machines whose boots they have witnessed and that their file lacks. Those count as away. See [the rule](../../rules/witnesses-join-files.md). The test failed before the fix and passes now, and the script and its control hold.
