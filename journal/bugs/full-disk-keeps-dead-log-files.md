# A full disk never deletes the dead files of logs that would give it room

- Rank: 2
- State: open
- Found by: an independent tester (a model)
- Test: none yet
- Cost: none

## How it shows

Promise (docs/internals/formats/log.md: "a file that no head names goes within ten minutes"; src/protocol/tuning/logs.hpp: such files take no more room
than is still free; docs/reference/operations.md: "Repair needs no operator").

Steps: three machines. A worker rewrites its log, which leaves 400 MiB of dead files. Another program fills the rest of one machine's disk, and a second
worker publishes for the first time. Deleting the dead files would give logs and published state room again. They are never deleted, so nothing is saved.

CONTROL=1 leaves out that publish: the files then go within seconds, and saves go on.

## Cause

Cause (read): LogRemoval::tick removes a doomed file only while the store is not blanking. The blanks share a write with the version that needs a new
block of `copies` (Store::begin_write), so that write fails with ENOSPC each time, and on_failure makes the blanking due again.
