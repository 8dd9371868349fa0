# An answer about an earlier incarnation turns unreliable for a second, long after any fault

- Rank: 3
- State: fixed
- Found by: the simulator
- Promises: K22
- Test: `ALostReadingOfAnEarlierIncarnationIsToldWhileItsSuccessorIsBusy` in tests/sim/reliable_holders_test.cpp
- Cost: none

## How it showed

`unreliable`, in seeds 90001564 and 90019750 on 800e4bc. Until that moment `lost_reader` was missing too.

## Cause

A worker ended with a reading that had not been claimed. Its agent waited with that while the subject was busy, since a later reading would overtake it. None can overtake a reading of an earlier incarnation. So the claim came when the successor first rested, and was taken for a new loss.

## Fix

Only a reading of the newest incarnation waits, and the audit of a busy subject looks for the others.
