# Under churn, the dashboard loses retired workers' names and incidents, misses crash loops that move, and raises brief false alarms

- Rank: 3
- State: open
- Found by: an independent tester (a model), whose part was the dashboard
- Promises: H10
- Test: none
- Cost: none

## How it showed

These were seen in Chromium, on real agents, and no fix has been tried.

- Once a column is reused, History turns "x0 crashed" into "#6 crashed". A last reader that retires becomes "Worker 14".
- An orderly join or move shows a machine or worker as unheard for about a second.
- After `leave`, a machine whose closed worker has saved state keeps its tile, and nothing says that it left.
- A worker that crashes six times in 13 s, on another machine each time, gives "0 crash loops".
- Picking a machine fades a crashed worker's tile to a contrast of 1.4.
- Some retirements never reach History. One screen gave a worker both 35 and 26 unread, and a crash 183 s old reads "4 min".
