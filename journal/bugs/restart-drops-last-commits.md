# On a slow disk, a clean restart drops last commits that nobody waited for

- Rank: 1
- State: open
- Found by: an independent tester (a model)
- Test: none yet
- Cost: none

## How it shows

Promise (docs/reference/state.md): "A move, a restart or a `leave` hands on the last version even if nobody waited for it, unless no replica set can be
made or the machine's disk fails." A commit "is a version like any other" (docs/reference/logs.md).

Steps: three machines. A sync takes 50 ms on one disk, which never fails. Eight workers there open their logs, make three small commits, and close
cleanly, as in a deploy. Five seconds later their successors open. Most lack all three commits, and no call or log line has told of it.

CONTROL=1 does the same with `publish` and `resume`. Needs libfuse3-dev.

## Cause

Cause (read): a run's first write takes three syncs (LogFiles::write, sync_names), and one job has those of all the workers. That passes `disk_timeout`,
so LogStore::is_hung, and LogGate::review gives the heads up as `unable`. LogRings::follow_heads turns that into `disk_fails`, on which
LogRings::review frees the ring of a worker that has closed with its pages unwritten, and Publications::hold_head drops the head.
