# `hearsay receive` maps the view twice

- Rank: 3
- State: fixed
- Found by: the model that mended the limit on addresses
- Promises: the limit on addresses in docs/reference/operations.md
- Test: `AddressSpace` in tests/scenarios/memory_test.cpp
- Cost: none

## How it showed

Under `ulimit -v` of 140 MiB, `hearsay receive` could not open its worker. It took 204 MiB of addresses, where 0.4.0 took just under 128.

## Cause

The command keeps one mapping for names, and its worker makes another. Each reserves 60 to 76 MiB.

## Fix

`receive` takes its names through the worker's own mapping. `send` had the same fault, and now drops its first mapping before it opens the worker.
