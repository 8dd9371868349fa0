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
version less 256, which was certainly reached and is never early. `hold` takes up to 256 above what the keeper knows, as a claim that is shown but never
learnt, which already existed for earlier incarnations. The price is that `hold` no longer catches a stamp that is only a little too high.

That cannot be closed without losing right answers. A version that came in a payload, or from a third party, leaves no trace in the keeper's row, so a true one and an invented one are the same to `hold`, which never waits.
Holding the claim back until the subject's next event, or until agents find the version, would hide the best keeper of a worker that died just after it sent its state. Making the version known is the cost that this design removes.
So a program that invents a stamp up to 256 too high sees it in `keepers`, where version 0.2 refused it. Nobody learns it.
