# A killed sender's accepted messages are dropped if it joins elsewhere before they arrive

- Rank: 3
- State: open
- Found by: an independent tester (a model), whose part was leads from reading
- Promises: M12, M10
- Test: tests/bugs/moved-senders-messages-are-refused.sh, expected to fail
- Cost: none

## How it showed, and its cause

**Takes** An ordinary fault: a worker is rescheduled while its receiver's agent restarts for 2 s.

**Promise** M12: "A crashed sender's messages are still delivered, ahead of its successor's". M10: such a restart fails nothing.

**Seen** 0 of 10 arrived, though their agent ran throughout and the successor sent nothing: 2 of 2. Control (restart in place): 10 of 10, 2 of 2.

**Cause** (read) `Inbound::on_run` (src/protocol/channels/inbound.cpp) refuses a run of a stay that is over if `lacks_mark`, which is true of any reader that has had nothing from that sender yet.

**The finder's idea for a fix** Refuse only if the receiver may have run elsewhere since that stay: a binding that is older than the sender's move proves that nothing has overtaken.

## Fix

None has been tried yet.
