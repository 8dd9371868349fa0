# Under `mlockall`, the library takes twice `worker_memory`

- Rank: 3
- State: open
- Found by: an independent tester (a model)
- Test: none yet
- Cost: none

## How it shows

A worker's program calls mlockall(MCL_CURRENT | MCL_FUTURE), as services that must not be swapped do, then opens and commits one row to its log.

Expected: promise 5. The library adds less than `worker_memory`, 32 MiB, to the process.

Seen: it adds about 70 MiB as it opens, most of that in the run folder.

## Cause

Cause: mlockall(2) faults in each later mapping, holes and all, and the bounds rest on the files being sparse.

CONTROL=1 adds MCL_ONFAULT, which locks only the pages that are touched.
