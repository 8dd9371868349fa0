# With an `event_resolution` of a second, `unheard_for` can be 0.1 s longer than its stated bound

- Rank: 3
- State: open
- Found by: the simulator
- Promises: L3
- Test: none: seed 758 on ae0c317 shows it, and later commits have shifted that run
- Cost: none

## How it showed

`stale freshest`: 2.287 s, where the truth was 1.387 s and 0.8 s more is allowed.

## Cause

Not traced. `Testimony::learnt_after` allows for a claim that has waited a whole interval, though claims now wait 0.4 s at most.

## Fix

Not tried. The age errs on the safe side.
