# A worker that retires before its log is read fails the backup

- Rank: 3
- State: fixed
- Found by: an independent tester (a model)
- Promises: W1, J13
- Test: `test_a_worker_that_retires_before_its_log_is_read_has_no_state`
- Cost: none

## How it showed

Short jobs kept logs and retired. Eight or more of ten runs of `snapshot --out` exited with 4.

## Cause

Logs are read last, and `unknown_worker` from that read counted as out of reach.

## Fix

Such a worker is written as having no state, as it is for published state.

Each test that is named above was seen to fail on 0b717b7d.
