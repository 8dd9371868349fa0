# After a recovery, a whole log is said to be lost while it is copied back

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), on real programs
- Test: `ScatteredLog.*` in tests/sim/recovered_logs_test.cpp
- Cost: while a set is scattered, a page that the likely machines lack is asked of every machine in turn

## How it showed

After `fleet recover`, while a log was copied back, `open_log`, `log read` and `snapshot --out` failed with "no machine has some pages". A machine in reach had them all.

## The cause

A scattered set lists no members, so `PagePulls` asked only the worker's machine and the hint. One page from this machine's own disk made that the hint.

## The fix

That nobody has a page takes everybody's word. Once the likely sources have failed, a pull asks every machine that the record now has in the set, which also covers a set that has changed meanwhile. This machine never replaces the hint.

While a machine that may have the page is away, the read waits, unless a named member has the state whole without it. It used to take any member's word for that, even from an old disk.
