# `worker_group` cannot retire a fleet file's worker in its first incarnation, unless it is on a founder

- Rank: 3
- State: open
- Found by: an independent tester (a model)
- Test: tests/bugs/first-incarnation-cannot-retire.sh, expected to fail
- Cost: retire such a worker as the agent's user, or with `hearsay fleet retire worker`

## How it shows

In a new fleet of seven, a member of the group opens the file's w6 for the first time, saves, and closes with `retire_at_close`. That fails with `io`. It works on a witness, and for a worker that joined.

## Cause

[The guard](fixed/worker-group-rewrites-and-retires.md) brought it in. It rules out an earlier boot by the machine's life having been admitted no later than the worker was added. A file's workers are added in the first entry, which admits only the witnesses.

The record would have to note whether a machine's life is its first. To go by what is kept instead is what let a rewrite pass.
