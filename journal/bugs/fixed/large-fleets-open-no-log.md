# With default bounds, most fleets of over 5,000 workers can open no log

- Rank: 2
- State: fixed
- Found by: an independent tester (a model)
- Test: `PlanFloors.ArePaidAtEverySizeThatTheDefaultBoundsHold` in tests/sim/plan_floors_test.cpp
- Cost: 2 MiB of each bound, which comforts had

## How it shows

Plain use. J9: a writer takes 1 MiB of `agent_memory` and 2 of `worker_memory`. J4: any worker or observer can read a log.

Steps: a file of 1,000 machines of 8 workers, with default settings. Three machines run, which are its witnesses. `fleet check` says
that 212 of 256 MiB and 22 of 32 MiB are needed. Yet no log can be opened or read: `no_room`. By `plan_memory` that is so on every
machine of most fleets above 5,000 ids, however high `agent_memory` is, and for 500 x 16 in the advised 512 MiB. So a fleet that
grows past that keeps its logs where nothing can read them or back them up, until `worker_memory` is raised: here to
40 MiB, since 36 are not enough, and among 2,000 machines past 48.

## Cause

Cause (read): it is not the rounding of `agent_memory` that stops logs at 28 workers a machine. plan_memory spends all of `worker_memory`
on contacts and on the mapping of the view. For `kWorkerLogBytes` it takes back only send blocks, which yield 1.8 of those 2.1 MiB.

CONTROL=1 lists 500 machines.

## Fix

[The plan pays for floors first](../../floors-in-the-plan.md), and one is a log with its reader, in both bounds. `fleet check` warns where that does not fit.

The test cannot be built against the last release. It was seen to fail with the floors taken out of the plan.
