# A small disk is filled with a log and emptied again for ever, which stops its own workers' saves

- Rank: 2
- State: open
- Found by: an independent tester (a model)
- Test: none yet
- Cost: none

## How it shows

Promise (docs/promises.md 6; docs/reference/operations.md): a machine with a full disk is replaced, and one worker's trouble holds up no other.

Steps: six machines on links of 200 Mbit/s, and a log of 150 MiB. A machine outside its set has room for only 120 MiB of logs, and a worker `own` with
a tiny log. A member loses power, and the set is repaired elsewhere. From then on the small machine copies the log until it is full, deletes it, and
begins again, for ever. That takes over half of the link of the log's machine, and the 100 KiB saves of `own` stop for up to 6 s whenever the disk is full.

CONTROL=1 gives that machine a large disk.

## Cause

Cause (read): as in two-small-disks-stop-saves.sh. After `refusal_rest` (2 s at most), SetUpkeep takes it for the better member again, and rehearses.
