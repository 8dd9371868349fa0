# After its sender rebooted or moved, a message to a receiver that took none got no outcome

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), core
- Promises: M2, M9, M11
- Test: `EarlierMessages.OfALostBootKeepNoneFromTimingOut` in tests/sim/earlier_messages_test.cpp
- Cost: none

## How it showed

One message was delivered, the sender's machine rebooted, and the receiver restarted and stopped receiving. The next message had no outcome after ten timeouts.

## Cause

A new mailbox's channels began at mark zero. The receiver's `accepted` mark, of the lost boot, was then taken for news. The channel looked bound to messages that it had never sent, and that nothing would settle.

## Fix

Before its first message leaves, a channel counts all from before its mailbox's records as settled. That also mends [the replay of old gaps](rebooted-sender-replays-gaps.md).
