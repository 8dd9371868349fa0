# A crash loop stays listed for five minutes after the worker has moved, or its machine has rebooted

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), the operator's tools
- Promises: T21, H19, H26
- Test: `HealthOfAFleet.ACrashLoopEndsWithAMoveOrAReboot` in tests/sim/health_test.cpp
- Cost: none

## How it showed

A worker crashed three times, was moved, and ran well. Every machine listed the loop under the new machine's name, and the alert fired for that one. After a reboot, every machine but its own listed it.

## Cause

A new home or a new boot has nothing to tell, so it sends no report, and the last one stayed. The other parts of a report lapse with their incarnation, but crashes outlive those on purpose.

## Fix

The reader lists a loop only while the worker's count of restarts has not begun again, and its last crash is of the stay and the boot of the worker's latest start. The second alone did not cover the time before that start. An old home that still speaks for the worker withdraws the loop itself. The test failed before, and the script and its control hold.
