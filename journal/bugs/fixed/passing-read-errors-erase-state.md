# Two seconds of read errors erase saved state for good, though every disk still has every byte

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), state
- Promises: S1, S4, S5, S24
- Test: `ReadErrors.ThatPassLoseNothingThoughTheyStrikeEveryCopy` in tests/sim/lost_copies_test.cpp
- Cost: A sector that stays bad gives `out_of_reach` where no other machine can make up for it

## How it showed

Three machines shared a device that failed for 2 s during a snapshot. Afterwards 21 of 24 saved states were `empty`, and were then overwritten.

## Cause

A failed read came as zeros, which counted as damage. So the fetch destroyed each copy in turn.

## Fix

Reads report their errors, and the version keeps its entry and blocks. The test first passed on the old code, since catching up had filled the caches. It now restarts the agents. See [the rule](../../rules/unreadable-is-not-absent.md). The test failed before the fix and passes now, and the script and its control hold.
