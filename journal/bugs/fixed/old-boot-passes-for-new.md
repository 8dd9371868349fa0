# After a cut, a reliable `freshest` lacks the holders of a machine that booted behind it

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), knowledge and answers, by reading
- Promises: A1, A5
- Test: `Recalling.AMachineThatBootedBehindACutIsNotTakenForOneThatKnowsNothing`
- Cost: A boot that is first heard of late makes answers that need a canvass `awaited` until the next

## How it showed

Only in the simulator: it has no script for the real programs. Just after a cut had healed, a reliable answer lacked a holder that was shown alive, and had known its event for 6 s.

## Cause

A canvass need not cover a new boot for 1.5 s, since its workers can have known nothing for long. Any boot counted as new when it was first heard of.

## Fix

A roll says whether its boot is new, and the 1.5 s count from when that was written. [The rule](../../rules/unknown-is-not-never.md) is the same.
