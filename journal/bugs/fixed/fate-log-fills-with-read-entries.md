# The fate log filled up with entries that had been read, as long as its sender never quite caught up

- Rank: 3
- State: fixed
- Found by: a reviewer (a model), by reading
- Promises: M9
- Test: `KeptFates.TakeThePlacesOfThoseThatWereRead` in tests/sim/kept_fates_test.cpp
- Cost: none

## How it showed

In the simulator, a sender that stayed 100 runs behind used 12,000 entries. At the limit its machine kept no new fate, so the loss of the receiver's machine would have made them `unknown`.

## Cause

Entries were only added, and freed all at once when none was left.

## Fix

A recorded entry's place is used again. Its receiver is written last, and a new agent orders the entries by their marks. The test fails without that.
