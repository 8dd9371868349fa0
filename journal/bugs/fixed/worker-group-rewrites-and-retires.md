# A member of `worker_group` can delete another's saved log by a rewrite and a retirement

- Rank: 1
- State: fixed
- Found by: an independent tester (a model)
- Test: `Applications.WithoutAWarrantARewriteGivesNoRightToRetire`
- Cost: a member of `worker_group` retires a worker with saved state only in that worker's first incarnation, even if the earlier ones saved nothing

## How it showed

One user of the group saved a log and closed. Another joined under that name on another machine, rewrote the log and retired the worker. With only an append, the retirement was refused.

## Cause

[The guard](worker-group-deletes-joined-state.md) asked whether the set had a version of another incarnation. A rewrite drops those.

## Fix

What is kept cannot show who has saved, so the guard no longer trusts it. Any state takes a warrant, unless the worker is surely in its first incarnation: it has not moved or restarted, and its machine has not booted since it was added.

## What is left

A member can still open a closed worker and save over its state, by a rewrite or by four opens that each publish. That is just what a true successor does, and the manual lets the group run and move joined workers. We looked for something that tells the two apart:

| Evidence | Why not |
|---|---|
| The user that first opened the name | Pods choose their user, and most choose the same. Users also differ between hosts |
| A secret that the first incarnation gets | Its successor would have to be given it, which no program does today |
| No move of a worker with state, without a warrant | No pod could be rescheduled, and one on the same node could still do it |

The manual now says so. Workers that distrust each other need fleets of their own.
