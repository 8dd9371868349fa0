# With over 8 flushes under way, a flush waits for later messages, and hangs on a paused receiver that it never sent to

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), clients
- Promises: M39, M38, O1
- Test: `Outcomes.NoneOfManyFlushesWaitsForALaterMessage` in tests/runtime/outcomes_test.cpp
- Cost: Up to 1 MiB for flushes under way. Past about 8,000, the newest may still wait for later messages

## How it showed

Twelve tasks each sent and flushed, and a later one sent to a paused receiver. All twelve messages were delivered, and
five of their flushes waited for good.

## Cause

The ledger kept eight targets. Past that the newest gave way to a later one, which had the later messages.

## Fix

A target keeps only what it adds to those before it, and they are bounded by their bytes. `flush_first` has no token,
and memory must stay bounded whatever is abandoned, so a limit remains. The test failed before and passes now. The
script and its control hold.
