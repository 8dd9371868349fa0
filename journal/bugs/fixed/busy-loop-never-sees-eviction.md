# `fd()` never turns readable after an eviction, while the program keeps asking questions

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), the clients
- Promises: C9
- Test: `LongWaits.QuestionsDoNotHideAnEvictionFromALoop` in tests/runtime/long_waits_test.cpp
- Cost: none

## How it showed

A loop on `fd` also asked `knows` every 2 ms. Its descriptor stayed silent after its run folder was removed.

## Cause

Questions put the descriptor's alarm off, and never looked for an eviction.

## Fix

A call looks for one before it puts the alarm off.
