# Where the plan leaves one desk, a frequent fetcher starves a snapshot that polls

- Rank: 2
- State: fixed
- Found by: an independent tester (a model)
- Test: `PlanFloors.ArePaidAtEverySizeThatTheDefaultBoundsHold` in tests/sim/plan_floors_test.cpp
- Cost: 180 KB of the agent

## How it shows

Plain use. S8: a snapshot can be resumed, and state.hpp: `next` "may then be called again". Promise 6 and S4.

Steps: three machines of 24 workers, with default settings. A program reads a snapshot from its own loop: it takes what has come,
with no wait, and looks again 200 ms later. Alone it has all 72 states in 0.6 s. Beside another client that fetches one state every
50 ms, it gets none at all. The default bounds leave one desk from 22 workers a machine in a small fleet, from 16 among 125 machines,
and from 11 among 500. A desk that was closed is never opened again, even if those workers leave (read).

## Cause

Cause (read): plan_memory drops desks down to one, for the sake of send buffers. Fetcher::long_desks is half of them, so 0, and the
lease is then 100 ms at most. The other client takes the desk, which voids the answers that wait on it.

CONTROL=1 has 16 workers a machine.

## Fix

[The plan pays for floors first](../../floors-in-the-plan.md), and one is two desks. A run folder that has only one keeps it until it is made again, and so does a machine within 180 KB of its least bound.

Compact mailboxes in tight bounds, as at 500 x 16, get the second only at a boot that finds the fleet at level 9, [so that it can go back](cannot-go-back-after-reboot.md). Until then [the bug remains there](../lean-mailboxes-have-one-desk.md).

The test cannot be built against the last release. It was seen to fail with the floors taken out of the plan.
