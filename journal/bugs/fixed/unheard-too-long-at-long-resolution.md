# With a long `event_resolution`, `unheard_for` can be seconds longer than its stated bound

- Rank: 3
- State: fixed
- Found by: the simulator
- Promises: L3
- Test: `Grounds.ALongIntervalDoesNotAgeWhatAQueryTaught`
- Cost: none

## How it showed

`stale freshest`: 2.287 s, where the truth was 1.387 s and 0.8 s more is allowed (seed 758 on ae0c317). It was first listed as 0.1 s too long at a resolution of a second. A sweep then showed it in one seed of 500, and by up to 4 s.

## Cause

`Testimony::learnt_after` allowed for a claim that had waited a whole event interval. Claims had since been made to wait 0.4 s at most, and this second copy of the rule was missed.

## Fix

Both use `interval_awaited`. The simulator's `short age` guards the other direction.
