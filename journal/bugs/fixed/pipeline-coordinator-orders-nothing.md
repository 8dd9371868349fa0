# Pipeline: the coordinator never orders a restart after a quick reboot, or if it was lost with the same machine

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), whose part was a user's real work
- Promises: O8
- Test: `test_the_coordinator_orders_a_start_after_a_reboot` and `test_a_coordinator_that_never_heard_a_machine_orders_a_take_over` in tests/cli/test_pipeline_hand_overs.py
- Cost: a take-over is ordered about a second later

## How it showed, and its cause

**Takes** An ordinary fault: a spot machine with the coordinator and an aggregator vanishes, and the coordinator starts on a new machine (`LATE=1`). Or a machine is back before `-give-up`.

**Promise** O8, README: the coordinator "orders restarts".

**Seen** No order in 30 s, while `silent` there lists the aggregator: as `never_started` in 3 of 3, and as `machine_unheard` for an unknown time in 3 of 3. If the machine stays off and the coordinator runs on, it orders a take-over: 2 of 2.

**Cause** (read) `orderFor` (coordinator.go) has no case for `CauseNeverStarted`. It also passes over `UnknownAge`, which a machine that joined or booted after the loss keeps for good.

**The finder's idea for a fix** Order `start` for a member that has been `never_started` for a few seconds. Count `-give-up` from when the coordinator first saw an unknown age.

## Fix

The coordinator times each trouble from when it first saw it, and no longer reads its age. `never_started` is such a trouble.
