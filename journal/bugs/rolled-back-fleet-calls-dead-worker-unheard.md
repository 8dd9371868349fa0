# After most disks are rolled back, a reliable answer calls a dead worker `machine_unheard` until `fleet recover`

- Rank: 1
- State: open
- Found by: an independent reader (a model), who gathered it from the journal and did not run it
- Test: none, but seed 952019847 at 0b717b7d
- Cost: none

## How it shows

After too many disks roll back, a reliable answer gives a dead or never-started worker the cause `machine_unheard` until `fleet recover`.

Sources: [seeds-that-fail](../seeds-that-fail.md) calls it "not traced"; the developers later traced it to the product.
