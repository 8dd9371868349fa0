# After a boot, a copy of the fleet file in another folder starts its machine on an empty disk

- Rank: 1
- State: open
- Found by: the fixer of the guard, by reading. It was not run
- Test: none yet
- Cost: none

## How it shows

With the default, relative `state_dir`, an agent that is started from a copy of the fleet file elsewhere begins on an empty state folder. If every keeper of a state does so at once, that is surely denied, though the old folders have it.

[The guard](fixed/standby-takes-over-with-another-state-folder.md) refuses this only while the run folder lasts. After an agent of 0b717b7d, it also misses [a link that has changed](fixed/state-folder-guard-misses-a-symlink.md), unless the successor is a standby. An absolute `state_dir` avoids both.

## Cause

Only the run folder says where the last agent kept its state. Without it, the machine looks like one whose disk was replaced, which must start with no operator.
