# Moves that do not run out

A worker's moves were the top ten bits of its incarnations. A tester moved one name until [the 1,024th move failed](bugs/fixed/moves-run-out.md). A reuse of a column counts as a move, and a column was given up after 511. So by computation, five new names or moves a second used up 800 columns a day, and the default memory in two weeks.

| Option | Verdict |
|---|---|
| More bits for moves | The era can spare two, at the price of ending in 2046. Bits from the offset shorten the run of starts in a cut. Either only moves the limit |
| A new id at the last move | Built first, for workers that had never published, and now deleted. The name's stamps fell, state could not follow, and columns still ran out |
| Wider incarnations | Every stamp of the API, the rows and the disk would change |
| Past 1,023, a count in place of the era, with each boot as a move | An incarnation would still tell its stay. But numbers would rest on the record alone, so a recovery or a fleet founded again could repeat them |
| The arrival reserves an era above its old machine's | [Already known to fail](durable-numbers.md): the old machine boots, and reserves a higher one |
| **Past 1,023, the record gives each stay its eras** | Chosen |

A late stay draws only from an era that an entry has given it, and a move begins after the last such era. Both are entries of one history, so there is no race to model. `moves` itself leaps to hold the first era. It so remains the one fencing token, and "is this incarnation over" remains a pure comparison. The reverse, from an incarnation to its stay, is lost: permits and reports of life now carry that.

## Costs

- Nothing changes on the wire for a worker's life, or in its numbers, before its 1,023rd move.
- The view takes 32 bytes more for each id, and 32 KiB more for permits. With a latch for each column's owner it was 80, and fleets at 0.3's least bounds no longer fitted. Two at 0.2's fit only since the plan stopped counting the last quarter of the permits, which a machine of up to 256 workers does not touch.
- A late worker's arrival takes a reservation if the new machine's era is the older. Each new era takes a change for each late worker of that machine, and those start only after it.
- A clock that was far ahead at one machine's boot raises the era of the machines that its late workers move to.
- A recovery can lose an era, as it can a move. A join goes above the last incarnation that it has heard of too.
- A watch tells that stays were skipped by a 16-bit count, so it overlooks a skip of an exact multiple of 65,536.

## Seeds

With `--late-stays`, 2 of 400 ordinary seeds and 4 of 400 of churn failed, all on progress. Plain churn failed 4 of 500. These runs lacked the later fixes for small fleets and empty disks.

| Seed | By its trace |
|---|---|
| 345 | A joinable fleet of two had booted, so its record could not change, and a late worker waited. That is the cost above |
| 374 | An arrival's reservation waited 2.5 s for a dead witness. It now waits only for most, as a newcomer's does. The first guess, that the simulator's operator never forced the move, was wrong |
| Churn, 106 and 379 | A joinable fleet of two had booted, and the operator never recovered it. Three of plain churn's failures read the same |
| Churn, 228 | A founder booted with an empty disk after the other founders had left, and never started. Not traced further |
| Churn, 369 | A dead machine was never written off, though agents advised that |

## A wrong guess

The first check of churn counted any stamp for the last stay that began below it, and failed 25 of 60 seeds, also on columns that were not late. The stamps were of stays that the check had yet to hear of. It now skips those, as it did before, and also demands that no two stays overlap.
