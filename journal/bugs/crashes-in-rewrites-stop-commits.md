# After several crashes late in a rewrite, a log takes no commit until one is done in one go

- Rank: 2
- State: open
- Found by: an independent tester (a model), on real programs
- Test: none
- Cost: none yet

## How it showed

A program rewrote its log a little with each commit. Its state was half of `log_quota`, and it was killed late in three rewrites in a row. From then on, every incarnation's `commit` failed with `too_large` during its rewrite. Nothing that was saved was lost, and the log could still be read.

## The cause

A successor does not know where an unfinished rewrite began, so it starts again, and each crash leaves up to one more copy of the state in the log. `LogWriter::head_to_commit` refuses a head of over twice the quota, or of over 120 runs. Only `end_rewrite` brings it back under those, and a program that commits on the way never gets there.

## What was done

Only the words. The error and [the manual](../../docs/reference/logs.md#keep-it-short) say to do a rewrite in one go if it is due as the log opens. Raising `log_quota` lifts the first bound too. The example always rewrites in one go.

Some bound must stop a log that only grows. A cure might keep the start of a rewrite in the head, so that a successor could finish it. That changes the head's format, and the program would have to save how far it had got.
