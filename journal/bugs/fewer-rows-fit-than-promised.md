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

The rows get what the memory plan has left of a worker's 32 MiB. At 4,000 workers the view's tables take 7 MiB, the mailbox 11, the process 6 and room for the fleet to grow 2. That leaves about 5 MiB, and 730 rows need 6.7.
At 8,000 the tables take 14 MiB, the send buffer is already below its modest size, and the agent is at its bound too. 200 rows would need 3.6 MiB in each.

## Fix

None was tried. At 4,000 the rows could have the room for growth, or a third of the send buffer. At 8,000 only higher default bounds would do, and those are promised as well. The manual gives today's figures, but only the fall from 536 to 479 is the cost of a fix.
