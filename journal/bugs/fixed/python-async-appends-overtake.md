# In Python, a later `append` passes one that waits for room

- Rank: 1
- State: fixed
- Found by: an independent tester (a model)
- Promises: promise 9
- Test: `test_those_of_tasks_do`, `test_those_of_greenlets_do`
- Cost: none

## How it showed

Each of an `AsyncWorker`'s tasks raised a row's count, appended the row, saved and confirmed. A burst filled the ring. All were `delivered`, and the successor's counts lacked 9 to 387 of 2,000.

## Cause

An append that found no room polled by itself, and a later one tried at once. So a row's older record could land after its newer one.

## Fix

Tasks and greenlets stand in a line, as for sends, and nobody passes it. Threads and goroutines have no order to keep without a lock of their own.

Each test that is named above was seen to fail on 0b717b7d.
