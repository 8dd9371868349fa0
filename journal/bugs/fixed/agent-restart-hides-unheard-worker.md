# If an agent restarts just after a worker came, a reliable `silent(t, state)` omits that worker for the whole of `t`

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), answers
- Promises: A17
- Test: `Recalling.ThatAnAgentsRestartCutsShortLeavesAnUnheardWorkerListed`
- Cost: During a recall, a worker's own machine calls it `machine_unheard` at once if it knows of no hearing within the threshold

## How it showed

No machine listed a worker for 20 s, though it had been unheard for twice that. It was never released.

## Cause

[An undecided report](../../rules/unknown-is-not-never.md) has the time of the last verdict in place of its later bound. So the next agent had to assume that a message was in flight.

## Fix

The worker's own machine keeps the true bound.
