# After one restart of every worker, `freshest_all(previous_incarnation)` stays `awaited` for good about many of them

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), knowledge and answers
- Promises: A9, A11
- Test: `Thresholds.EveryWorkersPreviousIncarnationHasItsHolderAfterEachDeploy`
- Cost: 8 bytes an id in the view. Once every worker has restarted, a machine keeps 256 third incarnations, and gets others when asked

## How it showed

With 384 ids, 60 of 380 answers about the previous incarnation were still `awaited` after 20 s.

## Cause

Earlier generations share a pool with a place for half of the ids, and a question about all asks for the lost ones only once.

## Fix

Each place held two generations of one subject. Its two seats now go separately, so the same memory seats every subject's second generation, and 256 third ones. A third gives way first.

Seats are still too few above 16,000 ids, or where over 256 of a machine's own workers have three generations, since those give way last. There a question about all now asks again for what has lost its seat, every 3 s, so the subjects take turns. No test has that size.

A place for each id would have added 476 bytes an id, which fleets at their least bounds do not have.
