# A winner below the best event on record needs proof

A table has four places, two of which may be saved for other machines, and it was lazy: while a subject was busy, only the nominated receiver claimed. So only its top was exact.
The client took whatever was left after the asker, `exclude` and the lost were removed, and called it reliable.

## The agents' part

- **No claim that has a place waits for long.** Every `claim_patience` (0.6 s, and 2.3 s at 4,000 ids) a machine notes the most that its workers know and have read of a busy subject. At the next look it claims whatever would have a place even so (`Holders::audit`). Where winners take turns, they fill the table and this finds nothing.
- **Tables are alike.** The lead used to push its oldest winner out before the standings had it, so the fourth place differed between machines. A full lead is now settled first.
- **Readers save no places for other machines**, and the second holder never gives way.
- **A loss is on record** (`Generation::lost_at`), with the best lost reader.

## The client's part (`Inquiry::prove`)

| The winner is below the best because | It is reliable |
|---|---|
| A holder or reader was lost | A second after the agent noticed, and once every heard machine's claims are from 0.7 s after that |
| The caller left better ones out | If it is in a place that was not saved. Else if the rows of all who could beat it, or [excerpts](../bugs/fixed/large-fleet-exclude-never-reliable.md) from their machines, are under 2 s old. Else if its subject runs and its event is under 2 s old, which `feed_age` then shows |
| All four readers are left out | Never: rows have no send counts |
| Its incarnation is no longer kept, or a read was torn | Never |

## What was tried

The review's trial proved every doubtful case by the matrix. That cannot work at 4,000 workers, where under 500 rows fit, and `freshest_all` from the receiver of every stream would scan 16 million cells. Hence the bounded wait for claims.

The first version searched every row, and asked for all that were old. A tester showed that one question then spoilt `knows(p, q)` for 10 s, and was never answered in a large fleet. A holder without a place can only be on the subject's machine or a better holder's, so only those rows are needed now.
It also took a recent event as proof after its subject had died, and waited a whole `silence_threshold` for a lost preview.

## Why the simulator missed it

It asked only as an observer with nobody excluded, after a calm second, and never looked at `reliable`. `Reliance` now holds every asker's reliable answer to what workers knew 2 s before, and askers retry with one winner after another excluded.
It also demands reliable answers in a calm fleet. It found these holes in the first version:

- Readers that were left out just after a loss.
- A retired subject's contacts can be taken back, with readings that had not been claimed. They now are, first. Places that come free later cannot be filled, so such an answer is not reliable, on a machine that knows of the retirement.
- A doubt that had ended on the asker's machine, and not yet on a holder's. The view now shows it for 2 s more.
- [A loss that one machine sees late](whoever-drops-a-claim-asks-again.md).

Its demand for reliable answers leaves out the limits above, crowded tables of keepers, which `stale keeper` covers, and feeds that pages of 32 bytes never catch up with.

## Cost

The view has 128 more bytes for each id, with the other two rules. At 4,000 workers on 500 machines with the default bounds, the arena fell from 536 rows to 479. The manual said 730, and 200 at 8,000, where 3 fit before and after.
