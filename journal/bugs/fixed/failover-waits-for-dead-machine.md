# After a dead machine's worker was moved, its channels stayed stuck for the whole `delivery_timeout`

- Rank: 3
- State: fixed
- Found by: the simulator, seeds 100401920 on 05039e0 and 114008575 on 58b5d21, and an independent tester (a model), core
- Promises: M17, T23
- Test: `Moved.AMessageLeftOnAMachineThatIsWrittenOffHoldsUpLaterOnesForFiveSecondsAtAnyTimeout` in tests/sim/moved_workers_test.cpp
- Cost: With a long timeout, the dead machine must be written off to end the wait

## How it showed

With a timeout of ten minutes, one message was under way when its receiver's machine died. The successor ran elsewhere, and got nothing from that sender. `why` blamed the new machine. In the seeds, a message waited 2 to 3 s for a receiver that had run for 5 s.

## Cause

A channel stays with the machine that its messages left for until they time out. That clock also waits for the machine's links to go down, which can take 3.8 s after they have stalled. Both waits are meant for a receiver that still runs there.

## Fix

If a later stay of the receiver runs and no route leads to the old machine, the timeout counts from when that was last heard. One that is written off gets 5 s. What left is then `unknown`, and the rest go to the successor. The test failed before the fix.

We first took the seed for a fault of the check, since promise 7 allows the late links. The tester's case showed that the wait itself was needless, so the check is unchanged. Giving up at once would have cost the true outcomes after each short cut.
The first version gave every old machine 5 s, which [broke the order after a pause](paused-old-home-reads-out-of-order.md), and [wanted a calm second](stranded-channel-needs-a-calm-second.md).
`why` cannot tell which machine a channel waits for, so for a receiver that has been moved it now names both. Those words have no test.
