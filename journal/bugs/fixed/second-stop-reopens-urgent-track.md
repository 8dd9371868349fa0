# An urgent message sent between the urgent stop and the ordinary one fails, or comes after `empty`

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), whose part was the last fixes
- Promises: Q6
- Test: `EndingWaits.AnUrgentMessageBetweenTwoStopsGoesToTheSuccessor` in tests/sim/ending_waits_test.cpp
- Cost: a lone urgent drain waits for its agent to see the stop, as an ordinary one does

## How it showed, and its cause

**New** is that the track gives it after it has said `empty`.

**Part** Messages (drains).

**Takes** Plain use: a worker stops and drains its urgent track, then its ordinary one, and closes. An urgent message is sent between the stops.

**Promise** Q6: after `stop_receiving`, receives give only what is queued and then `empty`, and later messages wait at their senders for the timeout.

**Seen** It is `not_delivered`, though a successor opens at once: 2 of 2. With LOOK=1 the old worker's drained track gives it, where 0127566e gives nothing. The control (the other order, with an ordinary message) delivers it to the successor.

**Cause** (read) The agent goes on queueing after a lone urgent stop. `Endpoint::stop_receiving` now widens the second stop to both tracks, and so moves the urgent reader's `stop_at` to the end of time, after its thread has seen `empty`. `close` then fails the queue.

**The finder's idea for a fix** Not tried: let the agent refuse the urgent track alone. Or else say that both tracks must be drained after the second stop.

## Fix

Each track has its own stop, and the agent queues nothing on a stopped one. The second stop no longer touches the first.

Until the ordinary track stops too, urgent senders are told only that there is no room, so their timeout starts at the second stop. Telling them `stopping` is final for the whole queue, and a crash would then have failed the ordinary backlog too.
