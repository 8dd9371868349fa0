# A stopped `log append` counts as crashed, and an asyncio `append` may never yield

- Rank: 3
- State: open
- Found by: an independent tester (a model)
- Test: none yet
- Cost: none

## How it shows

- SIGTERM leaves the worker of `hearsay log append` listed as crashed.
- By reading: an asyncio `append` that never has to wait lets no other task run.
- By reading: `hearsay_worker_ready` catches no exception, and can allocate for a reply.
- Go's `Commit` can wait for 10 ms behind an `Append` that waits for room.

## Cause

The command catches no signal. A yield in `append` would let another task commit between two appends that had never been parted, so it was left. Go's first waiter holds the log for [one slice](fixed/go-log-calls-ignore-their-context.md).
