# A machine whose disk is replaced without a reboot is taken to remember a replacement's boot

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), operator
- Promises: S1, S4
- Test: `StaleWordOfThree.ADiskThatIsReplacedWithoutARebootRemembersNoClone` in tests/sim/stale_word_test.cpp
- Cost: An agent that finds its incarnation record empty or older must catch up. One byte in the answer to a survey

## How it showed

One of three machines was replaced while it was away, and a version was saved. Then another got an empty disk, as the manual says, and met only the original. A fetch gave the old version as sure.

## Cause

A machine that is catching up counted towards ruling out a clone unless it had booted. A new disk under the same run folder is no boot, but loses the notice all the same.

## Fix

Shared memory has the sum of the eras of the last runs that are on disk. An agent that finds a lower sum in its record has **forgotten**: it has not caught up, and until it has, it counts for nobody as one that remembers. The test failed before.

The sum is noted only after the sync, so an agent that is killed on an intact disk forgets nothing.
