# After `fleet finalize`, a standby of the old release still stands by, and exits when it should take over

- Rank: 3
- State: open
- Found by: an independent tester (a model)
- Promises: that a standby says why it could not start, and that `fleet finalize` refuses while a machine has the old release
- Test: none yet
- Cost: none

## How it shows

Every agent has been upgraded from 0b717b7d, and one has a standby of that release, to go back. `fleet finalize` exits with 0. When the agent stops, the standby prints `serving`, and exits with 3. The machine has no agent until the new one is started again.

## Cause

A standby checks the level as it gets ready, and again only if its files change. `fleet finalize` asks agents, and not standbys. For this pair of releases only the new agent can help, by refusing while its standby's lock is held.
