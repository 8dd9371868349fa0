# While a file that adds a worker goes out, a reliable `freshest` names a stale holder, and calls the running best one lost

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), the core
- Promises: K2, K16, K18, S33
- Test: `sim.NewHolder.*`
- Cost: Until a machine has the new file, `freshest` is not reliable there where a new worker may be the best. On a machine with no room for the new ids, it never is. The view grows by 4 KiB

## How it showed

A new worker had read and held event 52 of a subject. On a machine without the new file, 50 of 50 answers were reliable, named another worker at event 2, and gave the new one as `lost_reader`.

## Cause

The view could not tell "retired" from "not added yet", and an answer leaves the retired out with no doubt.

By reading, and then by a test: a machine that had no room for the new ids dropped their claims, counted the feed as whole, and never asked again.

## Fix

The view has a bit for the retired. A running worker that is neither a member nor retired is still not named, since nobody there can send to it. But it is not lost, an answer that it beats is not reliable, and rows prove nothing beside it.

While a machine is outgrown, the view says that its feeds are cut short. Once it has room, it takes them all again before it clears that.

The first attempt ranked such workers with the rest, and struck them out at the end. A seed then failed: the last place, which is kept for a holder on a third machine, had gone to one that was struck out.

The simulator excused every worker for 5 s after fleet files had differed about it. That now covers only those that moved or were retired. Even so, 200 seeds that add workers did not show this bug without the fix: its files are not late for long enough.
