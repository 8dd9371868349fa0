# An old joined machine that boots with `--join` skips the guard against old disks

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), whose part was the operator's tools
- Promises: S1, S2
- Test: `SuchADiskStaysOutIfItsMachineJoins` in tests/record/recoveries_test.cpp
- Cost: none

## How it showed, and its cause

After a recovery had overruled the old founding, every sure fetch gave the old version: 5 of 5. `find_outranked` was asked only of a record that a neighbour brought, and not of the one in a member's welcome.

## Fix

`take_given_record` asks it too, and the agent exits with 8. The test failed without the fix, and the finder's script holds with it.
