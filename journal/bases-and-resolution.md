# One shared reference, and resolution that gives way

## The problem

With 4,000 workers, the whole job had three times the p99 of messages alone. It is a loop: longer waits make larger differences, which take CPU,
which makes waits longer. We reproduced it on the stand-in (125 two-core machines, 32 workers each at 500 a second): p99 116 ms alone, and 167
and 240 with everything, at 320 bytes of knowledge a hop and 77% exact.

`whole_job` shows the same in the simulator, with links of 3 ms, for 40 s of CPU a line. There, messages alone cost 153 bytes of differences a hop, and
one `publish` a second made that 308. Its profile on real machines showed why the CPU follows. Each agent cut [its own snapshot](shape-of-a-difference.md#snapshots)
and hoped that others had cut the same. One event off the grid ends that, so every session fell back on a cold reference of 10 KB at each end.

## What each change gains

In the simulator, 4,000 workers on 125 machines, once settled. Bytes are those of differences, for each hop. CPU there is not given, since it moved by half with the host's other work.

| | Publishing | One tick a second |
|---|---|---|
| d4d7cd7 | 308 | |
| [Publishing adds nothing to rows](naming-versions.md) | 151 | 308 |
| and a fixed 250 ms | 63 | |
| Bases, and resolution that gives way (it goes to 400 ms) | 46 | 136 |

On the real stand-in, with the whole job, one run each on the same machines at `dfe2fff`:

| | p50, ms | p99 | Agent, µs | Knowledge bytes a hop | Exact |
|---|---|---|---|---|---|
| Bases, fixed at 250 ms | 16.3 | 82 | 25.4 | 116 | 99.3% |
| Bases, giving way | 15.4 | 66 | 24.3 | 82 | 99.9% |
| The same, messages alone in one zone | 13.5 | 58 | 22.7 | 77 | 100% |
| The same, whole job and one tick a second | 22.0 | 118 | 30.0 | 207 | 93.5% |
| and a burst of 4 MB for exact rows in place of 1 (other machines: 50 without ticks) | 17.5 | 86 | 27.4 | 206 | 98.5% |

A fixed 250 ms needed no code, only the setting, so there is no commit to name. It lost at full size, and would cost a fleet of 300 workers resolution that it can afford.
Bases without the longer intervals were not run on real machines. In the model they gain no bytes without ticks (56 against 53), so their worth there is in CPU and at a start.

**At a start** every session used to need an absolute row of 13 KB, rationed. A base crosses each link once. In the simulator's first three periods of 0.8 s, 24%, 66% and
99% of messages were exact before, and 92%, 100% and 100% now.

## How the reader comes to have the base

| Option | Why or why not |
|---|---|
| Sessions carry moves from base to base, as they did for snapshots | Needs nothing new, but each session pays for every tick: 73 bytes a message at 500 machines, and 290 at 1,000 (computed) |
| The reader says which base it has | The base is then three delays old, which is half as many bytes again, and rows are coded once for each reader |
| A segment's header names its base, and relays send that ahead | Relays would pin bases, and so would every segment kept for a resend |
| **Flood each base on every link before using it** | A relay has had it before the segment, and so has passed it on before the segment. No header, no request, and 1 to 2 bytes a hop |

Only the last was built. It fails for a link that is new or a segment that is seconds late, so a difference on a base has a length, and a reader that lacks the base turns
the run away as if its queue were full. That happened 0 times in 20 million messages when calm, 26 times when a third lost power, and 406 times across a one-way cut.

## Who cuts

A leader would be the lowest machine in reach, which may be dead, starved or without busy workers. So each tick belongs to one machine, by a hash, and turns are shared ever more widely while they
are missed. Bases are ranked by generation and not by time, since the fleet's clock jumps when its root reboots. An agent keeps the highest 64 and refuses any below one that it
has dropped, which is all that stops a flood from going round for ever.

Thought through and rejected:

- **A base that only rises** (the maximum of the last and the cutter's rows). A worker that only receives knows its own events, and nobody else does. Every such cell would end up in the base, and in every difference.
  So a base is cut afresh, from senders alone.
- **Cutting at every turn.** A base cut while an interval's news spreads is half ahead and half behind, at random. It waits until 15 of 16 moving cells have stepped.
- **Votes on the resolution.** Idle machines would outvote busy ones, and each vote would be a new base. It is a lease instead: any machine over its budget doubles it on its turn, any that still needs it renews it, and it halves after 3 s without either.

## Wrong guesses

- **That 1 MB of burst would do for exact rows.** It was sized for intervals of 100 ms. With ticks, the 100 ms in which news spreads cost about 1,000 bytes a message, and 6.5% of messages lost exactness at half of the mean budget.
- **That a row with other highs in an eighth of its blocks is far from the base.** Ids are dealt in turn, so one machine's restart touches 32 blocks of 63 with one cell each. The limit now counts cells.
- **That a small fleet would stay at 100 ms throughout.** The first rows list every start, so 270 workers go to 200 ms for three seconds after one. We left it: those bytes are real.
- The model once gave 551 bytes at 80 ms. Its cuts were timed from 1,000 ms, which is no multiple of 80, so they fell while news spread. The old cutter had hidden that by giving up.

## Not built

All of an interval's cost comes in its first fifth, and the p99 of single seconds follows how many of those they hold. Staggering workers' intervals by block would level that, but no row would ever be
settled, so every message would pay for passes over 8 KB, as with ticks (3 to 5 µs). Coding and merging by block would be needed first.

## A load's start

On 499 real machines the intervals took 6 s to double from 100 ms to 1.6 s, and starved machines got a backlog meanwhile that lasted the run. Each step waited for a whole count at the new length, and threw away the part before it.

**Differences that are 3.3 times over their budget now take the longest intervals at once**, as soon as the count under way could no longer end below that. A smaller excess doubles them as before, and they come down by halves.

| Bytes of differences a hop, in each quarter of a second | 1st | 2nd | 3rd | 4th | 5th | 6th | 7th | 8th | 9th | 10th |
|---|---|---|---|---|---|---|---|---|---|---|
| By doublings | 197 | 581 | 700 | 324 | 328 | 461 | 225 | 128 | 164 | 83 |
| At once | 197 | 521 | 338 | 40 | 42 | | | | | |

That is `whole_job --rate 250 --delay-ms 8`, one run each. Half of the first quarter's messages are not exact in either. The first ended at 800 ms, so such a fleet now has coarser events for a few seconds, or for good if they cost it over 0.6 of the budget even then.

| Option | Why not |
|---|---|
| Rise by as much as the excess needs | No difference costs more than a machine row, so the excess stops at about eight times. That asks for 400 ms, where the starved machines' trouble was |
| A machine that is over its budget lengthens its own intervals | Rows are cheap only on one schedule. And when all are over it, the next turn is 25 ms away |
| Large fleets start coarse | A quiet one would lose resolution that costs it nothing |
| A shorter pause after a large base, of 100 ms for 400 | The third quarter then has 112 bytes. But bases that each bring new highs push the others out sooner, just when queues are longest |

**The resolution also sawed.** On calm real machines it went from 800 ms to 400 and back every 4 or 5 s, and the starved machines' waits rose with each fall. They are the first to go over the budget.
A machine that is short of CPU now holds the length while its differences take three eighths of the plain budget, where others need that share of a larger one.
