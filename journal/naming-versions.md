# What names a published version

`publish` used to record an event, which named the version. On 500 machines with 4,000 workers, one `publish` a second from each took the p99 wait
from about 50 ms to 149 ms, and 64 bytes of state cost as much as 4 KiB. So the event was the cost: it falls in mid-interval, rows then never settle
on common values, and agents cannot agree on a reference for their differences.

## Three things that cannot all hold

1. Sends before a `publish` are below its version, and sends after it are not.
2. A receiver knows at least the stamp of the message that it reads.
3. Publishing adds nothing to rows.

A send just after `publish` would need a new stamp by 1, which enters rows by 2. So 1 gives way, and only above a resolution of 0: the rest of the
interval keeps its stamp. A program that replays messages from a checkpoint calls `tick` after `publish`, and pays for that event.

## Options

| Option | For | Against |
|---|---|---|
| A third field in `Stamp`, which counts versions within an event | Rows never see a version. `hold` stays exact | Changes the C struct, Python's pair and the JSON. A program that keeps a stamp as two numbers takes two versions for one |
| Low bits of the event count versions | Two numbers | Rows keep 16 low bits for each cell, which would wrap every few seconds. Ticks no longer count by one |
| Hold the version back until the next interval | Trivial | `publish` must return its name at once, and `wait_for_copies` would take an interval |
| **The version takes the next free number, and the next event catches up** | Two numbers, one total order, no format changes | See below |

None was measured against the others: the first three fail on what they break, not on speed.

With one version in an interval, the next event takes that version's number, so the cell steps by 1 as differences predict. With `n`, it steps by `n`.
That costs the cell's bytes once an interval, but it happens on the grid, so rows still settle.

## What a fetch teaches

A worker that learnt 4,000 versions from a snapshot would pass the early ones to every row, which is the fault again. Teaching nothing would make `hold`
refuse what was just fetched. A table of fetched versions would mend that, but not a version that came in a payload or from a third party.

So a version is kept within 256 of its worker's event, and one that would go further is an event. That one bound does both jobs. A fetch teaches the
version less 256, which was certainly reached and is never early. `hold` takes up to 256 above what the keeper knows, as a claim that is never
learnt.

At a resolution of 0 a fetch teaches the version itself. We first went by the asker's resolution, and a review showed that this overstates: a fleet that shrinks to 256 workers goes to 0, and keeps its older versions.
So each version now says whether it was an event.

`hold` goes by the present resolution, so it refused such an older version until its worker's next event was known, which for a dead worker is never.

| At a resolution of 0, `hold` takes | Finding |
|---|---|
| Up to 256 above what the keeper knows, as at any other | Not built. 0.2 documents that an invented stamp is refused, and in most small fleets none could be a version |
| The same, only once the resolution has been above 0 | Not built. It accepts invented stamps, and no agent knows the fleet's whole history |
| **Also what this handle has fetched since** | Chosen. The fetch is proof. It takes 16 bytes an id, only in a handle that meets such a version |

One that came at second hand was still refused, so [the second was built too](bugs/fixed/hold-refuses-second-hand-version.md), once agents could tell one another of that history.

## Vetting a stamp

A version that came in a payload, or from a third party, leaves no trace in the keeper's row. So a true one and an invented one are the same to `hold`, which never waits, and `freshest` named a stamp up to 256 too high ahead of true keepers.
Any event of an earlier incarnation got through too. With the check added, 7 of 20 seeds showed it.

| Option | Why not, or why |
|---|---|
| Make versions known to rows | That is the cost which this design removes |
| Carry the sender's last version in each message | Not built. Every letter pays, and it covers no third party |
| Carry it in bulletins | Not built. Every machine pays for every worker, a claim waits for the next regular one, and earlier incarnations are not covered |
| Name the keeper with the highest stamp that is known | It would be a stamp that the keeper never held |
| Hide the claim until it is proved | That hides the best keeper of a worker whose machine died just after it sent its state |
| **The keeper's agent vets it, and says so when it cannot** | Chosen. A keeper that knows its stamp costs nothing |

Events and versions take their numbers in turn, so any later one of that incarnation is proof. The agent first looks at what it has: holders, other keepers, its own copies, and what fetches found. Otherwise it makes a lookup for no bytes, one for each subject at a time.
The subject's machine answers with the last number in its mailbox, which can also refute the claim. If it is gone, the copies answer.

Meanwhile the keeper's last claim stands, and its machine's feed vouches for nothing later. To tell the claim as unchecked at once would leave a busy replica nearly always without a stamp. After 300 ms it is told that way,
since a feed that is a second late is `behind`. The keeper is then named last with no stamp, so a program can still ask it, and the answer is not reliable if it might have been the best.
