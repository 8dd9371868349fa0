# Once the way to a machine has grown longer, a reliable `silent(1s)` lists running workers for the round trip alone

- Rank: 2
- State: open
- Found by: an independent tester (a model), fixes to the answers
- Promises: L10, K2
- Test: tests/bugs/detour-lists-workers.sh, expected to fail
- Cost: none

## How it showed

After a cut, two machines reached each other through a far site, 880 ms there and back. Over 40% of the reliable answers listed a running worker as `machine_unheard`.

## Cause

The fix of [long-round-trip-lists-workers](long-round-trip-lists-workers.md) goes by the promptest bulletin of a machine's whole boot.

## Fix

Not tried. The least of the last seconds would let one starved machine spoil every answer. Better, each hop would add its link's least round trip to the bulletin.
