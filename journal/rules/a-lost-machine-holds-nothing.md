# A machine with no route holds nothing that others wait for, and a slow one only its share

| Pool | A machine with no route | A slow one |
|---|---|---|
| Asks and fate asks | None is opened, and those that are open are closed | Past the limit, every machine may still have four |
| Grants of room | Its senders' accounts are dropped, and each is owed a status | One lease for each turn, as before |
| Contacts | Owed statuses are dropped after 3 s, so retired workers' contacts can be taken back | New contacts go beyond the plan |
| Memory for sent bytes | Its session starts again if the pool is short | Large records go in turn, and leave an eighth to small ones. Slow machines leave room for one largest record |
| Memory for reassembly | The same | The same share |
| Link queues, relay queues | Unchanged: each queue gets at most what is left | |

A machine counts as quick until one of its records takes over 200 ms, and [over a quarter](../bugs/fixed/once-slow-waits-behind-narrow.md) of what the slowest take (`SlowShare`). If it turns slow while it holds the room that is kept for
quick ones, and one of those waits, its session starts again. That loses 200 ms of its transfer, or twice what its last record took. Taking unknown machines for
slow instead would put a near machine's first record behind all the far ones.

Sessions are not reset whenever a route is lost, since each short cut would then cost absolute rows.

The simulator missed these because no run reached a limit. `scarce` now leaves four questions, and the memory of one large record at each end.
Seeds also lower the size from which a record counts as large.
