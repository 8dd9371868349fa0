# A copy goes only on evidence

## The problem

Six paths freed copies, each by a test of its own. Most of those tests said "I know of no use for it", which is also what an agent says whose record is behind, was recovered, or was founded again.
Testers turned three of them into the loss of a saved version from every disk, though no disk had lost a byte.

## The rule

`Store::drop` frees a copy in the index, and takes its grounds.

| Grounds | Which are |
|---|---|
| `outlived` | Four later incarnations are synced, and not known to be unreadable |
| `unsaved` | It cannot be read, and all that its sealed set had saved is synced here |
| `damaged` | Its checksum is wrong, or its file is gone |
| `not_a_member` | The record names a set without this machine, no intake is under way, and no version waits to be handed on |
| `retired` | Its very owner is |
| `discarded` | It is from before the record, no worker has its id, and an operator ran `discard-unclaimed` |

The last four leave no successor, so the machine first stops vouching. A copy whose owner the record lacks is set aside and counted. A reuse of its column counts as its owner's retirement only within one history. The scan applies that test, and `max_state_bytes`, before a copy enters the index.

A question about state names the owner that it means. A machine whose record has another in that column answers that it cannot tell.

## Options

| Option | Why not |
|---|---|
| Only stop vouching before each drop | The answer is then honest, but a sound disk still loses its copy |
| While the record has regressed, go by the fleet in force | That can be behind too, and has no stored owner |
| Vouch for nothing while the record has regressed | It covers a restart, but not an asker or a member that is merely behind. It remains for offers, which name no owner |

## Cost

Eight bytes in each question, and disk. In a fleet that was once recovered, a machine that is off while a worker retires and its column is reused may keep that worker's copies until an operator runs `hearsay discard-unclaimed`. That takes a warrant, is refused while the machine's record may be behind its disk, and returns once the blocks are erased.
