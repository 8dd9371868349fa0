# A disk that is full or fails only for logs is not named by `hearsay health`

- Rank: 3
- State: open
- Found by: an independent tester (a model), by reading
- Test: none
- Cost: none yet

## The cause

`StateService` sets `failing_disks` from the file of copies and the record's file alone. Logs stop 256 MiB before the disk is full, so those two still work when it refuses every page. Other machines and `health` then do not learn that the disk is the cause.

## What shows it meanwhile

That machine's agent logs an error, and `hearsay_copy_disk_failures_total` rises. A writer on it is told of the disk when its `append` or `wait_for_copies` times out. Nothing that was saved is lost.

## What a cure needs

Setting the same flag would also take the machine out of the sets of published state, which it can still keep. So it probably needs a flag of its own in a sign of life, from level 8.
