# Under a forking supervisor, a successor is now and then never told of a failure that nobody read

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), clients
- Promises: B4, M19, M24
- Test: `Outcomes.AFailureIsToldOnceToEachIncarnationUntilItIsDismissed` in tests/runtime/outcomes_test.cpp. [Only `dismiss` ends the word now](../../confirming.md)
- Cost: none

## How it showed

Under a supervisor that forked each run, 3% of successors were told nothing of a failure that nobody had read.

## Cause

`collected_by` is an incarnation XOR the process's name. Forked children's names differed only in the pid, which counts
up in small steps as incarnations do, so two pairs often gave the same word.

## Fix

The name is 64 random bits, drawn anew after a fork. The test pins that, and the script shows the effect. The test
failed before and passes now. The script and its control hold.
