# A pause that is counted ends `busy_for` early, and a running worker is called `stalled`

- Rank: 2
- State: fixed
- Found by: the model that fixed the answers
- Promises: L2, L5
- Test: `Machines/HiddenPause.ABusyWorkerKeepsAllOfItsSpan`
- Cost: after a true pause, a worker that hangs within its span is listed later by that pause

## How it showed

The simulator stopped checking `blamed` on a machine that had made up for a pause, since that check failed there.

## Cause

The span was kept on the clock that an agent moves on. In a true pause the worker had none of that time, and in [one that never was](wall-clock-ahead-looks-like-pause.md) none passed.

## Fix

The agent puts the end of each span off by as much as it moves the clock. So a span goes by the worker's own clock, as deadlines do. The excuse is deleted.

Keeping the span on the system's clock would have been simpler, but a span that ended before the pause would then have moved too, and made an age short.
