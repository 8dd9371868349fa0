# A slow anchor is replaced by a short-lived machine

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), saved state
- Promises: S11
- Test: `FourAnchors.TakeOverFromOneThatIsSlow`
- Cost: none

## How it showed

With one lasting machine on a slow link and two idle, 25 of 25 saves were on short-lived machines alone.

## Cause

`Placement::around` tried only the assigned anchor.

## Fix

It takes the next lasting machine that is usable.
