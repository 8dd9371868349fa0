# A message comes twice if a recovery undoes its sender's retirement

- Rank: 1
- State: fixed
- Found by: the author of [the fix for reused columns](retired-senders-message-comes-twice.md) (a model), by reading, and then staged
- Promises: I1
- Test: `HeldUpMessages.OneThatWasReadDoesNotComeAgainIfARecoveryUndoesTheRetirement`, and `ForgottenRetirement.*`
- Cost: such a worker is evicted once, if it has started again before a machine that knew of its retirement returns

## How it showed

A job's message was read, and its agent died before it heard so. The job retired, and the reader took its contact back. The fleet was recovered from a record that lacked the retirement, the agent returned, and the reader got the message again.

## Cause

The floor that a contact leaves was the start of the present owner's numbers, and the job was that owner again.

## Fix

**A column's floor is kept in the run folder, and never falls.** The contacts that rest on it are there too, so both are lost together or not at all. A machine whose floor is above a worker's stay gives that worker a new one, or it would never be heard there. The floor takes a word of the view that was unused until the owner retired, so no layout changed.

The first fix worked the floor out from the superseded records on the disk. That left a case, which was first only read, and then staged: the reader's machine saw the retirement, its record's file did not yet have it, and its agent restarted before the recovery came. The message came twice. If every witness lost the retirement with no recovery, the worker could not open again.

| Option | Why not |
|---|---|
| Take a contact back only once the retirement is synced | A disk can still be rolled back under a run folder, and one that fails would keep every contact |
| Give each contact back as the floor falls | It needs room in every mailbox at that moment |
