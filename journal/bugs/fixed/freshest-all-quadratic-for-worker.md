# `freshest_all` with no options scans a column of the matrix for each subject, when the asker is a worker

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), fixes to freshest
- Promises: B8, K35
- Test: `AllSubjects.CostAWorkerLittleMoreThanAnObserver` in tests/sim/exclusions_test.cpp
- Cost: that runner-up is the best of the first eight that are found, and no longer of all

## How it showed

At 1,200 workers whose consumers share a machine, `freshest_all` took a worker 16 to 77 ms, and an observer about 1 ms. The answers were right.

## Cause

The asker has the place that is saved for a second machine, so for each subject the client searches the matrix for another, as [asker-displaces-outside-holder](asker-displaces-outside-holder.md) requires.

## Fix

One pass over the rows' masks of known cells serves 64 subjects, and only those cells are read. Where everyone knows the subject, the search ends after eight.

In the script that showed it, a worker and an observer now both took 1.9 ms.
