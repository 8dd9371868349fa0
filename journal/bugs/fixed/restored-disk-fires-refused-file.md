# A disk that is put back from a backup makes the retirements of a file that was refused since

- Rank: 1
- State: fixed
- Found by: the author of [the fix for an empty disk](replaced-disk-fires-refused-file.md), by reading, and then staged
- Promises: R4, S1
- Test: `test_a_disk_from_a_backup_does_not_make_what_was_refused`, and `test_an_old_file_that_is_edited_beside_a_stopped_agent_writes_a_machine_off` for what must still work
- Cost: a file that was installed or edited while its agent was stopped retires a worker only if it is up to date. Each file that passes costs a synced write

## How it showed

A file that retired m3 with its workers was refused, and stayed installed while the ground for that went. The machine then started with a state folder from before the refusal, and a worker's saved state was deleted, in 2 of 2 runs. With its own disk, it held.

## Cause

That disk has verdicts, but not this one. Like a machine that was off when the file came, it finds a file that contradicts nothing, and cannot tell it from one that was edited while its agent was stopped.

## The first attempt

Every start was made to go on as after a refusal, so that only a file that is up to date retires anything. With that the script holds. But a retirement and write-off of a dead machine, made while the local agent was stopped, were then refused merely because another host had added a worker. Without it they were made. That is ordinary use in an outage, so it was undone.

## Fix

The verdicts also have the last text that passed. If an agent starts with another, and that is out of date, it may retire no worker, which is what deletes saved state. That also protects a machine that was off while the others refused the file.

Such a file that retires or writes off only machines is still judged as a new one, since a fleet needs that in an outage.
