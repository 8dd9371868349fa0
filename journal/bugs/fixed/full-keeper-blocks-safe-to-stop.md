# One full disk makes `--safe-to-stop` say no on the other machines, and has every copy that it refused sent again for ever

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), state
- Promises: S23, U4
- Test: `FiveCrowded.AFullDiskKeepsNoOtherMachineFromStoppingAndIsSentNoCopies` in tests/sim/full_stores_test.cpp
- Cost: A mended disk is used again up to 5 s later

## How it showed

With one full disk among five, the others were unsafe to stop 80 to 98 times of 100, and sent 5 MB/s while idle.

## Cause

A refusal lapsed every half second, which displaced the stand-in. The disk also passed for mended after an empty write.

## Fix

A refusal stands until that machine has the version. See [the rule](../../rules/room-to-finish-saves.md). The test failed before the fix and passes now, and the script and its control hold.
