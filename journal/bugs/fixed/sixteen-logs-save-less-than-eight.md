# Sixteen logs on a machine save far less in all than eight

- Rank: 2
- State: fixed
- Found by: an independent tester (a model)
- Test: `PlanFloors.KeepLogsFromCrawlingAndAStallFromDroppingPieces` in tests/sim/plan_floors_test.cpp
- Cost: up to 1.9 MiB of the agent

## How it shows

Expected: a save costs only what was appended (J2), and a default machine holds 40 workers.
On one machine 8 workers, and then on another 16, commit 16 MB a second in all, each waiting for its saves. The disks are in memory.
The bar is that the 16 get half as much saved as the 8. CONTROL=1 has 8 both times.

## Cause

Cause (read): from 14 workers share_out_heap (memory_plan.cpp) has little to spare for the store, so Store::lendable_bytes and
LogStore::stretch_pages collapse, and pages move a few at a time. Idle workers do the same, and nothing is logged.

## Fix

[The plan pays for floors first](../../floors-in-the-plan.md). Stretches have 1.5 MiB that the store's index cannot take, so they are 32 pages long at least. Within about 6 MiB of its least bound a machine gets only a part of that.

Beside 22 idle workers, 16 MiB now take 0.17 s, against 0.06 s alone. Sixteen logs save as much as eight.

The test cannot be built against the last release. It was seen to fail with the floors taken out of the plan.
