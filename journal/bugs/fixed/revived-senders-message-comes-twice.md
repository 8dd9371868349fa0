# A message comes twice if a recovery undoes its sender's retirement

- Rank: 1
- State: fixed
- Found by: the author of [the fix for reused columns](retired-senders-message-comes-twice.md) (a model), by reading, and then staged
- Promises: I1
- Test: `HeldUpMessages.OneThatWasReadDoesNotComeAgainIfARecoveryUndoesTheRetirement`
- Cost: such a worker is evicted once, if it has started again before a machine that knew of its retirement returns

## How it showed

A job's message was read, and its agent died before it heard so. The job retired, and the reader took its contact back. The fleet was recovered from a record that lacked the retirement, the agent returned, and the reader got the message again.

## Cause

The floor that a contact leaves was the start of the present owner's numbers, and the job was that owner again.

## Fix

A machine whose superseded record has the retirement gives the worker a new stay, as it does for a lost move. For a worker from before the last recovery, the floor is the start of that stay. It is worked out from the records on the disk, so it holds before the change is made and after a restart.

By reading, one case is left: the reader's machine saw the retirement, its record's file did not yet have it, and its agent restarted before the recovery came.
