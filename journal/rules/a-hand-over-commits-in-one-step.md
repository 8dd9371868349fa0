# A pipeline's hand-over commits in one step

The example's leaver used to mark its table as empty, send it, and retire whatever came of that. Between those steps a series counted twice or not at all, and a crash made that last.

**Rule.** A new owner keeps what it is given apart, as a gift, which counts only while its giver is no member. A query names the members, so all who answer agree. The leaver keeps its table, and retires only once every gift is `delivered`. So the retirement, which is one entry of the record, makes the whole change.
Each try begins with a roll of the members, which voids gifts of those who are still there, and makes the others' gifts part of their rows. A roll counts only if its sender, when asked, [still has its turn](../bugs/fixed/pipeline-late-roll-voids-gifts.md).

| Option that lost | Why |
|---|---|
| The leaver answers "handing over", and is listed as missing | Totals would be marked, but not exact, and a crash would still need a protocol |
| Numbered parts, which owners take only once | Keys can have other owners at the second try |
| A row of its own for each gift | Rows would grow with every scale-in, and folding two rows is not atomic for a keeper, which pulls row by row |

Before it stops reading, a leaver or mover gives up its keys, and asks each ingest until that has an outcome for its last batch. That replaces a guess, that a second without a message means that all have heard.

It costs 16 bytes a sample for the sums, and about 70 bytes of memory a series. Leavers take turns, and one waits for as long as a new owner is away. While an aggregator moves, others start rows for its keys. An ingest that is silent for `-give-up` is not waited for, and counts what then fails.
