# `--safe-to-stop` says yes while a retired machine has a worker's last commit alone

- Rank: 1
- State: open
- Found by: an independent tester (a model)
- Test: none yet
- Cost: none

## How it shows

Promise (R23, S22, R5; operations.md, state.md): `--safe-to-stop` says no while a retired machine has yet to hand on what it has. A move
hands on the last version even if nobody waited for it, and the worker opens once its old machine has released it.

Steps, with no fault: links of 20 Mbit/s, and a saved log of 40 MiB. The operator moves w0 to a machine that has no copy. It commits there
and closes, without waiting for the save. The operator thinks again, moves it back, retires that machine, and stops it when
`--safe-to-stop` says yes. That comes within a second. The last commit is lost, and w0 cannot open until someone gives --force.

## Cause

Cause (read): a head enters the store only once its own machine has pulled the whole log, and waits in LogGate meanwhile. `leave` and the
release of a worker ask `is_handing_over_state`, which knows that. count_copies (src/cli/safe_to_stop.cpp) goes by `copies_kept`, which
counts the store alone, and by `copies_lacking` and `copies_awaited` (SetUpkeep::report). None counts a worker that is still held here.

CONTROL=1: w0 waits for its save before it closes.
