# In a large fleet, one `freshest` with one worker excluded spoils every `knows(p, q)` on that machine for 10 s

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), fixes to freshest
- Promises: K10, K12
- Test: `ReliableHolders.AnAnswerThatRestsOnAnOldCanvassIsNotReliable` in tests/sim/reliable_holders_test.cpp
- Cost: none

## How it showed

At 2,000 workers, one `freshest` with an exclusion made over 90% of another process's `knows(p, q)` older than 1 s, for 10 s.

## Cause

The first version of the proof asked for every row that was getting old, and those wishes ranked with users' own.

## Fix

A proof needs only the rows on the subject's machine and the better holders'. It asks for them only if all fit a third of the arena. The script holds now. The test shows which rows are asked for; it was written with the fix, and the limit of a third has only the script.
