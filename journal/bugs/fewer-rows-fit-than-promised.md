# With the default bounds, far fewer rows fit than the manual of 0.3.0 promised

- Rank: 3
- State: open
- Found by: the model that was fixing `freshest`
- Promises: K10
- Test: `OldFleets.HoldTheRowsThatTheThirdReleasePromised` in tests/sim/old_fleets_test.cpp, expected to fail
- Cost: none yet

## How it showed

The manual said 730 different rows at 4,000 workers, and 200 at 8,000. Measuring the cost of [a fix](../rules/a-lesser-winner-needs-proof.md) showed that 0.3.0 had 536 and 3. There are now 479 and 3.

## Cause

Not traced. The rows get what the memory plan has left, so the figures probably date from before other parts of it grew.

## Fix

No fix has been tried yet. The manual gives today's figures, but only the fall from 536 to 479 is the cost of a fix.
