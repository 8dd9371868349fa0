# A `publish` that is refused for a log ends the word of a crash

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), who tried to break a fix
- Promises: A18
- Test: `test_a_publish_that_is_refused_leaves_a_crash_as_it_was`
- Cost: one more lookup

## How it showed

An optional worker with a log had crashed. After a refused `publish` it was `closed`, and so excused.

## Cause

[The fix of the guard](publish-drops-log-without-replace.md) deleted the lookup before the opening, as needless. So every refusal began and closed an incarnation.

## Fix

That lookup is back, and can only refuse. One that is unsure still opens the worker, as it always did.

The test was seen to fail with the fix's core line undone.
