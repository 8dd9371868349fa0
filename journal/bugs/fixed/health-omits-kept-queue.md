# `health` lists no backlog for a growing queue that waits for a successor, and exits with 0 if its worker is optional

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), leads from reading
- Promises: H1, H3
- Test: `KeptBacklog.IsListedWhileItWaitsForASuccessorAndNotAfterItsGrace`
- Cost: A health report each second while such a queue waits

## How it showed

About 600 messages had waited for up to 6 s, and no machine listed a backlog.

## Cause

The agent reported a backlog only for a running worker, and `health` passed over the reports of any other.

## Fix

Both now go by the queue. The rest of a report still ends with its incarnation.
