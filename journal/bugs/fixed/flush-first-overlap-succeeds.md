# C and C++: of two event-loop flushes under way, one takes the other's failure, and the one whose message failed succeeds

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), clients
- Promises: M38, M39
- Test: `Outcomes.FlushesThatAnEventLoopRepeatsAllFail` in tests/runtime/outcomes_test.cpp
- Cost: A new `flush_first` of a count that has failed fails again, until more is sent

## How it showed

Two flushes were repeated from an event loop. One failed for the other's message, and the other then succeeded.

## Cause

Each try counted as a new flush, so it took a failure that another had reported since its first try for an old one.

## Fix

A repeat cannot be told from a new flush of the same count. So when a flush fails, every count that had been tried by
then goes on failing. The test failed before and passes now. The script and its control hold.
