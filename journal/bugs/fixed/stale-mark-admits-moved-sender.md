# A receiver that starts again on its cut-off old machine reads a moved sender's old message after its newer ones

- Rank: 2
- State: fixed
- Found by: the simulator, seed 100515249 on 05039e0
- Promises: B4, M1
- Test: `Moved.ItsOldMessageDoesNotFollowANewOneToAReceiverThatStartsAgainAtItsOldHome` in tests/sim/moved_workers_test.cpp
- Cost: A moved sender's message that is still under way may also fail if its receiver has restarted since the last one

## How it showed

Sender and receiver shared a machine whose agent was down, and both were moved. The machine got only the file that moved the sender, and was cut off. The receiver read the sender's successor at its new home, and ended. The old machine then started it again, and gave it the old message.

## Cause

[The earlier fix](moved-sender-out-of-order.md) took any mark in the mailbox for proof that the mailbox had seen all of the channel. But its worker can have run elsewhere meanwhile.

## Fix

Only a mark of the present incarnation counts. The check was right, and is unchanged. The test failed before the fix.
A machine that knows of neither move [cannot keep the order](moved-receiver-reads-out-of-order.md).
