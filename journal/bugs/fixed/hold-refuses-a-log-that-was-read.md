# `hold` refuses the stamp of a log that the worker has read

- Rank: 3
- State: fixed
- Found by: an independent tester (a model)
- Test: `Logs.CanBeHeldOnceTheyAreRead`
- Cost: none

## How it showed

S19, worker.hpp: `hold` fails with `invalid_argument` only "for itself or for a stamp that is above `knows(q)` and cannot be a published version". logs.md: "A commit is a version like any other". questions.md: "What a worker learns from [a question] becomes its own knowledge".

Three machines, no fault. w0 commits to its log. w1 reads that log to its end, and says that it keeps it, with `hold(w0, log->stamp())`.

Expected: `hold` succeeds, and `freshest(w0).keepers` names w1. Seen: `invalid_argument`, and `knows(w0)` is still nothing.

## Cause

A fetch ends in `note_fetched`, which raises `knows(q)` and lets the version be held. A log's reader never called it.

## Fix

It does so once it has found the commit.

Each test that is named above was seen to fail on 0b717b7d.
