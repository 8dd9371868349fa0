# A copy names its history

## The problem

Stamps rank by moves. Another founding counts those afresh, and a recovery can lose one, so an old copy can pass for newer than a later save. Only the record beside a copy said where it was from. With that lost, [the first rule](a-lost-stay-outranks-no-later-save.md#a-disk-without-its-record) guessed, and freed what might bury a save. Three fixes in a row each freed real saves in some other case.

## The rule

**Nothing is freed because of where it may be from.** From level 8, a copy from any stay but a worker's first names its founding and the count of recoveries. No stamp is below those of a first stay, so those need no name.

| The copy names | And | It is |
|---|---|---|
| The record's history | | Used, whatever the disk has lost |
| Another | It could outrank a save, and its worker may have saved since | Set aside, and counted as unclaimed |
| Another | Otherwise | **Taken over**: written again under the present name |
| Any | There is no record yet | Set aside until there is |
| None | The first rule would have freed it | Kept. The agent exits with 8, and asks |
| None | Otherwise | Taken over, once the fleet is at level 8 |

- The verdict needs only the label and the record, so no restart forgets it. It is made before a copy enters the index, where four old incarnations would outlive a real save.
- A copy that was used but not taken over would be set aside at its worker's next save, with every version that the save does not replace. So a machine joins no set of a worker until that worker's copies are taken over. That guard was found by reading, and no test fails without it: the disk also answers for no scattered set meanwhile, unless it is failing.
- Before an agent stops to ask, its record's file notes the doubt. The old record that raised it may be gone by the next start.
- The operator moves the state folder aside, or makes a file `keep-copies` in it. The next start removes that file, and counts the copies as this history's.

## Options that lost

These were argued, and not built.

| Option | Why |
|---|---|
| Set unnamed copies aside too, and count as away for their workers | Nothing on the disk tells them from later ones at the next start. If a whole set did so, only an operator could end it anyway |
| Ask the set's other members | An emptied disk and one that never had the copy give the same answer |
| One block that names the whole file's founding | One damaged block loses it, and a file may have copies of two histories |
| The record's file lists the foundings whose copies it has accepted | It is lost with the record, which is the case in point |
| Name the lineage | Two recoveries on either side of a cut would set each other's saves aside, where today the later stamp wins |

## Cost

- After a recovery, and once after `fleet finalize`, each disk reads and writes its copies of moved and joined workers once, many to a sync.
- A disk that was written off and returns after a recovery has unclaimed copies, where it used to free them.
- Below level 8, a disk that has lost both `record` and `incarnations` may need its operator.
- A named block has only 32 bits each for the fleet and the founding.
