# Names are confirmed before an answer rests on them

A fetch made itself sure, but the name that it began with, and the list of workers in a snapshot, came from whatever record the agent had.

**Rule.** A whole list, a sure "no such state", a "restore it elsewhere" and a "safe to stop" need the witnesses to confirm the agent's record. The names are read again after that. An agent that has no room for all of its record gives only the last of them.

The question goes over a desk, as a fetch of `kRecordSubject`. That subject has no set, so its lookup is just the question to the witnesses which any fetch of a worker without state puts.

| Option that lost | Why |
|---|---|
| Judge by `reliable`, or by the witnesses that are heard | An agent hears them before it has caught up. Only users who may not fetch still go by that |
| A new wish on the board of applications | It needs its own deadlines and retries, which desks have already |
| Mark every entry of an unconfirmed snapshot as out of reach | Those entries are sure, and a snapshot may have none |

It costs one round trip to the witnesses for each snapshot. Without most of them, a snapshot of all gives its entries and then fails with `out_of_reach`, and `snapshot`, `restore` and `fleet show` exit with 4.

The simulator missed all of these because it drives `Fetcher` by column, and runs no command. Their tests run the real programs, in `tests/cli/test_stale_names.py`.
