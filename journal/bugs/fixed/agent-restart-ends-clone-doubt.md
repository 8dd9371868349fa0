# A restart of its agent makes a replaced machine drop its doubt, and give an old version as sure

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), operator
- Promises: S1, S4
- Test: `StaleWordOfThree.AnAgentThatRestartsStillKnowsWhoHasBootedSinceItWasCutOff` in tests/sim/stale_word_test.cpp
- Cost: 512 bytes of shared memory

## How it showed

One of three machines was replaced while it was away, and the replacement saved. Later only the original and a machine with an empty disk ran. Fetches were out of reach until the original's agent restarted, and then gave the old version as sure.

## Cause

Only the agent's heap held which machines had booted since the doubt began. Its successor took them all to remember any clone.

## Fix

That set is in shared memory now. The test failed before.
