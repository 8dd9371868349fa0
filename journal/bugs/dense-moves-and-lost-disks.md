# Under dense moves, cuts and old disks, a moved worker's number can fall, or its state stay out of reach

- Rank: 2
- State: open
- Found by: an independent tester (a model), with the simulator
- Promises: N1
- Test: none
- Cost: none

## How it showed

```sh
hearsay-sim --count 400 --seed 931000000 --machines 5 \
  --faults move_worker change_in_outage isolate kill_agent pause_agent old_disk power_loss
```

Five of those runs failed, where version 0.4.0 failed none of 300. In two, an old home started a worker below a later stay's number, after 13 and 49 disks had been rolled back. In three, a fetch stayed `out_of_reach` once all was healed.

## Cause

Not traced. For the falling numbers, one guess is that an agent with a record no longer obeys the moves in a neighbour's file. The check may also demand more than is promised after so many lost disks.
