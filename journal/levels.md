# Upgrading without a stop

Every release up to 0.5.0 stopped the fleet.

| Option | Why not |
|---|---|
| Each link agrees on a version | Relays pass records on unread, and a disk must stay readable by the release before |
| Raise the level as soon as every agent can follow | The last restart of a rollout would end the way back |
| **The record holds a level, and the operator raises it** | Chosen |

`finalize` refuses while a machine is unheard, since that one may have gone back.

Shared memory has no level. A worker may stay open for months, so nothing can wait for the last old one. It grows only into spare words and new files.

There is no second release to test against. `tests/upgrade/make-next` makes one from the source, so the test shows that the means work, and not that a later format is right. Run it between the two real builds before each release.

## The level of a new fleet

Level 8 is the first real raise. A record began at level 7, so a new fleet would have lacked all of level 8 until someone ran `finalize`.

| Option | Why not |
|---|---|
| A `level` in the fleet file | Old workers parse that file, and a file that is written by hand would lack it |
| Raise it unasked once every machine has declared | A machine that is listed but not yet started holds it back |
| A field in the founding | A new format of the record, for one number |
| **The first entry raises the level just before it founds the fleet** | Chosen. While the record lists no machine, none is behind, so the rule for raising stays as it is, and an agent of level 7 reads the entry alike |

The cost: an old agent in a new fleet stops, with the advice to upgrade it. An agent shows level 7 until it has the record.
The simulator founds one seed in four at level 7, and finalizes half of those amid their faults.
