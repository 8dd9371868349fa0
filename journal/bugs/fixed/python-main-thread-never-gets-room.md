# Python's main thread never gets room while other threads wait for it

- Rank: 2
- State: fixed
- Found by: an independent tester (a model)
- Test: `Waiting.OneThatIsMadeOfSlicesKeepsItsAge`
- Cost: none

## How it showed

Promises C15 (api.md: "Threads take turns at a handle") and I4 (promise 7: under overload "every sender gets a share").

Steps: no fault. Nine threads of a Python worker `send` alike messages to one receiver, which takes 30 ms for each, for 15 s. One of them is the main thread. Each must get at least a quarter of the mean share. The main thread sends 2 or 3 where the others send 62, and waits up to 12 s where no other waits 0.4 s. 3cb2bf44 passes. The messages are urgent only so that the queue fills at once: ordinary ones do the same at `spill_quota`.

## Cause

The main thread waits in slices of 100 ms, so as to run signal handlers. Each slice was a new wait, which joined the back of the line.

## Fix

A thread whose wait for room has timed out keeps its age until it has had room. That needs no new call, and so holds for any program that waits in slices. The script's main thread then sent 51, and the others 54 to 59.

Each test that is named above was seen to fail on 0b717b7d.
