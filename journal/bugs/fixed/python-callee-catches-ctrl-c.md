# Python: a Ctrl-C that the handling function itself catches goes unseen, and a drain confirms its message

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), breaking fixes
- Promises: B4, P13
- Test: `test_a_drain_confirms_nothing_that_ctrl_c_cut_short` in tests/python/test_settling.py
- Cost: none

## How it showed

In `while process(worker.receive()): pass`, `process` caught a Ctrl-C in mid-job and returned false. The drain that followed confirmed the message.

## Cause

That function began after the receive and returned before the next call, so the package never saw its frame. It returned as it would after good work.

## Fix

The package [no longer infers](../../python-settling.md) that work was done. That program now raises `Unsettled` at its drain, and one that has `with message:` round the work rejects the message.

While success was inferred, no fix was possible without a hook. The same goes for a Ctrl-C that is caught anywhere and followed by a plain receive. To see the signal, the package would have to replace the program's handler or its wake-up descriptor, which asyncio uses.
It would still miss `sys.exit()`. [Tracing](python-catch-without-trace.md) was weighed before. The manual said that such a catch counted as dealt with.
