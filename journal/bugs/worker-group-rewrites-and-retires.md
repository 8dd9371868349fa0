# A member of `worker_group` can delete another's saved log by a rewrite and a retirement

- Rank: 1
- State: open
- Found by: an independent tester (a model)
- Test: none yet
- Cost: none

## How it shows

configuration.md: a member of `worker_group` cannot retire a worker whose state another incarnation saved.
One user saves a log and closes. Another user of the group, on another machine, joins under that name, rewrites the log and retires the worker.
The saved commit is then gone. CONTROL=1 only appends, and the retirement is refused.

## Cause

Cause (read): the guard looks at what is kept now, and a rewrite has dropped the earlier incarnation's version.
