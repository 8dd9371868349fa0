# Lives, best holders and other workers' rows

## Signs of life

Flooding every machine's news over all 21 links costs 21 copies, and a fixed tree breaks with its
relay. So each machine asks one neighbour, the last hop of its route, for each other machine's
bulletins, and asks a second when they are overdue. Link states are flooded, since they seldom change.

An age must not rely on clocks, and a frame that sat in a buffer must not look fresh. Each link bounds
the difference of its two clocks from both sides, from the fact that no frame arrives before it is sent.
A bulletin's time is restated at each hop by the earlier bound.

Every machine reads every bulletin, so reading must be cheap. The roll of incarnations is still sent each
time, which needs no state to agree on, but is parsed only when its hash changes. What does change lies
in 32 bytes a worker, where it was a latch in a 744-byte column. Claims no longer bring the lives along.

A reboot first took dead workers off `silent` for a second, since "never started" counted from the
agent's start. The chaos checker found it. Such workers are now listed at any threshold.

## Best holders

| Option | Finding |
|---|---|
| Read the answer from the matrix | Rows are up to a second old, and the target is 100 ms |
| Every machine claims what it learns | 500 machines would each claim 40,000 times a second |
| The sender's machine announces who acknowledged | Silent in just the case that matters, when that machine dies |
| **The sender nominates one receiver of each event; others volunteer once the table stands still** | Chosen. One claim for each event, and it works without the sender |

Volunteering is a feedback loop. With 500 agents on one host, late nominations made every machine
volunteer, and bulletins became 356 of the 400 MB sent. Volunteers now have a budget.

On 472 machines, placing claims was the agent's largest single cost (466 of 4,032 samples in its own
code), nearly all of it cache misses from looking up the other holders' lives and machines. A short cut
for new winners skipped that, but lost a busy subject's runner-up on a third machine, and no test reached
it. Now those lookups go to 16 bytes a worker and are fetched ahead, and there is one path. A claim still
touches five lines of its table, and every machine still reads one for each event. Machines announce at
eight different offsets in a tick, so an interval's claims do not arrive together.

| Fault | Cause | Fix |
|---|---|---|
| No runner-up on a third machine (seed 182318) | A retired worker, whose own agent was down, kept its place in the tables, though answers hid it | It counts as lost |
| The same (seed 164853) | Behind a one-way cut, one machine still heard the best holders and had no reason to offer its own. Its neighbour had no route to them, so it never asked for their bulletins | A machine with no route is asked of every neighbour |
| No runner-up for a busy subject with two receivers | The one that was never nominated had always read later. So it ranked as a winner, and winners wait for quiet | While the table needs its machine, it ranks as an outsider |
| The last reader came late | After a power loss, each volunteer's later reading restarted all the others' wait | Only a new event does. On 500 simulated machines, the worst of 8 workers went from 675 to 270 ms |

### A new winner in two cache lines

At 4,000 workers each machine places 40,000 claims a second. On 125 real machines a claim took about 1 µs, which would be 2.6 µs a message
at full size. The floor is one line written for each claim.

| Option | Finding |
|---|---|
| Overwrite the winner, and leave the runners-up | Not built. It changes what an answer means: they would never be recent |
| **A lead:** the last three winners lie in 128 bytes beside the tables, and readers rank both together | Chosen. The agent moves them into the tables only when it must decide something there |

With `row_ages` under `perf`, 4,000 workers on 100 machines at 40 messages a second, these are samples in the later part of one run each.
The channels' code, which did not change, shows the noise.

| | Reading and placing claims | The channels | Ratio |
|---|---|---|---|
| Before | 1,530 | 1,010 | 1.51 |
| With leads | 947 | 880 | 1.08 |

A first, shorter run showed no gain, since tables are narrow while a fleet starts, and since asking whether the holder is alive missed the cache
before anything had been fetched ahead. That check is now made only for claims that the lead refuses. A machine's own nominations went into the
lead after this measurement. What is left is mostly the miss on the lead itself.

### Around a restart

On hundreds of machines, two of four runs gave a wrong last reader until 0.2 s after a restart, and nine tries on 20 agents
did not. Holding back one path in the simulator gives such an answer every time. News of a successor comes by three ways, in any order:

| First to arrive | What went wrong |
|---|---|
| Its machine's bulletin | Nothing |
| Another machine's claim about it | `freshest` was about the successor, while `presence` and `previous_incarnation` went by the roster. If the machine died before any bulletin got out, that lasted for good |
| A stamp in the asker's own row | `previous_incarnation` was one incarnation too early |

| Option | Finding |
|---|---|
| Hold a claim back until its bulletin comes | That may be never, and the successor's own last reader would be lost |
| Let a claim update the roster | The roster also binds messages to a queue and a machine, which a claim does not name |
| **The queries take the newest of the three** | Chosen. No format changes. Until its bulletin comes, a successor inherits its predecessor's silence, as `machine_unheard` |

Calling such a successor `crashed` once the old machine had been heard for a second without it was wrong for moved workers, in
3 of 1,500 seeds. So one that a reboot took before any bulletin stays `machine_unheard` until the next starts.

A busy successor also hid late readers of its predecessor, since its tables were reviewed only until 5 s after the predecessor's
last event. Now each reading brings a review, until every worker of the machine has read from the successor.

## Other workers' rows

The first idea was to name a row as "all up to round r, except these". It needs rounds that every machine
agrees on, and a dead machine becomes an exception in every row for ever.

| Option | Finding |
|---|---|
| Each agent reports to each other machine in their session, and its workers share a row of a moment ago | The first version. A row crosses 2.6 links for each reader and is acknowledged, so a trickle of messages kept every link sending. The arena needs a row for each machine |
| **Reports go down the tree of bulletins, and are asked for again if lost** | Chosen. One link for each reader, in frames that are sent anyway |
| **Landmarks:** a few busy workers offer their rows, and the rest name one that they have passed | Chosen. A landmark is a real row, so it needs no agreement and has no exceptions. A busy fleet needs a handful of rows in all |
| **Frontiers:** one machine offers the newest that anyone is known to hold | Added for sparse traffic, where a worker's row is itself seconds old. One stamp that never spreads spoils it, so landmarks stay |

These figures are from before workers [caught up](#sparse-traffic). They are for 4,000 workers in the simulator, with default memory bounds, and one observer that watches every
cell of 10 workers of each kind. The first second has dense traffic, so that all have heard of all. Each is one run.
On 200 real machines, 1 message a second gave 17.7 s.

| Machines | Messages a second from a worker | Stalest row, s | Rows, KB a second a machine | The first version |
|---|---|---|---|---|
| 500 | 37 in the whole fleet | 0.2 | 13, and 250 frames a second | 9, and 750 to 1,070 frames |
| 40 | 30 | 1.2 | 50 | 0.9 s, 330 KB |
| 100 | 30, and a tenth of them 0.5 | 1.3, and 0.6 for the quiet | 460 | |
| 100 | 8 | 3.3 | 930 | |
| 100 | 4 | 4.3 to 5.3 | 910 | 11 s, and still rising |
| 100 | 1 | 16, and still rising | 850 | |
| 100, with 8,000 workers | 30, and a tenth of them 0.5 | 1.8; the quiet reached 4.2 in a run of 6 s, and do not all fit | 830 | |

So between about 0.02 and 4 messages a second, the 5 s target was missed. Nearly every row then differs from
every other, and they fit neither 1 MB a second nor the arena, which holds 734 at 4,000 workers and 199 at 8,000.
The lower end of that range is an estimate.

What failed:

- A worker that never sends has an own cell that nobody else learns, which stopped its whole machine from
  sharing. The own cell now travels beside the row.
- Comparing a new row with a stored one cell by cell was 13% of a 32-core host when 500 agents started.
  Rows are now put in their stored form first, and compared by blocks.
- **Budgets at the origin alone let 500 agents on one host collapse:** 17 of 22 GB were rows, and 9,629 of
  1.2 million messages arrived. While knowledge fills in, each row has its own highs, and a starved origin
  hears too late what the others send. Now relays drop what exceeds the budget, repairs get only what is
  left, a starved machine handles far fewer rows, and a row that is filling in waits. Rows were then 2% of the
  bytes, and every message of the window arrived. Sending a mask of known cells beside common highs would
  remove the cause, and is not built.
- With 512 workers on 5 machines, some rows were never stored. We blamed the highs, and made rows share more
  of them. The cause was the memory plan, which shrank the arena along with the send buffers.

### Sparse traffic

Catching up and frontiers, which this section chose, gave wrong answers and [were removed](right-or-not-reliable.md).

A model of 4,000 workers that send at random gave the least that shipping rows could cost. It counts a cell in its
subject's sends, and grants an ideal coder each column's distribution and no headers. A row need only lie between its
owner's present row and the one of *w* seconds ago, so each cell is rounded towards its column's most useful value. But
it must then be sent every 4.7 - *w* seconds.

| Messages a second | Bits a cell, *w* = 0 and 3 | KB a second a machine, at the best *w* |
|---|---|---|
| 0.1 | 2.4, 2.3 | 380 |
| 0.3 | 2.4, 2.0 | 760 |
| 0.5 | 2.4, 1.7 | 910 |
| 1 | 2.4, 1.1 | 1,020 |
| 2 | 2.4, 0.4 | 360 |
| 5 | 2.4, 0.0 | 0 |

So rounding gains nothing where it is needed, and the worst rate is about 1 a second.

| Option | Finding |
|---|---|
| Code each row well, and store it as a few bits above a shared one | Not built. The ideal coder takes the whole budget, with no time to repair a loss. It needs new wire and shared-memory formats, and four times the bytes at 8,000 workers |
| Name rows by their causes: report each message, and let every machine replay the merges | Not built. By estimate only 50 KB a second at 1 a second, but every machine then holds all rows, at least 16 MB and older versions besides, and a lost report leaves the rows that follow from it low |
| **Catching up:** give an overdue worker a frontier, so that it has passed one | Chosen. No format changes, and it works at any size. The price is that rows know more than their causal past, which the promises allow |

The frontier is 2 s old, so that recent news still travels by messages alone. It holds only what some other worker has
learnt, so silence by state does not change. A worker catches up only while rows are *crowded*: three quarters of the
arena is wanted, or the budget has been short for 500 ms. Workers that pass frontiers count as wanting a row, or the
verdict would lapse as soon as it had worked.

With `row_ages`, 2,000 workers on 40 machines, and three seeds each:

| Messages a second | Seconds | Stalest row before, s | After | KB a second a machine, before | After |
|---|---|---|---|---|---|
| 0.1 | 20 | 10.0 to 10.1 | 2.7 to 2.8 | 32 to 34 | 12 |
| 1 | 15 | 14.7 to 14.9, the whole run | 2.6 | 589 to 596 | 34 |
| 5 | 10 | 4.2 to 4.6 | 2.7 to 2.8 | 722 to 728 | 116 to 118 |
| 20 | 6 | 2.3 to 2.4 | 2.3 to 2.5 | 32 to 33 | 31 to 37 |
| 100 | 3 | 1.0 to 1.1 | 1.1 | 23 | 23 |

Nobody caught up at 20 or 100. From 5 to 12 a second workers do, though rows met the target there without it, on most of the budget.
On one host with 400 real workers in little memory, 15.2 s became 2.6.

The first version passed every simulated run and gave 7.6 s on real processes. Those workers had inherited rows from
the run before, so each frontier had some more new incarnations, and highs of its own. Idle workers kept old frontiers in
the arena until the highs ran out. The simulator then showed 17 s with default memory. Now, when the highs run short or a row is
coarsened, every worker that is not busy moves to a recent frontier, and that run gives 2.7 s. An arena of 160 KB or less
for 288 workers still takes 7 to 8 s after all restart.

Still open: a silent worker's stamps are in no frontier, so a fleet whose workers sleep between messages without calling
the library may gain little. That was not measured.

### A row that was stale for over 5 s

The simulator found one in 30,000 scarce seeds. We guessed that repairs were starved of budget, but there was plenty. A worker
that had been passing frontiers waited 4.4 s for the next, its whole row was then lost on the way, and a repair takes two
inventories, or 1.5 s. It now waits 3 s. Another seed asked three times in vain, most likely since the other end had dropped the idle
session each time, and the ask went with it. It is now repeated as soon as the session starts again.

## Queries

`knows` reads the kernel's coarse clock, so that the cache misses of successive calls overlap. These are
medians in the simulator at 4,000 workers, in batches of 33 with every cache cold, without the lock or clock.

| | Before | After |
|---|---|---|
| An observer's `knows(q)` | 490 ns | 140 ns |
| A worker's `knows(q)` | 180 ns | 210 ns |
| `knows(p, q)` | 290 ns | 270 ns |
| `freshest(q)` | 1.7 µs | 1.1 µs |
| `freshest_all` | 1.4 ms | 1.4 ms |
| `silent` | 0.13 ms | 0.05 ms |

A second round used a real `Observer` on a view of 4,000 busy workers, which a stand-in for the agent kept rewriting. The asker slept
and walked 8 MiB before each turn. These are the median and range of 15 runs of each commit, in turn, on a host whose other
work made it swing between two speeds.

| | Misses in a row | Before | After |
|---|---|---|---|
| `knows(q)`, in batches of 33, ns | 1: the table | 530 (265 to 631) | 369 (193 to 449) |
| `knows(p, q)`, likewise | 3: p's entry, its block, the highs | 1,087 (530 to 1,279) | 699 (478 to 821) |
| `freshest(q)`, likewise | 2: the table, its holders' lives | 1,603 (1,214 to 1,896) | 1,396 (1,135 to 1,641) |
| `freshest_all`, ms | | 1.9 (1.3 to 2.9) | 1.2 (0.8 to 1.6) |
| The same from C | | 2.9 (1.8 to 4.3) | 1.5 (1.0 to 2.2) |

`knows` now asks for its first line before it takes the lock. That removes no miss: it lets them overlap with the lock, the clock
and the last call. A lone call with nothing cached takes 0.8 µs, and 2.6 for `knows(p, q)`, since each miss is on a page of its own
and a virtual machine walks two sets of page tables. So 100 ns holds only when warm. A worker's `knows(q)` is two misses in its
mailbox, and was left alone.

| Option | Finding |
|---|---|
| An observer without a lock | `knows(q)` 303 ns against 378 with the prefetch, but `knows(p, q)` 1,080 against 731. A replaced view could never be unmapped |
| Guess the highs from another row, to fetch them early | `knows(p, q)` 578 ns against 731, but only by reading the view before the lock, when it may be unmapped |
| A dense array of best stamps | Not built. It would save page walks for an observer, and change the shared memory |
| Rank without branches | Little by itself. `freshest_all` gained when it also stopped copying each table, and fetched the lives and its own output ahead |

## A finer `event_resolution`

The bound is 150 bytes of knowledge a message and hop. On 500 real machines, 0.1.2 took 122 at 100 ms, and 323 at 50 ms with only 90% of messages exact.
`difference_sizes` models what lies between, as the mean bytes of a difference:

| Clocks agree within | 100 ms | 90 | 80 | 70 | 50 |
|---|---|---|---|---|---|
| 1 ms | 53 | 64 | 131 | 90 | 109 |
| 20 ms | 97 | 122 | 306 | 230 | 205 |

We did not find out why 80 ms is worse than 70. At 90 ms differences grow by a fifth or a quarter and claims by a ninth, which would leave almost no
margin for a gain that nobody would notice. The limit is bytes, which saving CPU does not change, so the default stays at 100 ms.

The fleet's clock used to wrap each minute, so machines on the two sides of the wrap disagreed on intervals that do not divide one. It no longer wraps.
