# A machine that paused for 0.55 s can be listed reliably at a threshold of 1 s

- Rank: 3
- State: open
- Found by: an independent tester (a model), as a lead with no script
- Promises: A12
- Test: none
- Cost: a worker is `machine_unheard` for a moment, though it was silent for less than the threshold

## Cause

Only read. Neighbours miss a machine after 475 ms, and by [the rule of evidence](../evidence.md) their word stands for a threshold's time, until the machine's own comes. If word of its return is late at the asker, the rest of the threshold passes by the asker's clock alone. The machine did stall, so the simulator's `no evidence` allows it.

## Left to try

Let a miss that has been taken back prove silence only up to its own moment. That would spoil more answers among machines that keep stalling, so measure it with `OnEvidence` among 500.
