# Each open log maps 132 MiB more than the manual's address space allows

- Rank: 3
- State: open
- Found by: an independent tester (a model)
- Test: none yet
- Cost: none

## How it shows

A worker is given the address space that the manual's Sizing asks for, 128 MiB above its program's own, and opens its log.

Expected: it opens, and a commit is saved. The manual says that a writer takes 2 MiB of `worker_memory`.

Seen: `open_log` fails with `io`, since it maps 132 MiB more. Each further log that the handle has open maps as much again.

## Cause

Cause: `RoomVisit::try_map_room` maps the areas of all 128 rings, though a writer uses one, and a reader none.

CONTROL=1 publishes a value instead.
