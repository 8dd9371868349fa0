# Over a round trip of 600 ms with no loss, a reliable `silent(1s)` lists running workers

- Rank: 2
- State: open
- Found by: an independent tester (a model), field
- Promises: L10, K2
- Test: tests/bugs/long-round-trip-lists-workers.sh, expected to fail
- Cost: none yet

## How it showed, and its likely cause

- Kind: wrong answer (mild: the cause given is `machine_unheard`).
- Promise: L10, K2. api.md: "Signs of life take up to 350 ms to arrive, plus the network's delay", which is 650 ms here.
- Takes: plain use over a long link, default settings, no fault.
- Saw: 6 to 8 of 1,192 reliable answers list a worker that is sending, as silent for 1.0 to 1.1 s. 4 of 4 runs, and 3 of 3 with another driver. Control (100 ms): none, 1 of 1.
- Cause: not traced. A bulletin's time is "only ever made older" by the link's delay, so that delay may count twice.

## Fix

No fix has been tried yet.
