# With a full run folder, one send that needs a new contact stops all of its sender's later messages

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), suspected bugs
- Promises: O1, M7
- Test: `Replacing.ASendThatFindsNoRoomForItsContactHoldsUpNoOtherChannel` in tests/sim/turnover_test.cpp
- Cost: none

## How it showed

A worker held unconfirmed messages of 200 retired workers, so its contacts were past the plan, and the run folder was full. It wrote to 200 new workers, and then to a running one. That message, and 74 of the others, had neither arrived nor failed after ten timeouts. All went on within 3 s of there being room.

## Cause

`Outbox::take` stops at a message whose channel cannot be opened. So the sender's one ring of submissions stands still, and no timeout sees what is in it.

## Fix

The agent sets such messages aside, with the later ones of their channel, and goes on with the ring. They leave once there is room, and until then have no outcome, as behind a full queue.
A refusal in the client was not built: an arriving message can take the last contact between the check and the agent's turn, so the agent would need this all the same.
Unsettled messages of retired workers also [keep no contacts any more](least-bound-has-no-room-for-backlogs.md). The test failed before the fix.
