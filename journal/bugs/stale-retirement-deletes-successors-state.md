# A retirement that waits out a cut is granted two stays later, and deletes saved state

- Rank: 1
- State: open
- Found by: an independent tester (a model)
- Test: none yet
- Cost: none

## How it shows

Promise (docs/promises.md 8 and 9; joining.md: after `retire_at_close` "a successor is then evicted, unless it has saved first").

Steps: a job's machine is cut off while it closes with `retire_at_close` and a long deadline. A successor takes over elsewhere, resumes, saves and
closes. The operator moves the worker back, and the cut ends. The first process's retirement, two stays out of date, is then granted: `close` succeeds,
the successor's saved state is deleted, and the next `resume` is surely empty. CONTROL=1 closes without `retire_at_close`.

## Cause

Cause (read): Registrar::check_is_current asks only whether the worker is on this machine and the permit has that incarnation, and never compares
`permit.stay` with the worker's moves. SeatedWorker::apply_for looks for no eviction once the worker has closed.
