# At some sizes that `fleet check` passes, no log opens

- Rank: 2
- State: fixed
- Found by: an independent tester (a model)
- Test: `PlanFloors.ArePaidUnderEveryBoundThatIsNotWarnedOf` in tests/sim/plan_floors_test.cpp
- Cost: 2 MiB of each bound, which comforts had

## How it shows

Promise (S1, J9; running.md, logs.md): `fleet check` says what memory bounds a fleet needs, and saved state survives any change that
`--after` allows. A log's writer takes 1 MiB of `agent_memory`.

Steps, with default settings and no fault: three machines of 27 workers, of which only w0 ever runs. It saves a log. The operator adds one
worker to each machine, which `fleet check --after` allows, with 72 MiB to spare by its own figure. m0 is rebooted when `--safe-to-stop`
says yes. Now no log opens there: w0 cannot resume, and gets `no_room`. With 29 workers, eight logs open. 35 fails as 28 does.
Raising `agent_memory`, as the error advises, can do the same: with 8 workers, 84 MiB has room for four writers, and 87 for none.

## Cause

Cause (read): plan_memory (src/protocol/common/memory_plan.cpp) gives a new run folder the largest mailboxes that fit, and keeps nothing
back for logs. `has_room_for_logs` gets what that rounding happens to leave, and `fleet check` does not look at it.

CONTROL=1: two workers are added to each machine.

## Fix

[The plan pays for floors first](../../floors-in-the-plan.md), so the first log no longer lives on what rounding leaves. Further logs still take their room from send buffers, and are refused while those are full.

The test cannot be built against the last release. It was seen to fail with the floors taken out of the plan.
