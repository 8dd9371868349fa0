# Python's main thread never gets room while other threads wait for it

- Rank: 2
- State: open
- Found by: an independent tester (a model)
- Test: none yet
- Cost: none

## How it shows

Promises C15 (api.md: "Threads take turns at a handle") and I4 (promise 7: under overload "every sender gets a share").

Steps: no fault. Nine threads of a Python worker `send` alike messages to one receiver, which takes 30 ms for each, for 15 s. One of them is the
main thread. Each must get at least a quarter of the mean share. The main thread sends 2 or 3 where the others send 62, and waits up to 12 s where no
other waits 0.4 s. 3cb2bf44 passes. The messages are urgent only so that the queue fills at once: ordinary ones do the same at `spill_quota`.

CONTROL=1 has the main thread leave its part to one more thread.

## Cause

Cause (read): sends that wait for the same room now stand in one line, oldest first (src/client/waiters.cpp). The main thread waits in slices of
100 ms so as to run signal handlers, and the others in slices of 60 s (python/hearsay/_waiting.py, `native_slice`). Each slice is a new wait, which
joins the back of the line, so the main thread never reaches the front of one that takes over 100 ms. Its `request`, `reply` and `send_to_all`
have slices of 10 ms. A C or C++ thread that waits in slices, as `Stepwise::count_refusals` invites, is in the same position.
