# Asking keeps an answer fresh for 7 s, where the manual says 10

- Rank: 3
- State: fixed
- Found by: an independent tester (a model)
- Promises: none
- Test: `AskedRow.StaysFreshForTenSecondsAfterTheLastQuestionOfARound`
- Cost: A single question is followed for 3 s longer

## How it showed

After questions at 0 and 2.9 s, one 9.5 s later had a row 2.5 s old, and `freshest` was `awaited`.

## Cause

A handle tells its agent of a subject once in 3 s, and the agent counted its 10 s from that.

## Fix

It counts 13 s.
