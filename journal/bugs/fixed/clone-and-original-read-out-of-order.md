# A receiver reads 4, 5, 6, 1, 2, 3 on a machine and its clone, though the two never ran at once

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), leads from reading
- Promises: B4
- Test: `PausedQueue.IsNotReadAfterACloneHasReadOn` and `PausedQueue.IsReadOnceTheFleetHasBeenHeard` in tests/sim/paused_turns_test.cpp
- Cost: after a pause of its agent, a worker with unread messages opens only once most witnesses are heard, its queue's grace is over, or with `fresh_queue`

## How it showed

A machine with a kept queue was paused, and its clone read 4, 5 and 6 and was switched off. The original went on, and a successor read 1, 2 and 3 before it had heard anyone.

## Cause

`Resident::start` handed a kept queue to any successor.

## Fix

After a gap of a second between its turns, an agent hands over no unread letters until it has heard most witnesses. They would have told it of the clone.

This covers a pause that the machine's clock shows. An original that is cut off, lacks its agent, or whose clocks stood still cannot tell that from a plain cut, in which workers must be able to restart. Nor does it stop a reader that was open throughout. [Those remain](../cut-off-original-reads-out-of-order.md).
