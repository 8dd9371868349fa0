# A lost stay outranks no later save

## The problem

Stamps rank by moves first. A recovery can lack a move, and a fleet that is founded again counts moves afresh. A disk that returned late then had copies that ranked above what had been saved since. Yet if nothing has been saved since, those copies are the latest, and may be the only ones. The record could not tell the two cases apart, since a set is named whether or not its worker saves.

## The rule

- After a recovery, a set has no writer until its worker publishes anew. The record notes after how many recoveries each worker last had one.
- Each version carries the count of recoveries that its machine knew of when it was published. So no agent has to guess which are new.
- [One from before](../bugs/fixed/open-workers-unsaved-version-deletes-later-saves.md) is kept by a change of set that its machine makes, and that names no writer. Against a lost stay it ranks by its stamp, so [it is never confirmed](../bugs/fixed/save-confirmed-after-recovery-loses-to-lost-stay.md). Its publisher is told to publish again.
- That change tells the record the version's count. So after two recoveries, a version from between them overtakes the stays that the first lost, and not those that the second did.
- A returning disk frees its copies from a lost stay if that worker has had a writer since, and only raises its `moves`. Otherwise the move is made again, as before. The superseded record stays until the copies are off the disk, and the disk answers for no scattered set until the record is off it too: after a restart it would take new copies for lost ones.
- If the worker has had no writer since, and its set was named without this disk, the set is scattered and read again.
- A disk of another founding, whose copies could outrank a save in the present one, does not follow. Its agent stops, and asks for an empty state folder. It frees nothing, since the operator may have overruled the wrong founding.

## A disk without its record

This was the first rule. It now holds only for copies that [name no history](a-copy-names-its-history.md), and wherever it says that one is freed, the agent stops and asks.

[Such a disk](../bugs/fixed/old-disk-without-record-buries-saves.md) cannot say which history its copies are from. Its new record's file notes that until they are vetted, and meanwhile it answers for no scattered set. Only copies from a stay after the first can do harm.

- If the fleet's record has the last boot from this disk, as its incarnation record names that, the copies are of this history, and all are kept. That is the usual damage, and may strike a whole set at once.
- Otherwise the disk counts as lost. A copy that could outrank another is freed if its worker may have saved in this history. So is one whose worker the fleet lacks, unless the founding or a recovery has asked for this disk's copies.
- A copy that is kept may be the latest. If it is above its worker's present stay, the machine raises that worker's `moves`.

To exit with 8, as a disk with another founding's record does, lost: a disk that only lacks both small files would need an operator, and so would every disk of a fleet that has lost only its records. A further file that names the founding lost too: no disk of an earlier release has it, and it can be lost with the record.

The first version looked only at disks with no record at all. But damage further into the file leaves an earlier record, and a power loss can leave one that lags behind the copies. So every scanned copy that is above its worker's stay in the record is doubted. Mostly the record then catches up. Once the witnesses have confirmed that it will not, [the agent stops and asks](../bugs/fixed/unnamed-or-lost-stay-copies-bury-saves.md) if its worker has saved in this lineage, and otherwise the worker's `moves` are raised. If the record gives way to another founding's meanwhile, the disk counts as lost. The scan of a machine that waits for witnesses may end only after that, which a test showed.

It leaves these cases:

- A file `copies` is put back alone beside a later founding's record. That looks just like a record that lagged, and freeing such copies [deleted real saves](../bugs/fixed/vetting-deletes-whole-copies.md). The agent asks, unless [the record has that stay](../bugs/fixed/stay-made-twice-buries-saves.md).
- A machine that had joined comes back with a record that is cut short of a move, to a fleet that was founded again and then recovered. It is handed the new record before it starts, so its copy counts as the latest unless the worker has saved since that recovery. That was read, not seen.

## Options that lost

| Option | Why |
|---|---|
| A recovery raises every worker's `moves` past any that it can have lost | It evicts every worker, and makes each stay [late](../late-stays.md) |
| The record lists the lost stays, and stores set their copies aside | Both histories may have used one count. And with no save since, it hides the latest version |
| Every disk with a lost move refuses to follow | It would keep back all the other state that the recovery lacked |
| Any unsaved version of a running worker gets a writer, or any that is waited for | Such a version may be older than the lost stay, which it then deletes |
| Give each founding's workers other owners | Backups and copies from before the first entry go by owner |

## Why the simulator missed it

Its operator recovers on the machine that is furthest ahead. A set is named without a disk only if the recovery lacked that machine, or it came back empty first, and no random test stages that.
