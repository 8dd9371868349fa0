# A disk that is put back from a backup makes the retirements of a file that was refused since

- Rank: 1
- State: given up
- Found by: the author of [the fix for an empty disk](replaced-disk-fires-refused-file.md), by reading, and then staged
- Promises: R4, S1
- Test: tests/bugs/restored-disk-fires-refused-file.sh, expected to fail
- Cost: none

## How it showed

A file that retired m3 with its workers was refused, and stayed installed while the ground for that went. The machine then started with a state folder from before the refusal, and a worker's saved state was deleted, in 2 of 2 runs. With its own disk, it held.

## Cause

That disk has verdicts, but not this one. Like a machine that was off when the file came, it finds a file that contradicts nothing, and cannot tell it from one that was edited while its agent was stopped.

## The attempt

Every start was made to go on as after a refusal, so that only a file that is up to date retires anything. With that the script holds. But a retirement and write-off of a dead machine, made while the local agent was stopped, were then refused merely because another host had added a worker. Without it they were made. That is ordinary use in an outage, so it was undone.

A narrower rule was not built: to ask this at a start only of a file that retires workers, and that this machine has not let pass before.

Until then, replace a refused file by that of `hearsay fleet show`. `hearsay_files_refused` is above 0 for as long as one is installed.
