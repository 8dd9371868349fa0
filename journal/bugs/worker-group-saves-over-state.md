# A member of `worker_group` can save over the state of another's closed worker

- Rank: 1
- State: open
- Found by: an independent reader (a model), who ran it
- Test: none
- Cost: give workers that distrust each other fleets of their own

## How it shows

A member opens another's closed worker with `join`, on any machine, and rewrites its log. Or it opens it four times and publishes in each, which pushes the owner's version out.

## Why it is open

That is just what a true successor does, and nothing tells the two apart. [The retirement that could follow](fixed/worker-group-rewrites-and-retires.md) is refused, and that page has the evidence that we weighed. None of it was built.
