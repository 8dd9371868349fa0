# A slow disk under several busy logs counts as hung, and nothing is saved

- Rank: 2
- State: open
- Found by: an independent tester (a model)
- Test: none yet
- Cost: none

## How it shows

Promise (docs/promises.md: "while any disk is ... slow"; 7; docs/reference/logs.md: "commit often"): a slow disk costs time. Commits are still saved.

Steps: five machines. Eight workers on one of them each commit 100 bytes four times a second, and do not wait in between. A sync takes 150 ms on that
machine's disk, which is otherwise sound. No commit is saved for as long as they go on, and `wait_for_copies` says "this machine's disk fails: its agent's
log says how". That log says nothing. Sixteen workers do much the same at 50 to 80 ms. CONTROL=1 has four workers on the same disk. Needs libfuse3-dev.

## Cause

Cause (read): LogStore::begin_writes gives the disk one job of up to 16 files, which LogFiles::write syncs one after another. LogStore::is_hung holds
the whole job against `disk_timeout` (1 s). So every job "hangs": LogGate::review gives up every head, LogStore::serve fails every queued read, and
PageAnswers::answer refuses every ask. The rings are still drained, so the next job is as long.
