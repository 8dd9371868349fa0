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
