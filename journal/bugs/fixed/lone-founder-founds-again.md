# A lone founder that has lost its disk founds a second record beside its fleet

- Rank: 1
- State: fixed
- Found by: an independent tester (a model)
- Promises: S4
- Test: `test_a_lone_founder_that_lost_its_disk_founds_nothing_beside_its_fleet`, `test_a_lone_founder_that_meets_another_history_is_no_longer_sure`
- Cost: a fleet of one or two that boots as a whole saves nothing and is unsure for 3 s, but for its first start where `init` ran

## How it showed

Five machines had joined a fleet of one. The founder came back with an empty disk and its old file, and gave a sure `empty` for a saved version, even after it had met the others. With a backup from when it was alone, it gave an old version as sure.

## Cause

The first entry takes every founder of the file, and that was the founder alone. It decided before anybody could dial it.

## Fix

Fewer than three founders, or witnesses that have all booted, now wait 3 s to be dialled. `init` leaves a mark in the state folder beside the file, which spares the very first start that wait. And a record with fewer than three witnesses decides and confirms nothing while a neighbour has another history.

That leaves [the founder that is cut off too](lone-founder-behind-a-cut.md).
