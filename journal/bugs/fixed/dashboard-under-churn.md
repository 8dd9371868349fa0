# Under churn, the dashboard loses retired workers' names and incidents, misses crash loops that move, and raises brief false alarms

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), whose part was the dashboard
- Promises: H10
- Test: `test_joins_moves_and_reuse_keep_names_and_raise_no_false_alarm` and the next two in tests/http/live_test.py, and `HealthOfAFleet.ACrashLoopIsFollowedFromMachineToMachine`
- Cost: a machine that joins and is never heard is flagged up to 3 s later

## How it showed

These were seen in Chromium, on real agents.

- Once a column is reused, History turns "x0 crashed" into "#6 crashed". A last reader that retires becomes "Worker 14".
- An orderly join or move shows a machine or worker as unheard for about a second.
- After `leave`, a machine whose closed worker has saved state keeps its tile, and nothing says that it left.
- A worker that crashes six times in 13 s, on another machine each time, gives "0 crash loops".
- Picking a machine fades a crashed worker's tile to a contrast of 1.4.
- Some retirements never reach History. One screen gave a worker both 35 and 26 unread, and a crash 183 s old reads "4 min".

## Fix

| Find | Now |
|---|---|
| Names | The dashboard follows the names even while no page is open, and keeps those of the last owners. Holders and senders come with theirs. One that was gone before it started is "retired worker #6" |
| Alarms at a join | What the page has seen arrive gets time: a worker the 5 s by which state is judged, and a machine that was never heard 3 s. A move has [its own fix](moved-worker-unheard-for-a-moment.md). A worker that crashed or must run is rightly silent between its end and its next start |
| A machine that has left | Its tile and its panel say so |
| A crash loop that moves | Each machine keeps the last streak that it heard of. A worker's first crash on a new machine goes on with it. A move still ends the loop until then, and a crash that the new machine never heard of is not counted |
| Fading | Only calm workers fade |
| Two counts of unread | Every list takes the backlog's |
| "4 min" | Ages still round up, but to a tenth of a minute under ten |

Two were no bugs. Restarts are counted since the last move or reboot, which the panel now says. And History has no kind of incident for a retirement: what looked like one was the close of a worker that must run, and an optional one's close is meant to be left out.
