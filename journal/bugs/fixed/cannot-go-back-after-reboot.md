# A machine in tight bounds that has rebooted cannot go back to the last release

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), in [the plan's floors](../../floors-in-the-plan.md), before they were released
- Promises: V3
- Test: `LeanMailboxes.HaveOneDeskUntilTheFleetCannotGoBack` in tests/sim/plan_floors_test.cpp
- Cost: such a machine has one desk until it boots at level 9

## How it showed

At 500 x 16 with default bounds, a machine was upgraded and rebooted. The old agent then refused its run folder: `agent_memory` was too small.

## Cause

The floors gave lean mailboxes a second desk. The last release knows them by their single desk, and otherwise allows them neither its slack nor a shared window for spills.

We had seen that, and had meant to make it a step in the changelog. But the manual promises that a fleet can go back until it is finalized.

## Fix

They get the second desk only where the record on disk is at level 9. A first boot has no record, and so makes one desk.

The test was seen to fail with that condition taken out.
