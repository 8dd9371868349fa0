# An old incarnation's `retire_at_close` deletes its successor's saved state, once the worker is moved back

- Rank: 1
- State: open
- Found by: an independent tester (a model)
- Test: none yet
- Cost: none

## How it shows

R8, joining.md: a `retire_at_close` that is still pending may yet happen. "A successor is then evicted, unless it has saved first."
Promise 9, state.md: once a successor has resumed, the old worker is fenced, and its calls fail with `evicted` when its agent hears.

Five machines. m0's agent is down. Its joined worker j calls `retire_at_close` and `close`, with a deadline of a minute. A supervisor takes j over on m1,
where it resumes, saves and closes. The operator then moves j back to m0, and starts that agent again.

Expected: the old `close` fails with `evicted`, and the successor's state stays. Seen: the old incarnation retires j, and that state is deleted.

CONTROL=1: j is not moved back.

## Cause

Cause (read): `Registrar::check_is_current` (src/protocol/membership/registrar.cpp) compares the worker's machine and the permit's incarnation, but not the permit's
stay with the record's. `SeatedWorker::apply_for` looks for no eviction once the incarnation has ended.
