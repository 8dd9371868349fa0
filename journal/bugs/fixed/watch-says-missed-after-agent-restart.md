# A watch says `missed` though nothing was, after a worker's move and a restart of the watcher's agent

- Rank: 3
- State: fixed
- Found by: the simulator
- Promises: K2
- Test: `PresenceOfAWorker.AWatchMissesNothingOfSuchAStartAfterItsOwnAgentRestarts` in tests/sim/presence_test.cpp, which fails without the fix
- Cost: none

## How it showed

`watch`, in seed 361 on 5c2164b. Seed 122 on ae0c317 looks the same, and was not traced.

## Cause

The worker's new machine spoke for it, which clears its count of restarts. The count that watches had been told was only in the agent's memory. The old machine's next report then looked like a jump.

## Fix

Two incarnations with consecutive numbers have none between them, whatever the counts say. Where numbers were skipped, such a needless `missed` can still come. It only makes a reader ask `silent`.
