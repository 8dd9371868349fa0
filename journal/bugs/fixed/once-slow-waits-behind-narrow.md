# A machine whose last large record took just over 0.2 s waited behind all the narrow links

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), fixes to messages
- Promises: O1, O9
- Test: `SharedPools.AMachineThatIsALittleSlowDoesNotQueueWithTheSlowest` in tests/sim/shared_pools_test.cpp
- Cost: a quick machine may wait up to 0.6 s for one that is a little slow

## How it showed

Eight machines on 1 Mbit/s links sent 1 MB messages to one machine. A ninth on 30 Mbit/s got one through every 8 to 10 s. So, once, did a fast one after a stall of 0.25 s.

## Cause

The first fix of [slow-link-holds-reassembly](slow-link-holds-reassembly.md) had one bit for each machine, set at a fixed 200 ms. All that had it shared one queue, while the room for quick ones lay idle.

## Fix

A machine is slow only if its record took over a quarter of what the slowest now take, within 0.2 to 0.5 s. With 1 s there, a near machine waited 1.3 s behind those on a shared 10 Mbit/s link. One that has not finished is judged by its pace so far, and one late record of a quick machine counts as 0.4 s. The test failed before the fix. The script failed before, and holds now.
