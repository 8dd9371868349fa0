# A moment without a free descriptor made the agent throw away an intact spilled queue

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), stress
- Promises: M8, M14, R11
- Test: `PassingTrouble.ASpillOutlastsALackOfDescriptors` in tests/sim/passing_trouble_test.cpp
- Cost: none

## How it showed

The agent's limit on descriptors was lowered for 0.3 s. 185,000 of 200,000 queued messages failed, and the metrics blamed the disk.

## Cause

The host told the protocol only whether a read had worked, and any failure counted as damage, in the queue and in the archive of gaps.

## Fix

A read that is refused for lack of descriptors or memory, or of permission, is put off and tried again every 50 ms. It keeps the time of its first try, so a long refusal shows as a hung disk. The test failed before the fix. The script failed before, and holds now.
