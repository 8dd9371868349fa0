# Pulling other workers' rows

## The problem

Every machine read a report on every row, asked about or not, and inventories even while idle. At 5,000 machines those alone were 530 KB a second, where the whole idle output may be 200.
Where every worker asks now and then, as in the benchmark, every machine also took [the previews](previews.md) of all rows.

## Options

| Option | Finding |
|---|---|
| Pull each row whole, and nothing else | Not built. A machine has room for 200 rows at 8,000 ids, so `known_by` over a large group would never have an age |
| Flood a bitmap of the machines whose workers have all passed a base | Not built. It gives first answers, but one quiet worker spoils its machine's bit, a bit names no incarnation, and each round rewrites an entry for every worker |
| Keep landmarks, and send their reports only to machines that ask | Not built. One question a second costs its machine all of the fleet's reports |
| **Ask machines for lists, in which a busy worker names a base** | Chosen. Bases reach everyone anyway, so landmarks, their election, reports, previews and inventories all go |

## What it gains

One run each, on a loaded host.

| | Before | After |
|---|---|---|
| `hearsay-lone-agent`, 5,000 machines: rows when idle, KB a second | 532 | 0 |
| The same under load: bytes; µs a message | 14; 0.3 | 0; under 0.2 |
| 1,000 machines, each worker asking six times a second: bytes sent a message, without answers to others | 3.6 | 0.6 |
| `row_ages`, 2,000 workers at 100 messages a second, 8 rows asked about: stalest, s; KB a second a machine | 0.3; 17 | 0.3; 0 |
| The same with all asked about on one machine | 0.8; 22 | 0.6; 8 |

## What it costs

- Above 1,024 ids a first answer is empty, and the row of a machine that died before anyone asked is never seen.
- Groups that do not hear of each other pass no common base, where up to three had landmarks. Their rows are pulled whole, and take turns if they do not fit. The same holds where there are no bases.
- A row that every machine asks about is sent to each, within its machine's budget.

## What failed

- One budget for all answers. Rows that nobody had asked about used up a starved machine's, and the others were 2.7 s stale.
- Not pulling a row for a while after a list had served it. It then grew 1.6 s old. That rule now holds only where whole rows would not fit.
- Asking a machine seldom once it had refused. Chance still chose the rows. Now the machine that answers lets each row through once it is overdue.
- **Giving a sample 1.5 s to find its base.** On 125 real machines of 64 workers the stalest row was 9 s old, where landmarks had 1.5, and 70 s under churn. Slowly spreading news shows the same in the simulator. A sample now has 5 s, and meanwhile its worker names each later base that it covers.
- Pulling a row whole once its list was 750 ms old. Lists from 5,000 machines take twice that, and the least arena there has one slot, so each pull took the base from all 40,000 workers. Where rows do not fit, one is now pulled only if its last list had no recent base for it.

## What the lists showed in other parts

Idle sessions of a small fleet now carry a few bytes twice a second, and two tests failed.

- A list that was lost at a relay held up the next message by over 100 ms. A lost tally could do the same. Up to 64 lazy bytes now go again in that message's own piece.
- When every path suddenly slowed, the p99 of the next 8 s was 880 to 1,010 ms, and 645 to 725 without lists (12 seeds). All of the rise was in the first seconds, and it went when links' windows were held fixed. Shorter delays of acknowledgements and statuses, and quicker estimates of lanes and of answers, changed nothing. A window now learns a sudden delay four times as fast: 780 to 830 ms (8 seeds).

## Rows that are left over

A recorded run on 500 machines broke `rows_keep_up` in 372 of 560 checks. That rule dated from when every machine got every row. The recorder asks about rows at random, so among thousands nearly every question is a first one.

In the run's last 30 s, 400 of 610 answers were over 5 s stale. Each of them stated an age above 5 s, every stated age was true, and none had a recorded question about that row on its machine 1 to 10 s before.

An independent tester (a model) judged that **the rule was wrong, and not the product**. 0.4.0's manual promised 1 s only to a row that is asked about, and said that a first answer may be older. Its first answers about busy workers were in fact at most 3 s old. Pulling gives that up on purpose, and the changelog has the step.

| Replacement | Finding |
|---|---|
| Above 1,024 ids, excuse an answer that states its age, unless its machine asked 1 to 10 s before | True to the promise, but it checks only two answers of that run |
| That, with `--follow 1` in large runs | Not built. One row is followed for good, so none is seen to lapse and return. A thinned digest breaks the chain of questions, and a run without the option passes |
| **That, and the recorder asks again a second after each old or empty answer** | Chosen. The repeat is held to the 5 s, even if it is empty, and needs no other entry of the digest. A record with excuses and no repeat fails |

The variant `pulled` shows the same with 25 workers, one of which has id 1,100. Failures of checks, in one run each, with both rules on the same record:

| Agents | Old rule | New rule |
|---|---|---|
| As they are | 50 of 490 | 0 of 727 |
| Changed to pull each row only once | 266 of 318 | 901 of 1,061 |
| Changed to pull nothing | **0 of 23**, since empty answers passed | 448 of 471 |

The run on 500 machines has no repeats, so **it says next to nothing about rows that are asked about**.
