# A machine that reboots or is away during a crash loop forgets the long incarnation, and `freshest` on it is reliably empty or wrong

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), history
- Promises: K2, K16, K18, K26, B8
- Test: `KeptIncarnations.AMachineThatBootsJustBeforeACrashLoopKeepsTheLongOne` in tests/sim/kept_incarnations_test.cpp
- Cost: 3 bytes for each worker in a bulletin, and 56 for each id in shared memory

## How it showed

A worker ran for 10 s, and then four times for 2 s. On a machine that had just rebooted, the first incarnation was reliably without holders.

## Cause

That machine took the life to begin with the first claim that it saw.

## Fix

See [lasting lives](../../rules/lasting-lives.md). The test failed before the fix. The script and its control hold now.
