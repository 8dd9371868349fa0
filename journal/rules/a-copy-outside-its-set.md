# A copy outside its set counts for nothing

## The problem

A worker's own machine answered for it with whatever its disk had, even outside the set. After most disks were rolled back past a move, and the move was made again, that disk's copy from the lost stay outranked later saves ([stay-made-twice](../bugs/fixed/stay-made-twice-buries-saves.md)). Nothing on any disk tells that copy from one that was published just before a power loss.

## The rule

It need not be told. A set that is named without this machine has all that this history saved, so the copy is unsaved in one history and stale in the other. Withholding it is right in both.

`judge_copy` is one pure function of the record and five facts, and `CopyJudge` enumerates it. The store asks it at the scan, before each answer and in `Dropping`. It needs no format, and holds at level 8.

| Trap | Closed by |
|---|---|
| "Before this boot" by era compares clocks | A copy is of this life only if its serial is in the range that this life reserved |
| A lagging record can hide membership | The machine answers `scanning`, never "none", and frees the copy only once its life is admitted |
| A power loss brings the freed copy back, by then in the set | It joins no set of that worker until the blanking is synced |
| A seal of a later term looks like a promise | Only a promise makes a mark whole. With a mere seal the copy is withheld and kept |

A mark of the first scan in the run folder was the other way to tell this boot's copies. It needs a new field in shared memory, and misses a disk that is swapped under a stopped agent.

## A machine that is written off

A write-off says that a disk is empty, so its sets may have been made again with nothing. If it returns, its copies may be the only ones. They used to be freed as outside their set. They are now set aside, show as unclaimed, and go only with `hearsay discard-unclaimed` or their worker's retirement.

## Cost

A moved worker's version that was never saved is lost if its machine boots while outside the set. Until that machine is admitted it gives nothing of that worker, even as unsure.

Whose a copy is (`store_owners`), and when to ask the operator (`strange_copies`), are still decided apart from the judge.
