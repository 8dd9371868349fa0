# Each fetch under way holds two descriptors, so `gather` over some 500 fetches fails with `Io`

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), clients
- Promises: P15, P19
- Test: `test_any_number_of_fetches_take_few_descriptors` in tests/python/test_asyncio.py
- Cost: none

## How it showed

Of 1,000 fetches under `gather`, half failed for want of descriptors.

## Cause

Each holds two while it is under way, even if it only waits for a desk.

## Fix

An `AsyncWorker` has 32 under way at a time, and the others wait within their timeouts. The test failed before and
passes now. The script and its control hold.
