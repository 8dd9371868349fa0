# The least `agent_memory` that `fleet check` gives for requests is too small

- Rank: 2
- State: fixed
- Found by: an independent tester (a model)
- Test: `LeastBounds.AreEnoughBesideTheFilesOtherBound` in tests/sim/plan_floors_test.cpp
- Cost: none

## How it shows

Plain use. operations.md, Sizing: "`hearsay fleet check` says the least bounds for a fleet".

Steps: take the `agent_memory` that `fleet check` gives under WITH URGENT MESSAGES AND REQUESTS for 24 x 27, and leave the other
settings at their defaults. An urgent send then fails with `bad_config`, and `fleet check` says that the least is 3 MiB more,
right under a table that still gives the first figure.

## Cause

Cause (read): `least_bounds` in memory_plan.cpp computes both figures with `worker_memory` at its least too, but the agent's cost
rises with `worker_memory`. `check_side_tracks` and `plan_memory` use the file's own.

CONTROL=1 adds 8 MiB.

## Fix

Each figure is now found beside the file's own value of the other bound.

Further desks no longer count against side tracks either, and those were what grew with `worker_memory`. That alone passes the test, which was seen to fail only with both changes undone.
