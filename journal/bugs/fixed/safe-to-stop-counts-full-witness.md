# `--safe-to-stop` counts a witness whose disk is full

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), whose part was disks and power loss
- Promises: R23
- Test: `SpareWitnesses.DoNotIncludeOneThatCanWriteAllButTheRecord`
- Cost: one flag on the wire

## How it showed

After its yes and the stop, the record could not change.

## Cause

A failed write of `record` alone is not among the signs of a failing disk that machines tell each other.

## Fix

A machine tells the others when its last write of `record` failed or hangs, and they count it as no voter, and in `peer_disks_failing`. It is a flag of its own: as a failing disk it would also lose its copies, which it can still rewrite in place, and a fleet of three would stop saving.

The simulator's full disk failed every write, so another sign always came with this one.
