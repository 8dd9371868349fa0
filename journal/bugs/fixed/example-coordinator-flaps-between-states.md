# The example coordinator "recovers" two states in turn, twice a second, for as long as the best keeper is silent

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), whose part was backups and the examples
- Promises: see below
- Test: `test_the_coordinator_doubts_a_state_while_a_later_ones_keeper_is_silent` in tests/cli/test_examples.py
- Cost: none

## How it showed, and its cause

**A regression**: 0127566e prints one line, though without the doubt. **Part** Examples.

**Takes** An ordinary fault: a subject with three keepers crashes, and the best keeper is paused. By the code, a dead machine does the same for good.

**Promise** examples/coordinator.cpp: it "recovers that worker's last state", and asks "the runner-up if that one does not answer".

**Seen** "recovered w1 at state" 79, 78, 79, 78 and so on, 23 times in 12 s: 2 of 2. The control prints one line.

**Cause** (read) `take_answer` now keeps the recovery, but leaves the keeper that answered in `unanswered`. So `ask_next_keeper` goes on down the ranking, and `tell` prints whatever differs from the line before.

**The finder's idea for a fix** After a "have", begin the round again, and tell only a state that is newer, or has lost its doubt.

## Fix

It came with [an earlier fix](example-coordinator-takes-older-keeper.md). An answer now begins the round again, and no state older than the best so far is told.
