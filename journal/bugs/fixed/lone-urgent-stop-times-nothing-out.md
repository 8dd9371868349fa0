# After a stop of only the urgent track, later requests and urgent messages never time out

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), whose part was the newest changes to messages
- Promises: Q6, M2, U4
- Test: `EndingWaits.AStopOfTheUrgentTrackAloneTimesLaterMessagesOut` in tests/sim/ending_waits_test.cpp
- Cost: those that had left end `unknown` or `unanswered`, where a stop of both tracks gives `not_delivered`. A successor that comes after the timeout no longer gets them

## How it showed

A worker stopped only its urgent track and ran on. After 25 s, a request with no deadline was still open. A successor does get it.

## Cause

[Such a stop only withholds room](second-stop-reopens-urgent-track.md), and a wait for room has no timeout.

## Fix

A status now says that room is **withheld**. Its sender then counts the channel as stuck behind a stop, and each message fails after its timeout, once those that were accepted have their outcomes.

The stop is still not final, and a late copy could reach a successor. So a message that has left is `unknown`, and only one that has not is `not_delivered`.

| Option | Why not |
|---|---|
| Say `stopping` | It is final for a queue, so it would fail the ordinary backlog at a crash |
| Have the receiver record each message that it refuses for good | It would give `not_delivered` for all, but needs another mark in each contact. Not built |

The simulator's programs stop both tracks or the ordinary one, so it never met this.
