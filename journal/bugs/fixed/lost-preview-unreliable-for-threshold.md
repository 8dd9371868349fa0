# Above 256 worker ids, `freshest` stays unreliable for the whole `silence_threshold` after a subject's last reader closes

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), fixes to freshest
- Promises: K22, K27
- Test: `ReliableOnDemand.TheWaitForAnHeirCountsFromTheLoss` in tests/sim/reliable_holders_test.cpp
- Cost: none

## How it showed

With 300 ids and a `silence_threshold` of 30 s, answers were not reliable for 30 s after the last reader closed.

## Cause

The first version of the proof counted a lost preview's wait from its event, plus the threshold.

## Fix

It counts from the loss, and only if the tables lack that event. The test failed before the fix, and the script holds now.
