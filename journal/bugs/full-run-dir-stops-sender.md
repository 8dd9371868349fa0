# With a full run folder, one send that needs a new contact stops all of its sender's later messages

- Rank: 3
- State: open
- Found by: an independent tester (a model), suspected bugs
- Promises: O1, M7
- Test: `tests/bugs/full-run-dir-stops-sender.sh`, expected to fail
- Cost: none

## How it showed

A worker held unconfirmed messages of 200 retired workers, so its contacts were past the plan, and the run folder was full. It wrote to 200 new workers, and then to a running one. That message, and 74 of the others, had neither arrived nor failed after ten timeouts. All went on within 3 s of there being room.

## Cause

`Outbox::take` stops at a message whose channel cannot be opened. So the sender's one ring of submissions stands still, and no timeout sees what is in it.

## Fix

Not tried. The message cannot simply fail, since its outcome would be kept in the contact that has no room. The client could refuse the send instead.
