# Over a round trip near a second, a reliable `freshest` leaves out a running best holder

- Rank: 3
- State: open
- Found by: an independent tester (a model), fixes to the answers
- Promises: K2
- Test: tests/bugs/freshest-omits-far-holder.sh, expected to fail
- Cost: none

## How it showed

At 980 ms, 694 of 750 reliable answers named a near, stale holder. At 900 ms none did.

## Cause

The far holder looks silent by the distance alone. Only `silent` [allows for that](long-round-trip-lists-workers.md).

## Fix

Not tried.
