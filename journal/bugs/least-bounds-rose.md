# `init` refuses 7 machines with 34 workers each at the defaults, which 0.3.0 took

- Rank: 3
- State: fixed
- Found by: a script of another bug, whose set-up failed
- Promises: U17
- Test: `OldFleets.PassTheCheckAtTheLeastBoundsOfTheThirdRelease` in tests/sim/old_fleets_test.cpp
- Cost: A file at the least bounds leaves less of the allowance for the process itself spare

## How it showed

`init` asked for 257 MiB of `agent_memory`. It was never released.

## Cause

Fixes added 32 KiB to the view's header, and 128 bytes for each worker id.

## Fix

Those bytes are in use, and were not won back. But agents already start and publish on such files, by giving up [a margin](old-fleet-file-refused.md) that `Bounds.TheSmallestThatStartHold` presses on real processes. So the check now counts on 1.25 of its 2 MiB, and on 256 of a worker's 512 KiB. No file's plan changes. From about 10,000 worker ids the least `agent_memory` is still above that of 0.3.0, by up to 3 MiB.

The first try lowered the plan's allowance for the process instead. That let buffers grow at every bound, and the simulator's `memory` check failed in 15 of 1,000 seeds.
