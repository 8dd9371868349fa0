# `freshest_all` with no options scans a column of the matrix for each subject, when the asker is a worker

- Rank: 3
- State: open
- Found by: an independent tester (a model), fixes to freshest
- Promises: B8, K35
- Test: tests/bugs/freshest-all-quadratic-for-worker.sh, expected to fail
- Cost: none

## How it showed

At 1,200 workers whose consumers share a machine, `freshest_all` took a worker 16 to 77 ms, and an observer about 1 ms. The answers were right.

## Cause

The asker has the place that is saved for a second machine, so for each subject the client searches the matrix for another, as [asker-displaces-outside-holder](asker-displaces-outside-holder.md) requires.

## Fix

Not tried, for lack of time. One pass over the rows' masks of known cells for each 64 subjects would skip nearly all of those cells.
