# Two files that mark different witnesses found no record

- Rank: 2
- State: fixed
- Found by: the simulator
- Promises: none
- Test: `FirstStart.TwoFilesThatEachMarkTheOtherMachineStillFoundTheRecord`
- Cost: none

## How it showed

Two machines with empty disks heard each other, and saved nothing.

## Cause

Only a file's first witness led the first entry, and each machine's file named the other.

## Fix

The lowest founder leads too. Founders include every machine below the first witness, so files agree on that one.
