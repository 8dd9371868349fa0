# What is stored by column names its owner, or ends with it

A reuse of a column counts as a move, so no table was reset. That is right only for values that rank by incarnation. Times, counts and masks do not, and the next owner inherited them.

Clearing them when the owner changes is not enough. An agent can die between the change and the clearing, a late roll brings the old values back, and the new owner can be heard before the record tells of it. So each table says whose it is.

| Table | Names its owner by | Cost |
|---|---|---|
| `HeardBounds` | `heard_reuses`. Readers ignore a bygone owner's, and the roster clears them for a later one | 2 bytes an id |
| `Holding` | 16 bits taken from its send count | Up to 3 bytes on the wire, in a reused column |
| A backlog's feeders, the ends of slow and stuck channels, a watch's changes | The public id | 8 bytes an id |
| `IncidentLog::Told` | The public id | none |
| A machine's last hearing | 16 bits taken from the time, which is now in ms | none |
| Standings and keepers | Their incarnations. An answer leaves out a bygone subject's before it ranks or proves anything | none |

An incident's machine id has no room for reuses, so a removed machine's incidents are withdrawn when its id is given away. They keep their places in the ring, so a full history can then have fewer than 2,048.

Still by column: the lasting lives that choose the third generation.

The random runs missed all this because only `--churn` reuses columns, and it checks no time, share or incident. tests/sim/next_owners_test.cpp stages them.
