# After a plain restart of an agent with large states, it spins at full CPU and fetches of its workers hang for 23 to 46 s

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), leads2
- Promises: S11, S28
- Test: `SlowDisk.ALongScanDoesNotHoldUpFetchesThatOthersCanAnswer` in tests/sim/full_stores_test.cpp
- Cost: none

## How it showed

After a restart with large states, the agent spun and fetches of its workers took 23 to 46 s.

## Cause

It copied and hashed every waiting version after each step of the scan, before it asked for room. And it answered nothing until the scan ended.

## Fix

Room is asked for first. After half a second a scanning disk is passed over like a failing one. A fetch that cannot be sure without it still waits. The test failed before the fix and passes now, and the script and its control hold.
