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

Those bytes are in use, and were not won back. But agents already start and publish on such files, by giving up [a margin](old-fleet-file-refused.md) that `Bounds.TheSmallestThatStartHold` presses on real processes. So the check now counts on 256 of a worker's 512 KiB, and for an agent on 192 KiB and 160 bytes an id. No file's plan changes. At first it counted on a flat 1.25 MiB, which was too little from about 10,000 ids. For small fleets it was too much: it passed bounds that 0.3.0 refused, with no room for a useful send buffer.

The first try lowered the plan's allowance for the process instead. That let buffers grow at every bound, and the simulator's `memory` check failed in 15 of 1,000 seeds.
