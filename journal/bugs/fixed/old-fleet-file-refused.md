# Fleet files that 0.2 runs, with `agent_memory` at its least, do not start

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), known
- Promises: U15, U17
- Test: `OldFleets.StartAtTheLeastBoundsOfTheSecondRelease` and `OldFleets.CanPublishAtTheLeastBoundsOfTheThirdRelease` in tests/sim/old_fleets_test.cpp, and tests/sim/frugal_test.cpp
- Cost: At such bounds, less of the allowance for the process itself is left spare. Frames are smaller, so large messages take more CPU, and other workers' rows lag more while many restart

## How it showed

Six fleet files with the least bounds that 0.2 passed did not start on 0.3.

## Cause

The view's header had grown by 116 KiB, each worker id by about 80 bytes, and a fleet of up to 512 machines has more links. The leanest plan fell short by up to 160 KiB in a worker, by up to 1.1 MiB in the agent of a fleet of 1,000 workers, and by 2 to 7.3 MiB from 4,000 workers on.

## Fix

That memory is in use, so it cannot be won back. But the plan allows 6 MiB for a worker's process and 19 for an agent's, and with every buffer full at the least bounds, `Bounds.TheSmallestThatStartHold` saw 6 and 10 MiB unused. So a machine now gives up 512 KiB and 2 MiB of those before it gives up `publish` or its start. That test presses the new least. This also keeps `publish` for files at the least bounds of 0.3. That was enough for most fleets of up to 1,000 workers.

Both tests landed without having been seen to fail. They were checked afterwards, with that margin (`kSlack`) set to 0: all six files of the first fail, and all four of the second. With it they pass.

The rest was about 380 bytes for each worker id, and up to seven more links from 217 to 512 machines. So 217 machines with one worker each did not start either, which nobody had noticed. More of the allowance was not safe to give. But the plan reserves room for things that only make an agent quicker, and one that is past its bound with them is now **frugal**:

| It keeps | In place of | Saves |
|---|---|---|
| Landmarks with 4 sets of highs between them. Outside restarts they share one, so all 32 stay | 32 sets | 448 bytes an id |
| 16 bases | 64 | 126 bytes an id |
| Frames of 192 KiB | 480 KiB | 256 KiB a link |

What that saves is never spent on buffers, so no other file's plan changes. At first every fleet counted on the links' saving. That lowered small fleets' least bound for no reason, and `LeastMemory.EarlierIncarnationsGiveWayToEveryWorkersNewestVersion` passed the simulator's bound by 16 KB. Now only those of over 216 machines do. The plans of 0.2.0, 0.3.0 and today were compared on 1,584 fleets, most of them random, of up to 4,096 machines, 32,700 ids and 20 zones. The least `agent_memory` that starts is below that of both releases for each, and `fleet check` passes whatever that of 0.3.0 did. The larger fleets in the tests failed before. The script and its control hold.

Not measured: a real fleet of that size under load at these bounds. The tests show each of the three limits by itself.
