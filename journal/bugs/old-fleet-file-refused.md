# Fleet files of 4,000 workers or more that 0.2 runs, with `agent_memory` at its least, do not start

- Rank: 3
- State: open
- Found by: an independent tester (a model), known
- Promises: U15, U17
- Test: tests/bugs/old-fleet-file-refused.sh, expected to fail; `OldFleets.OfUpToAThousandWorkersStartAtTheLeastBoundsOfTheSecondRelease` and `OldFleets.CanPublishAtTheLeastBoundsOfTheThirdRelease` in tests/sim/old_fleets_test.cpp
- Cost: At such bounds, less of the allowance for the process itself is left spare

## How it showed

Six fleet files with the least bounds that 0.2 passed did not start on 0.3.

## Cause

The view's header had grown by 116 KiB, each worker id by about 80 bytes, and a fleet of up to 512 machines has more links. The leanest plan fell short by up to 160 KiB in a worker, by up to 1.1 MiB in the agent of a fleet of 1,000 workers, and by 2 to 7.3 MiB from 4,000 workers on.

## Fix

That memory is in use, so it cannot be won back. But the plan allows 6 MiB for a worker's process and 19 for an agent's, and with every buffer full at the least bounds, `Bounds.TheSmallestThatStartHold` saw 6 and 10 MiB unused. So a machine now gives up 512 KiB and 2 MiB of those before it gives up `publish` or its start. That test presses the new least. This also keeps `publish` for files at the least bounds of 0.3. The first script and its control held. The one in tests/bugs shows what is left.

Both tests landed without having been seen to fail. They were checked afterwards, with that margin (`kSlack`) set to 0: all six files of the first fail, and all four of the second. With it they pass.

**Still open:** from about 4,000 workers on, a file whose `agent_memory` is within 7.5 MiB of 0.2's least may not start. The agent says which bound would do, and nothing is lost. More of the allowance is not safe to give. `fleet check` now [counts on part of the margin](least-bounds-rose.md).

The 512 KiB for each link was looked at as a source, since such a fleet has 44 links. It has nothing spare: one frame can hold 480 KiB, and waits whole in a link that is blocked. Smaller frames at tight bounds were not tried.
