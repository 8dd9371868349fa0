# One paused worker's queue fills the disk so far that other workers' logs save nothing

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), on real programs
- Test: `DiskRoom.*` in tests/runtime/log_files_test.cpp
- Cost: that of backlog-deadlocks-log-saves

## How it showed

A paused worker's queue filled the disk, and another worker's commits stopped while values still saved.

## The cause

That of [backlog-deadlocks-log-saves](backlog-deadlocks-log-saves.md).

## The fix

The same.
