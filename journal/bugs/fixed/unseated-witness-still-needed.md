# A blackout just after a witness has handed on makes it missed

- Rank: 3
- State: fixed
- Found by: a staged test, after other changes shifted its timing
- Test: `RetiredAway.OnceTheyHaveHandedOnNotEvenABlackoutMakesThemMissed`
- Cost: a retired witness may stop 200 ms later

## How it showed

Fetches were unsure, with `too_few_witnesses`, for 7 of 60 values of `HEARSAY_RIG_SEED`.

## Cause

The others had synced their votes for the entry that unseated it, but stored that it was decided only up to 200 ms later. After they had all booted, they needed the old witness to decide it again.

## Fix

Witnesses store a change of seats at once, and the old one allows them 200 ms. If every sync takes longer and the power fails meanwhile, it must still be started or written off.
