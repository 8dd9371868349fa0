# After a recovery, a successor's save fails with `io` for pages that are not lost

- Rank: 1
- State: open
- Found by: an independent tester (a model)
- Test: none yet
- Cost: none

## How it shows

J8, logs.md: `io` from `wait_for_copies` means that "this machine has lost records that were not yet saved". J5: a saved commit's pages stay readable.
operations.md, "Recovering the fleet": a worker goes on from its saved state once the disks that may have it are back.

Seven machines whose disks take 30 ms to sync a file that has grown (needs libfuse3-dev), and eight workers on m0 with saved logs. m0 and two other witnesses lose power. The operator runs
`fleet recover`, moves the workers with --force to a machine that has no copy, and then the three return. Each successor waits in `open_log`,
reads its log to the end, appends and commits.

Expected: each saves. Seen: `wait_for_copies` fails with `io`, "no machine has some pages of this version of the log", just after it has read them all.
Nothing is lost, and the next start succeeds. CONTROL=1: the successors start 5 s after that.

## Cause

Cause (read): after a recovery a set is scattered and has no members. `PagePulls::get` (src/protocol/state/page_pulls.cpp) asks only `set.members()`, the home
and a hint, which for the worker's own head is this machine. So it ends as `lost`, and `LogRings::follow_heads` ends the ring for good.
