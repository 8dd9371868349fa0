# A message that waited for room is dated by its first departure, so a reliable `silent` lists a worker that was just heard

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), known
- Promises: K2, L11
- Test: `Grounds.AMessageThatWaitedForRoomIsDatedByTheCopyThatWasAccepted` in tests/sim/testimony_test.cpp
- Cost: a stalled worker is not listed by state while its backlog is being accepted

## How it showed

A message was accepted after waiting 3 s for room. For the next 1.5 s a reliable `silent(2 s, state)` listed its sender, and `unheard_for` was 3 s too long.

## Cause

A message was dated by its first departure, though that copy was turned away. And one that had left before the last that was heard counted as no news at all.

## Fix

Every acceptance counts, as the manual says, and moves the bound by which a worker is listed. A message is dated again when its channel has waited 250 ms for room. The test failed before the fix. The script and its control hold now.

The first version dated again any copy that was sent on a grant. The simulator's `short age` refuted that: a call to try again can be about an earlier copy, while the last is being accepted.
After a reset the fate of the earlier copy is not known, so it keeps its date, and `unheard_for` can still be too long by the message's time on its way.

`Grounds.AnOldMessageThatArrivesLateIsNoNews` demanded the bug, and is now `AMessageThatWaitedIsHeardWhenItIsAccepted`.
