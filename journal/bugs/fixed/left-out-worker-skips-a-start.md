# A watch skips a start without `missed`, while its worker is briefly out of the fleet

- Rank: 2
- State: fixed
- Found by: the simulator, with `HEARSAY_PLANT=scarce` and seed 22
- Promises: none
- Test: `hearsay-sim-planted --seed 22`, with `scarce`
- Cost: none

## How it showed

A new machine started by a file that had a new worker, and told its watches of that worker's start. It then took up a record that still lacked the worker. The worker started twice more before the record had it, and watches went from the first start to the third with no `missed`.

## Cause

The roster heard every start, so by its count none was skipped. But `Changes::tell` tells nothing of a worker that is not a member.

## Fix

`Changes` notes that a worker was left out. At the next start that it tells, it compares the count of restarts with the one that it last told.
That count begins again at a move or a boot. So, by reading, a start can still go untold if one of those also falls into the time out of the fleet.
