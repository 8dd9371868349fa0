# `restore` replaced the newer state of a name that had joined again

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), whose part was the operator's tools
- Promises: W3, S1
- Test: `test_a_backup_replaces_nothing_of_a_later_worker_of_that_name`
- Cost: an older backup replaces a joined worker's version only with `--unchecked`; earlier releases refuse a backup that has joined workers

## How it showed

A worker was backed up, retired, joined again and saved. `restore` then gave it the old state, and exited with 0.

## Cause

A line was matched by name, and its stamp compared with that of another worker, whose moves begin anew.

## Fix

A joined worker's line has its public id, under the checksum. With another id its stamp counts for nothing. The owner would outlast a change of id in a recovery, but clients are not told it. The id alone [was not enough](restore-buries-namesake-after-recovery.md).
