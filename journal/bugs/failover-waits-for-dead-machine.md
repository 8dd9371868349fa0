# After a dead machine's worker was moved, its channels stayed stuck for the whole `delivery_timeout`

- Rank: 3
- State: fixed
- Found by: the simulator, seeds 100401920 on 05039e0 and 114008575 on 58b5d21, and an independent tester (a model), core
- Promises: M17, T23
- Test: `Moved.AMessageLeftOnItsDeadMachineHoldsUpLaterOnesForFiveSecondsAtAnyTimeout` in tests/sim/moved_workers_test.cpp
- Cost: Once a moved receiver runs, messages that left for its old machine are `unknown` when that has been unheard for 5.8 s, even if it comes back within a longer timeout

## How it showed

With a timeout of ten minutes, one message was under way when its receiver's machine died. The successor ran elsewhere, and got nothing from that sender. `why` blamed the new machine. In the seeds, a message waited 2 to 3 s for a receiver that had run for 5 s.

## Cause

A channel stays with the machine that its messages left for until they time out. That clock also waits for the machine's links to go down, which can take 3.8 s after they have stalled. Both waits are meant for a receiver that still runs there.

## Fix

If a later stay of the receiver runs, the old machine gets 5.8 s from when it was last heard. What left is then `unknown`, and the rest go to the successor. The test failed before the fix.

We first took the seed for a fault of the check, since promise 7 allows the late links. The tester's case showed that the wait itself was needless, so the check is unchanged. Giving up at once would have cost the true outcomes after each short cut.
For those few seconds `why` still names the receiver's new machine as the one that cannot be reached.
