# Python: `stop_receiving` leaves a handled message `unknown` after a block that cannot catch Ctrl-C

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), breaking fixes
- Promises: P13
- Test: went with [the inference](../../python-settling.md)
- Cost: a `with` block whose manager cannot be found by name still counts as catching, as it does for `close`

## How it showed

The work was under `suppress(OSError)`, `except ERRORS` or `except* OSError`. This came with the fix of [python-drain-after-cancel-confirms](python-drain-after-cancel-confirms.md).

## Cause

Every catch counted, but for the clauses that were known to take only errors, and few forms were known.

## Fix

A way now counts only if it leads through a place that may take an interruption (python/hearsay/_interruptions.py). The test failed before.
`with Path(name).open():` is such a place, since nothing shows what that manager is.
