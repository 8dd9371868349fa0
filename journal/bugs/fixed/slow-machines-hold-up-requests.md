# Backlogs to slow machines hold up large requests to a fast one

- Rank: 3
- State: fixed
- Found by: an independent tester (a model)
- Test: `AnExpressLane.HasMemoryHoweverMuchSlowMachinesHold` in tests/sim/fair_shares_test.cpp
- Cost: 144 KiB of the stream memory

## How it shows

One ordinary fault (narrow links). Promise 6: "a backlog of ordinary messages holds up no urgent message or request".

Steps: 16 machines with default settings, and 31 workers on m0, which leaves it the least stream memory (2.3 MB, as in most
dense or large fleets). m2 to m15 are behind links of 2 Mbit/s. Workers of m0 send them ordinary messages of 65,000 and 1,000,000
bytes. Another worker of m0 makes requests of 20 KB to m1, over a link that is fast and idle. Those take up to 1 s, while
requests of 100 bytes beside them take 10 ms. Ordinary messages of 20 KB to m1 wait up to 1.8 s.

## Cause

Cause (read): records of up to `largest_unasked` (64 KiB) take no turn and no part in SlowShare. Session::takes admits one whenever
the lane keeps less than `room`, so each slow session overshoots by a whole record, and together they take the part of the pool
that `for_large` keeps back. StreamMemory::offer then gives `room = 0`. `fits` sends the request to the bulk lane, which has no room.

CONTROL=1 leaves the backlog out.

## Fix

Express lanes have a floor in the stream memory, which no other lane can take.

Ordinary messages of 8 to 64 KB to a fast machine can still wait for the memory that slow machines hold, since such records take no turns.

The test was seen to fail with that floor set to nothing.
