# Supervisors that take over one worker take its name from each other, and nobody runs it

- Rank: 2
- State: open
- Found by: an independent tester (a model)
- Test: none yet
- Cost: none

## How it shows

R7, joining.md: `open` with `join` of a name that "is running on another" machine "fails with name_in_use, even with take_over".
F4, state.md: "When `silent` lists the worker, start this on another machine", and `take_over` counts after about 5 s.

Five machines, whose disks take SYNC_MS (100) to sync a file that has grown. m0 dies with its worker. There is no master, so a supervisor on each of m1, m2 and m3
does as the manual says, a few tenths of a second apart: it opens the worker with `join` and `take_over`, and tries again after `no_agent`. Three rounds.

Expected: in each round one of them opens within 30 s and stays, and the others get `name_in_use`.

Seen: they take the name from each other three times a second, and nobody runs the worker for as long as they try. With SYNC_MS=25 or 50 that ends by chance,
and one that has opened is then often evicted, though its machine is sound and heard. Each theft also spends one of the 1,023 moves after which a worker needs the witnesses at every boot (R10).
FAR_MS=40: quick disks instead, and six machines in two zones that far apart one way. That is as bad, and 20 gives the evictions. It needs wire.cpp, as common.sh has it.

CONTROL=1: only m1's supervisor acts. Needs libfuse3-dev.

## Cause

Cause (read): `Registrar::move` in src/protocol/membership/registrar.cpp. While a moved worker has not yet started on its new machine, `runs` is
`!takes_over && worker.revision > old_entry_`, so only a plain join leaves it alone. A hand-over takes up to three entries, and a theft takes one and a beat
of the new home. `admit` in src/client/admission.cpp then applies again for the loser.
