# After most of a fleet is retired, a machine with the old file saves on retired machines that nobody misses

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), operator
- Promises: S3, S4, F11
- Test: `LateWordOfSix.RetiredMachinesAreNoKeepersHoweverFewAreLeft` in tests/sim/late_word_test.cpp
- Cost: a machine whose file has too few machines that others have not retired saves nothing until it gets the later file

## How it showed

Six machines moved to new hardware while one was paused. It woke with its old file, reached only two retired machines, and saved on those. The other side missed only that one machine, and gave the old version as sure.

## Cause

[The earlier fix](accounted-machine-still-keeps.md) had an exception: if fewer than three machines would be left, a publisher used retired ones until it knew them to be accounted for. That is "I heard nothing" taken for proof. The word travels only in surveys, and a machine that is cut off begins none.

## Fix

The exception is deleted. The survey that first accounts for one of three keepers misses at most two of them, so the third has the file that retires it, and says so in its receipt. The publisher logs why it waits. It now also remembers a retirement of a machine that only its next file lists.

The tester's idea was that receipts carry the accounted machines, and that those refuse copies. It was not built, as it leaves a hole: the retired machine may be away for that survey, and the keeper that answered may be cut off before it learns the result.

The simulator missed it since its late files never retire so many machines.
