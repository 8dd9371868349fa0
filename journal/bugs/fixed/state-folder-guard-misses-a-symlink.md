# The guard of an agent's state folder is passed by a link that has changed

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), who tried to break a fix
- Promises: promise 8
- Test: `test_nor_does_a_link_that_now_leads_to_a_copy`
- Cost: none

## How it showed

Agents ran from `current/fleet.toml`. A deploy stopped them, pointed that link at a copy, and started them. All served from empty folders, and a saved log was surely empty.

## Cause

[The guard](standby-takes-over-with-another-state-folder.md) went by the path in `setup`, which led through the link to the new folder.

## Fix

Each agent notes the real path in its run folder, as `kept-in`. A device and an inode would not tell where to look for the old state, and so would refuse a disk that was really replaced. After an agent of 0b717b7d there is no such note, and only a standby sees through a link.

The test was seen to fail on the build before the fix.
