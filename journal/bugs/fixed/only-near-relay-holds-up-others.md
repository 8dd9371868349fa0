# A stalled relay held up healthy machines for seconds, if every other link was far

- Rank: 3
- State: fixed
- Found by: the simulator, seed 114005641 on 58b5d21
- Promises: O1
- Test: `FarLinks.LeadRoundTheOnlyNearRelayWhenThatStalls` in tests/sim/repair_test.cpp
- Cost: none

## How it showed

A relay's agent was paused. Messages between two healthy machines went on into its link for over 2 s, although 22 other links worked.

## Cause

A step round a near link could only take another near one, and there was none. The link had lately been slow, so it had up to 3.8 s before it was down.

## Fix

Once the link has been silent for 300 ms, a far one will do. The test's message took 3.4 s before, and 1.1 s now, most of it the session's own wait to send again.
Our first try allowed the far step at once. A link is often late for a moment, and `TwoSites.TrafficKeepsOffLinksThatAreMeasuredToBeFar` failed.
