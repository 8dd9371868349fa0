# Beside about 20 idle workers, a log is saved a hundred times more slowly

- Rank: 2
- State: fixed
- Found by: an independent tester (a model)
- Test: `PlanFloors.KeepLogsFromCrawlingAndAStallFromDroppingPieces` in tests/sim/plan_floors_test.cpp
- Cost: up to 1.9 MiB of the agent

## How it shows

Promise (docs/reference/logs.md): a log is copied "at about three quarters of the link's rate, and up to 400 MB/s". docs/reference/limits.md: the default
bounds hold 40 workers on a machine of a small fleet.

Steps: three healthy machines with default settings, and disks whose syncs cost nothing. One worker saves 16 MiB. Then 22 idle workers join its machine,
and it saves 16 MiB again, which now takes about a hundred times as long: 1.3 MB/s. Sixteen workers that all have logs open do the same.

CONTROL=1 has 8 idle workers.

## Cause

Cause (read): LogStore::stretch_pages is a twelfth of Store::lendable_bytes, which comes from the cache that share_out_heap makes of what the mailboxes
leave. Past about 20 workers that is nothing, so each job of the disk, with its sync, and each answer to another machine has a page or two.

## Fix

[The plan pays for floors first](../../floors-in-the-plan.md). Stretches have 1.5 MiB that the store's index cannot take, so they are 32 pages long at least. Within about 6 MiB of its least bound a machine gets only a part of that.

Beside 22 idle workers, 16 MiB now take 0.17 s, against 0.06 s alone. Sixteen logs save as much as eight.

The test cannot be built against the last release. It was seen to fail with the floors taken out of the plan.
