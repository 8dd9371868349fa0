# C++: an event loop that begins to close in its `catch` block has the failed message confirmed by the final `close`

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), later fixes to clients and answers
- Promises: B4, M3
- Test: `Settling.ACloseConfirmsNothingAndEndsTheIncarnationBeforeItFails` in tests/runtime/settling_test.cpp. [No close confirms now](../../confirming.md)
- Cost: once any closing call has come during an exception, failures that were read are told to the successor again

## How it showed

A handler threw, its `catch` block called `begin_close`, and the loop later flushed and called `close`. The sender was told `delivered` in 19 of 20 runs. 0.3.0 has it too. An earlier fix had closed it, and that of [second-closer-unconfirmed](second-closer-unconfirmed.md) opened it again.

## Cause

Each closing call was judged alone, and the last one was outside the `catch` block.

## Fix

The worker remembers that a closing call came during an exception. No later one confirms that thread's message, or answers for failures. The test failed on both counts before the fix, and the script now holds.
