# After a stop of only the urgent track, later requests and urgent messages never time out

- Rank: 3
- State: open
- Found by: an independent tester (a model), whose part was the newest changes to messages
- Promises: Q6, M2, U4
- Test: tests/bugs/lone-urgent-stop-times-nothing-out.sh, expected to fail
- Cost: none

## How it showed

A worker stopped only its urgent track and ran on. After 25 s, a request with no deadline was still open. A successor does get it.

## Cause

[Such a stop only withholds room](second-stop-reopens-urgent-track.md), and a wait for room has no timeout.

## Fix

Not built. `stopping` is final for a queue, so saying it would fail the ordinary backlog at a crash. A stop that is not final needs the receiver to record each message that it refuses for good, or a late copy could reach a successor after its sender was told `not_delivered`.
