# The outcomes that `close` collects take up to 4 MB beyond `worker_memory`

- Rank: 3
- State: fixed
- Found by: a reviewer (a model), from the words of promise 5
- Promises: B5, R1
- Test: `Closing.WithAllTheOutcomesThatItsAgentKeepsCostsAWorkerLittleMemory` in tests/scenarios/memory_test.cpp
- Cost: each outcome is packed and unpacked once

## How it showed

The fix of [close-calls-confirmed-unknown](close-calls-confirmed-unknown.md) had left these outcomes out of the promise. With 34,000 of them, `close` held 3,866 KiB.
The plan allows 6 MiB for the process itself, of which a bare client takes about 4.8.

## Cause

Each waited as a whole struct of 56 or 64 bytes, in vectors that doubled.

## Fix

Each keeps only how it differs from the one before. The same `close` now holds 186 to 191 KiB, and the promise has its old words. The list that `outcomes` returns is the program's own memory, as it always was.

Room in the plan would have raised the least bounds. To give the outcomes a part at a time would have broken programs that call `outcomes` once after `close`.

On the way, a test of running out of memory showed that `Buffer` noted its new capacity before it had the memory. It now notes it after.
