# A disk that is full or fails only for logs is not named by `hearsay health`

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), by reading
- Test: `test_health_names_a_disk_that_refuses_only_logs` in tests/cli/test_logs.py
- Cost: one flag in a sign of life

## The cause

`StateService` set `failing_disks` from the file of copies and the record's file alone. Logs stop 256 MiB before the disk is full, so those two still work when it refuses every page. Other machines and `health` then did not learn that the disk is the cause.

## The fix

That flag would also take the machine out of the sets of published state, which it can still keep. So there is another, which only informs: it is set while the logs' disk hangs, or for 10 s after it has refused a write. `hearsay health` on any machine names the disk and exits with 1, and `hearsay_peer_disks_failing` counts it.
