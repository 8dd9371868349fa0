# A killed sender's accepted messages are dropped if it joins elsewhere before they arrive

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), whose part was leads from reading
- Promises: M12, M10
- Test: `Moved.ItsOldMessageStillReachesAReceiverThatHasBeenOpenAllAlong` in tests/sim/moved_workers_test.cpp
- Cost: none

## How it showed, and its cause

**Takes** An ordinary fault: a worker is rescheduled while its receiver's agent restarts for 2 s.

**Promise** M12: "A crashed sender's messages are still delivered, ahead of its successor's". M10: such a restart fails nothing.

**Seen** 0 of 10 arrived, though their agent ran throughout and the successor sent nothing: 2 of 2. Control (restart in place): 10 of 10, 2 of 2.

**Cause** (read) `Inbound::on_run` (src/protocol/messages/channels/inbound.cpp) refuses a run of a stay that is over if `lacks_mark`, which is true of any reader that has had nothing from that sender yet.

**The finder's idea for a fix** Refuse only if the receiver may have run elsewhere since that stay: a binding that is older than the sender's move proves that nothing has overtaken.

## Fix

A run of an earlier stay is taken if its first message was sent after the present reader was admitted. All that a successor sent is later still, so no earlier reader can have had it. The time of sending is placed on the receiver's clock with every error making it earlier, and the run is asked for again until it can be.

If the receiver has also restarted since the send, the message still fails: nothing shows that it did not run elsewhere in between.
