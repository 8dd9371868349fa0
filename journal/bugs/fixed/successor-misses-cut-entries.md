# A successor on a kept queue was not told that some rises had gone unnamed

- Rank: 2
- State: fixed
- Found by: the simulator
- Promises: none
- Test: `ExpiredUnsent.SaysThatEntriesWentWithItToEachReaderOfTheQueue` in tests/sim/owed_rows_test.cpp
- Cost: A successor's first message may have `entries_cut` without need

## How it showed

A request expired, and its knowledge was merged with no letter to name it. One incarnation read a message, which had `entries_cut`, and died. Its successor read on, across the gap in the entries, with no such word.

## Cause

The word is one flag, which the next message of any reader takes.

## Fix

Whoever takes over a queue that has ever dropped something sets the flag again.
