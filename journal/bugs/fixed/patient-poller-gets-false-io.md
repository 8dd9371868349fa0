# A reader that polls a log every 2.5 s gets no record, and then a false `io`

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), on real programs
- Test: `SeldomPolledLog.*` in tests/sim/log_disks_test.cpp
- Cost: none

## How it showed

`next`, polled every 2.5 s, gave no record of a small log, and then `io`.

## The cause

That of [seldom-polled-log-is-never-read](seldom-polled-log-is-never-read.md).

## The fix

The same.
