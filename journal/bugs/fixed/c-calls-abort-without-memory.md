# C: `stats`, `begin_close`, `stop_receiving`, `fd` and `knows` abort the process when memory has run out after a burst

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), leads
- Promises: X2, C23
- Test: `Allocation.NoneInABurstNorWhenItsSpareMemoryGoesBack` in tests/runtime/allocation_test.cpp
- Cost: A bit for each send block, for the life of the handle

## How it showed

After a burst and with no memory left, five C calls that cannot fail ended in SIGABRT.

## Cause

Any call may refit the send buffer, which made a `std::vector<bool>`.

## Fix

The bitmap is made once, at `open`. The test failed before and passes now. The script and its control hold.
