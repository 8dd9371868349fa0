# The dashboard misleads while agents and workers start, stop and move

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), in Chromium
- Test: tests/http/upkeep_test.py, `test_a_clean_stop_is_told_from_a_failure_and_waits_are_shown`, `test_with_most_agents_stopped_it_does_not_blame_its_own`
- Cost: none

## How it showed, and the fixes

| It showed | Cause | Now |
|---|---|---|
| After 4 of 86 restarts of its own agent, all other machines were unheard for a poll, in a reliable view | The list of machines is a moment older than their count | While the two differ, one that was never heard is not listed |
| A fast worker was blamed for its retired namesake | A cause had only a name | It has the id |
| No level, and no reason for unknown versions | | Both show |
| "Its agent: running" of a dead machine with only optional workers | Not listed as lost was taken for heard | The API lists those machines too |
| "0 held up" while a third of all messages were | That counts workers, and the cause was a machine | The header has the share of slow messages |
| A slow reader's panel had only a badge | | It has the cause and the wait |
| History called a clean stop "lost or cut off", and the banner blamed its own machine for two | | The dashboard keeps the stops that it has seen |
| A move in order flashed "1 silent", and a machine that never ran was "perhaps still running" | | A moved worker has a newcomer's 3 s. Such a machine is "not heard since this agent started" |
| Only the healthy senders to a dead worker glowed | A stuck channel marked both ends | It marks neither if the receiver is silent |
| Each held-up save repeated its advice, with backticks | | It stands once for each obstacle |
| A click on a tile did nothing | | It picks the machine |

The first is tested on the fake fleet, since real restarts show it too seldom. [Some faults are left](../dashboard-forgets-stops-and-departures.md).

The ten tests of upkeep_test.py were seen to fail with the old page and server. The two on a live fleet were not tried so.
