# While a rebooted machine catches up, a reliable `silent` by state lists its closed optional workers

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), breaking fixes
- Promises: K2, L15
- Test: `PresenceOfAWorker.AnOptionalOneThatClosedStaysExcusedWhileItsMachineCatchesUp` in tests/sim/presence_test.cpp
- Cost: none

## How it showed

For 50 ms after the boot, or 0.5 s with another machine down, such a worker was listed as `machine_unheard` while `presence` said `closed`. It was never released.

## Cause

[An earlier fix](state-flag-late-after-boot.md) lists the workers of an agent that cannot yet judge whose state is heard. It gave them all that cause, whatever was known of them.

## Fix

Such a machine counts just as one that is unheard, so a known cause is kept. The test failed before the fix.
