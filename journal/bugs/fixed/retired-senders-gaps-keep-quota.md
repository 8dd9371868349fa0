# A retired sender's gaps kept up to half of a queue's quota for good

- Rank: 3
- State: fixed
- Found by: the model that fixed messages, from a reviewer's suspicion
- Promises: M8
- Test: `KeptFates.BehindOneUnsettledMessageDoNotStopTheirChannel` in tests/sim/kept_fates_test.cpp
- Cost: none, since gaps [no longer go to disk](../../tables-of-outcomes.md)

## How it showed

In the simulator, the archive's file stayed whole after its only sender was retired.

## Cause

Only a sender's question lets gaps go, or the end of its contact. A contact is taken back only when places are short.

## Fix

The agent forgets the gaps of a retired sender that has any on disk. The test failed before the fix.
The file's places are then free for other gaps, but it goes only once none is in use, and counts against the quota until then.
