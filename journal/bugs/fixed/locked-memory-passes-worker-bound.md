# Under `mlockall`, the library takes twice `worker_memory`

- Rank: 3
- State: fixed
- Found by: an independent tester (a model)
- Test: `Bounds.HoldInAProgramThatLocksItsMemory`
- Cost: `mlockall` does not keep the library's shared memory from swap

## How it showed

A worker's program calls mlockall(MCL_CURRENT | MCL_FUTURE), as services that must not be swapped do, then opens and commits one row to its log.

Expected: promise 5. The library adds less than `worker_memory`, 32 MiB, to the process.

Seen: it adds about 70 MiB as it opens, most of that in the run folder.

## Cause

After `mlockall(MCL_FUTURE)` the kernel fills each new mapping, holes and all, and refuses to drop its pages. The bounds rest on both.

## Fix

A file is mapped with no access, which fills nothing, and is unlocked before it is opened up. The library then added 1 MiB, against 71.

`mlockall(MCL_CURRENT)` after the opening still fills what is mapped by then, and no flag of a file's mapping prevents that. The manual says to call it first, or with `MCL_ONFAULT`.

Each test that is named above was seen to fail on 0b717b7d.
