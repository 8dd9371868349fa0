# With the chart's defaults, any worker's pod can delete the saved state of a worker that is not running

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), by reading
- Promises: A6
- Test: `Applications.WithoutAWarrantNoIncarnationDeletesWhatAnotherSaved`, `test_the_worker_group_deletes_only_the_state_that_it_has_saved_itself`
- Cost: a member of `worker_group` cannot retire its own worker either, once an earlier incarnation of that has saved state

## How it showed

A member of `worker_group` opened the name of a closed worker with `join`, and closed it with `retire_at_close`. That succeeded, on the real programs and in the simulator. The chart always sets the group.

## Cause

[The warrant](worker-group-deletes-remote-state.md) guarded only a fleet file's workers. Nothing tells a worker's true successor from any other member that opens its name.

## Fix

A retirement already seals and reads the worker's set. If that has a version of any incarnation but the one that retires, it now takes a warrant. A job that saves and retires in one life, and a worker with no state, retire as before.

| Other ways | Why not |
|---|---|
| Take `worker_group` out of the chart | Workers would have to run as the agent's user, who may do more |
| Ask for the warrant only after a move | A pod on the same node could still delete it |
| Waive it once the incarnation has published | A publication leaves the earlier incarnations' versions, and the retirement would not |
| Bind a name to the user that first opened it | Pods choose their own user, and most choose the same. It also needs a new format of the record |

A member can still publish under any name that it can open, as a successor must. The last version of each of the four newest incarnations stays. A log that it rewrites keeps none of them, which [passed this guard](worker-group-rewrites-and-retires.md).
