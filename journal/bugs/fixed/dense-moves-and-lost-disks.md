# Under dense moves, cuts and old disks, a moved worker's state can stay out of reach

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), with the simulator
- Promises: N1
- Test: the simulator, with those options
- Cost: none

## How it showed

```sh
hearsay-sim --count 400 --seed 931000000 --machines 5 \
  --faults move_worker change_in_outage isolate kill_agent pause_agent old_disk power_loss
```

Five of those runs failed, where version 0.4.0 failed none of 300. In two, an old home started a worker below a later stay's number, after 13 and 49 disks had been rolled back. In three, a fetch stayed `out_of_reach` once all was healed.

## Cause

The falling numbers had [the cause of another bug](old-disks-undo-a-move.md), and are fixed with it. The fetches were not traced.

## Fix

[Named sets](../../named-sets.md) replaced the protocol of those fetches. All 400 runs pass.
