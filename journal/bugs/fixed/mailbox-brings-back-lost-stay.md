# An agent's restart brings a lost stay's version back from the mailbox, and buries what was saved since the recovery

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), who tried the fix of [returning-machine-buries-saves-since-recovery](returning-machine-buries-saves-since-recovery.md)
- Promises: S1, S2
- Test: `LostStay.OnceOvertakenDoesNotComeBackFromItsMailbox`, `LostStay.OnceOvertakenIsNotHandedOverWithALaterStayOnItsMachine`
- Cost: in a fleet that was once recovered, a moved worker's version that is still only in its old mailbox is lost once that machine no longer holds the worker, as after a `take_over`

## How it showed

A machine that a recovery lacked returned from behind a cut, and freed its overtaken copy. After a restart of its agent, sure fetches gave that version, in 3 of 3 runs.

## Cause

The version was still in the worker's mailbox. The next agent took it as unsaved, and handed it on. The superseded record, which showed it to be [overtaken](../../rules/a-lost-stay-outranks-no-later-save.md), was gone by then.

## Fix

In a recovered fleet, an agent takes a version of an earlier stay from a mailbox only while its machine holds that worker. An ordinary move is not released until the version is taken. Blanking the mailbox instead would race with a worker that still has it open.

That alone left a hole, which was found by reading and then staged in the simulator. If the same mailbox lasted until the worker had been moved onto this machine and off again, with no publish between, and the agent restarted before it released the worker, the version was taken once more, and buried the later save. The restart must come after the second move has reached the disk; a first staging, with the agent down for that move, held.

So an agent that finds a stay overtaken also notes that in the mailbox, as `overtaken_end`, and no later agent takes a version from below it. The first rule stays, for a disk that has lost its superseded record.
