# `--safe-to-stop` says yes while a retired machine has a worker's last commit alone

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), on real programs
- Test: `LongCopy.*` in tests/sim/last_commits_test.cpp
- Cost: a machine is not safe to stop while a commit of its own has waited a second for its pages

## How it showed

A worker moved to a machine with no copy of its log, committed and closed. It was moved back, and the machine retired. `--safe-to-stop` said yes within a second. The commit was lost, and the worker could not open without `--force`.

## The cause

A head enters the store only once its machine has the whole log, and waits in its mailbox meanwhile. The advice counted the store alone.

## The fix

`copies_lacking` counts each worker whose last version is only in its mailbox, once it has ended or its commit has waited a second. `copies_awaited` counts a retired machine that has yet to release a worker. Both were already obstacles, so an older command gets the right answer too.
