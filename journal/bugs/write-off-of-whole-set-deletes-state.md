# Writing off a whole replica set gives a sure `empty`, and erases its copies when they return

- Rank: 1
- State: open
- Found by: an independent tester (a model)
- Test: none yet
- Cost: none

## How it shows

Expected (promise 8): a fetch says `empty` only if nothing was saved, and only a retirement deletes a worker's state.
After a power loss, the three machines of one replica set stay down. The operator writes off each machine that the fetch's error names,
and is warned of nothing. The three then return with their disks. CONTROL=1 leaves the last one in service.
