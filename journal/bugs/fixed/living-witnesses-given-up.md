# Witnesses that are given up while they run on behind a cut let that side give an old version as sure

- Rank: 1
- State: fixed
- Found by: the model that fixed saved state
- Promises: S3, S4, F16, U11
- Test: `LookalikesOfFive.AMajorityThatIsReplacedWhileItRunsSplitsNoFleet`, and `test_only_a_recovery_gives_up_most_of_the_witnesses`
- Cost: A replaced disk saves nothing while the record cannot change

## How it showed

On the simulator's rig, m0, m3 and m4 of five were cut off. The operator took them for dead, and replaced them under their names. That side saved a version, and m4 gave the one before as sure.

## Cause

Each side has a majority of the witnesses by its own count.

## Fix

Write-offs and replaced disks count only once the record has them, which it refuses for most of the witnesses. History B below now takes `hearsay fleet recover`. Among three machines, [two could still be given up without it](replaced-pair-runs-on.md).

## Why it was thought impossible

A second model judged the first one's proof. It held only where a majority is given up, and had been used for two witnesses and for plain retirements as well. [Those are fixed](minority-of-witnesses-splits-fleet.md). For the rest no fix is possible. Take three histories.

| | m1 and m2 | m0, m3 and m4 | What is promised |
|---|---|---|---|
| A | Lose power for good | Run | The three give sure answers (S9) |
| B | Run, and the operator replaces the others or writes them off | Are destroyed | Saving goes on (U11, F16) |
| C | As in B | As in A, behind a cut | No saved version is denied (S4) |

No message crosses the cut. So in C the three do as in A, and the rest do as in B: they save what the three deny.

**A lease or a wait does not help.** The three are a majority, and would renew a lease among themselves. One that needs m1 or m2 ends in A too, and then two dead machines of five, or two dead witnesses of any fleet, stop every sure answer.

**Empty disks alone** are the same case. A side on which no machine has an old disk sees just what a new fleet sees, whatever file it is given.

Promise 8 now names these two cases and no more. `SplitFleets` gives up machines at random within that limit.
