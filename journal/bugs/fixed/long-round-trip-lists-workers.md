# Over a round trip of 600 ms with no loss, a reliable `silent(1s)` lists running workers

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), field
- Promises: L10, K2
- Test: `ALongRoundTripGetsNoRunningWorkerReliablyListed` in tests/sim/slow_links_test.cpp
- Cost: `silent` is not reliable while only the length of a way puts a worker past the threshold, though that is no trouble of the asker's own. 4 KiB in the view

## How it showed, and its likely cause

- Kind: wrong answer (mild: the cause given is `machine_unheard`).
- Promise: L10, K2. api.md: "Signs of life take up to 350 ms to arrive, plus the network's delay", which is 650 ms here.
- Takes: plain use over a long link, default settings, no fault.
- Saw: 6 to 8 of 1,192 reliable answers list a worker that is sending, as silent for 1.0 to 1.1 s. 4 of 4 runs, and 3 of 3 with another driver. Control (100 ms): none, 1 of 1.
- Cause: not traced. A bulletin's time is "only ever made older" by the link's delay, so that delay may count twice.

## Fix

Clocks need not agree, so a time that has crossed a link is too old by the whole round trip, not by one way. A worker whose age is within that much of the threshold may be on either side of it. To list it may be wrong, and so may leaving it out.

The view now keeps how old the promptest bulletin of each machine looked. If a worker is listed as `machine_unheard` only by that much, the answer is not reliable. The least is used, and not the latest, so that a starved machine does not spoil every answer. Under 16 ms it counts as none.

That [missed a way that grows longer](detour-lists-workers.md), and [a rule](../../rules/distance-is-no-silence.md) has replaced it.
