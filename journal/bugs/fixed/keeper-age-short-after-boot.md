# On a machine that has rebooted, no keeper's age is longer than the machine's uptime

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), knowledge
- Promises: L1, S33
- Test: `CrowdedKeepers.AnAgeCanBeLongerThanTheAskersUptime` in tests/sim/crowded_keepers_test.cpp
- Cost: none

## How it showed

A hold of 17 s ago had a reliable age of 2.5 s on a machine that had rebooted.

## Cause

`Keeping::since_ms` was unsigned, and instants before the boot are negative.

## Fix

It is signed, as a holder's is. The test failed before the fix. The script and its control hold now. Simulated machines boot with an uptime of up to months, which hid it; the test starts one at a second.
