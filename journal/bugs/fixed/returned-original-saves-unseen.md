# A replaced machine that returns after the others have lost power is not stopped, and what it saves is never fetched

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), core
- Promises: S2, S4, S7, N1, N13
- Test: `ReplacedMachines.StopOnTheirReturnThoughAllWhoHeardTheReplacementHaveBooted` in tests/sim/moved_workers_test.cpp
- Cost: For each machine, ten bytes in the incarnation record and three in the floors that a new link carries. One more sync on a witness for each boot

## How it showed

m0 was away, and a replacement saved a version under its name. All but the original then lost power, and the replacement stayed off. The original came back and ran on. Its worker started with a lower incarnation, and every machine gave the replacement's version as sure, and not the one saved last.

## Cause

Only link states showed that a later copy had run, and they are in memory. The floors on disk could not, since a copy that was refused may raise one too.

## Fix

The floors now have each machine's last run: the highest epoch that it was heard with. It is synced before notice of that boot is taken, so a majority has it before the copy saves or keeps anything. A copy with a lower epoch is refused, and stops. That also covers a change of both folders that is [taken back](run-dir-changed-back.md).

The test failed before the fix and passes now. The tester's script holds in its three forms, and so does its control.

Three older tests had to follow. `OutdatedClone` now rolls the sender's record back, or its agent would refuse the outdated copy at once. `Newcomer` lets the original stop during a fetch. `WaitForCompanyOnlyWhileNoSenderWaits` took seven of eight tries that kept step with a timer, and two came at 4.9 and 4.9998 ms. It now takes 700 of 800, and gets 798.

**Not built:** a new era whenever the floor is above the machine's own. Workers that are open would have gone on saving under their low numbers.

The simulator missed it because a blackout must fall between the end of a clone and the return of its original, and it mends that cut by the time that it scraps the clone.
