# One paused worker's queue fills the disk so far that other workers' logs save nothing

- Rank: 2
- State: open
- Found by: an independent tester (a model)
- Test: none yet
- Cost: none

## How it shows

w0 is paused, and w1 sends to it until its queue has filled m0's disk of 400 MiB. w3, which is also on m0, only commits to its log, and w6 there only publishes.

Expected: promise 6. A stopped worker holds up only its own channels, and other workers on its machine go on.

Seen: w3 saves nothing more until w0 has read its queue, while w6 goes on saving.

## Cause

Cause: a spill may take the disk down to 64 MiB (`SpillFiles::kSpareBytes`), and logs refuse to write below 256 (`LogFiles::kLeftFreeBytes`). A commit must first be synced on its own machine.

CONTROL=1 ends the backlog after 64 MiB.
