# After several crashes late in a rewrite, a log takes no commit until one is done in one go

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), on real programs
- Test: `LogQuota.StopsNoCommitAfterManyUnfinishedRewrites` in tests/runtime/log_test.cpp, and the planted bug `fold_skips_a_run`
- Cost: only the disk bounds a log whose every rewrite is cut short

## How it showed

A program rewrote its log a little with each commit. Its state was half of `log_quota`, and it was killed late in three rewrites in a row. From then on, every incarnation's `commit` failed with `too_large` during its rewrite. Nothing that was saved was lost, and the log could still be read.

## The cause

A successor does not know where an unfinished rewrite began, so it starts again, and each crash leaves up to one more copy of the state in the log. `LogWriter::head_to_commit` refused a head of over twice the quota, or of over 120 runs. Only `end_rewrite` brought it back under those, and a program that commits on the way never got there.

## The fix

Both bounds on a commit are gone.

- **Size.** Only appends are bounded: by the quota, or during a rewrite by a quota of its own. So a log still grows only while rewrites are begun, by what each appends before its crash, and the first that ends frees it all.
- **Runs.** A writer that finds the head full copies the later half of the runs into its own as the log opens, record for record. The program takes no part. `hearsay log append` had its own way to do that, which is deleted.

| Option | Verdict |
|---|---|
| Keep the start of a rewrite in the head, so that a successor finishes it | Each program would have to save how far it had got. One that did not would be stuck as before |
| A second stream for rewritten rows, named only once it is whole | It would bound the disk too, but needs another call in four languages, and helps only those who use it |
| Copy just the last run | Every later start would copy it again, however large |
