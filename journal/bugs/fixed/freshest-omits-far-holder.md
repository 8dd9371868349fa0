# Over a round trip near a second, a reliable `freshest` leaves out a running best holder

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), fixes to the answers
- Promises: K2
- Test: `Distance.AFarHolderIsNamedUntilItIsSilent` in tests/sim/distance_test.cpp
- Cost: a far holder that has gone silent is named for a round trip longer

## How it showed

At 980 ms, 694 of 750 reliable answers named a near, stale holder. At 900 ms none did.

## Cause

The far holder looks silent by the distance alone. Only `silent` [allows for that](long-round-trip-lists-workers.md).

## Fix

Agents and askers both [take the way's length off](../../rules/distance-is-no-silence.md) before they count a holder as silent. Calling the answer unreliable would have been simpler, but it would then never be reliable in such a fleet.
The test failed before the fix. In the script all 750 answers are now reliable and right, and its control holds.
