# Each open log maps 132 MiB more than the manual's address space allows

- Rank: 3
- State: fixed
- Found by: an independent tester (a model)
- Test: `Logs.MapOnlyTheirOwnRing`
- Cost: none

## How it showed

A worker is given the address space that the manual's Sizing asks for, 128 MiB above its program's own, and opens its log.

Expected: it opens, and a commit is saved. The manual says that a writer takes 2 MiB of `worker_memory`.

Seen: `open_log` fails with `io`, since it maps 132 MiB more. Each further log that the handle has open maps as much again.

## Cause

Each open log mapped the whole room, with the areas of all 128 rings: 132 MiB of addresses.

## Fix

A log maps the room's header, and a writer its own ring. Readers already copied from the file, and never touched the mapping.

Each test that is named above was seen to fail on 0b717b7d.
