# Two witnesses that are replaced or retired while they run on behind a cut let that side give an old version as sure

- Rank: 1
- State: impossible
- Found by: the model that fixed saved state
- Promises: S3, S4, F16, U11
- Test: `LookalikesOfFive.TwoClonedWitnessesSplitNoFleet` and `LookalikesOfFive.WitnessesRetiredInTurnBehindACutSplitNoFleet` in tests/sim/lookalikes_test.cpp, expected to fail
- Cost: none

## How it showed

On the simulator's rig, m0, m3 and m4 of five were cut off. The operator took them for dead, and on the other side either replaced two under their names, or retired all three in turn, in steps that `fleet check --after` allows. That side saved a version, and m4 gave the one before as sure. With three witnesses, one replacement and one retirement do it. Known bugs 10 and 22 had touched on this, but promise 8 did not name it.

## Cause

Each side has a majority of the witnesses by its own count.

## Fix

None is possible while a fleet can recover from the loss of most witnesses. Take three histories.

| | m1 and m2 | m0, m3 and m4 | What is promised |
|---|---|---|---|
| A | Lose power | Run | The three give sure answers (S9) |
| B | Run, and the operator gives the others up | Are destroyed | Saving goes on (U11, F16) |
| C | As in B | As in A, behind a cut | No saved version is denied (S4) |

No message crosses the cut. So in C the three do as in A, and the rest do as in B: they save what the three deny. That holds whatever steps giving up takes.

Only the number of steps could change. The witnesses could remember the last set, and refuse to save until most of it has the new file. The operator would then start replacements under the old names, as the manual says, and split the fleet that way. To need three replacements, a boot's takers would have to be known boots themselves. Then two machines of five that reboot together while a third is down could not save.

The manual now says to switch a witness off before giving it up.
