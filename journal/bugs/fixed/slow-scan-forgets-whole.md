# An agent whose copies take half a second to read stops vouching for its workers while three machines are away

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), breaking fixes
- Promises: S27
- Test: `StaleWordOfNine.AnAgentThatIsSlowToReadItsDiskStillVouches` in tests/sim/stale_word_test.cpp
- Cost: none

## How it showed

Three of nine machines were dead, and the other agents restarted together. One took 0.8 s to open its file, and gave no sure fetch from then on.

## Cause

[An earlier fix](unopened-store-leaves-home-whole.md) cleared the note that the disk has every saved version as soon as a scan was slow, though nothing had been saved without it.

## Fix

The agent goes by the note as it found it, and clears it only for its successor. The test fails without that.

**A wrong first try** cleared it only once a version had been taken from a worker. But an agent that starts takes the last one from the mailbox again.
