# The shape of a difference

At 4,000 workers nearly every cell of a row changes between two sends, so a list of changed cells is
no saving. The aim was an exact row in 100 bytes at an `event_resolution` of 100 ms, for about a
microsecond each to write, read and merge. The first design, with a reference for each stream, met the
bytes (55) but not the time, because a reference was seldom in the cache. [Snapshots](#snapshots) met
both, until [bases](bases-and-resolution.md) replaced them. The result is in [docs/internals/formats/difference.md](../docs/internals/formats/difference.md).

## The model

`bench/micro/traffic.cpp` has 4,000 workers send 2,000 messages a second each, to even destinations,
taking 3 ms plus an exponential 3 ms. It finds a row by walking back through the messages, so it needs
no matrix. It has no stalls, hot receivers or restarts: a real fleet will cost more.

With aligned intervals, a row is in one of two states. For most of an interval it is *settled*: every
busy worker is the same number of steps ahead of any earlier settled row. While the news of a new
interval spreads, it is *mixed*, and carries up to 4,000 real bits.

## Bytes, with a reference for each stream

Means over 3,584 differences, on streams of 32 messages a second from one machine's 8 workers, from
`difference_sizes` at commit 70bb24e. One seed.

| Coding | 100 ms, clocks within 1 ms | 100 ms, within 20 ms | 100 ms, 1 ms, 10% quiet | 20 ms, 1 ms |
|---|---|---|---|---|
| Steps from the last row, packed by block (computed) | 238 | 311 | 322 | 864 |
| Entropy of those steps, as independent cells (computed) | 89 | 152 | 139 | 418 |
| One common step, and the misses in a Rice code | 105 | 170 | 157 | 503 |
| and no step for cells that have been still | 97 | 164 | 97 | 478 |
| and the reference kept for 1 mixed row | 66 | 130 | 66 | 478 |
| for 2 | 57 | 110 | 57 | 477 |
| **for 4 (chosen)** | **55** | **101** | **55** | **476** |
| for 8 | 55 | 100 | 55 | 475 |
| Chosen, but a byte for each miss (commit 14c2a9d) | 67 | 118 | 67 | 580 |
| Chosen, but still after one missed step instead of two | 59 | 110 | 59 | 587 |
| Chosen, but without still cells | 71 | 118 | 264 | 502 |

- **Keeping the reference** beats the entropy line, which assumes that the reference is the last row.
  A mixed reference is paid for twice: going in and coming out. On busy streams it gains little, and
  8 starts to lose: at 125 messages a second from one worker, keeping 0, 4 and 8 gives 74, 60 and 71
  bytes, and at 500 a second from eight, 86, 81 and 76 (106, 110 and 116 with clocks 20 ms apart).
- **Still cells** are what make that safe. Without them quiet workers make every step look mixed, and
  keeping the reference turns 157 bytes into 264. With 70% quiet the chosen coding takes 28 bytes,
  against 293 packed.
- **A byte for each miss** was a close loser: 80 lines shorter, and about 0.4 µs a message quicker at
  100 ms (3.4 µs at 20 ms). Bytes have a target, so the Rice code stayed.

| `event_resolution`, clocks within 1 ms | 100 ms | 50 ms | 20 ms | 10 ms | 0 |
|---|---|---|---|---|---|
| Packed | 238 | 416 | 864 | 1,154 | 3,727 |
| Entropy | 89 | 186 | 418 | 726 | 3,244 |
| Chosen | 55 | 118 | 476 | 942 | 3,832 |

50 ms is the finest of these under 400 bytes. At 20 ms rows no longer settle. At 0 the coder falls
back to bit planes and gains nothing: it is 3% over the packed figure, which leaves out cells that
cross a multiple of 65,536 and the padding of the last block, and charges one byte for a block's head.

## Time, with a reference for each stream

`knowledge_bench`, on a shared AMD EPYC virtual machine with AVX-512, with 1,000 streams taken in
random order. Other work on the machine moved the figures by a factor of two, so these are ranges over
all runs, in µs.

| | 100 ms | 20 ms | 0 |
|---|---|---|---|
| Write | 1.3 to 2.7 | 3.5 to 5.3 | 6.2 to 8.6 |
| Read | 1.4 to 2.0 | 3.2 to 5.0 | 5.3 to 6.6 |
| Read and merge | 1.7 to 2.6 | 3.4 to 5.7 | 6.5 to 8.1 |

Copying and merging a cached row takes 0.25 to 0.4 µs, and each block with a restart adds 0.04 to
0.09. Writing and reading an absolute row takes 200 to 350 µs in all.

Rows are split into 16-bit lows and shared highs so that a reference is 10.6 KB rather than 64. Even
so, loading it seems to be most of the time at 100 ms:

| Change, in back-to-back runs | Write | Read |
|---|---|---|
| As built | 2.7 | 1.9 |
| AVX2 instead of AVX-512 | 2.5 | 1.7 |
| Loops unrolled | 2.5 | 2.0 |
| Prefetch into the second-level cache only | 2.7 | 1.9 |
| No prefetch of the lows | 3.9 | 2.3 |

## Snapshots

At true scale, differences were a quarter of the agent's CPU: every message made several passes over a
cold 10 KB reference at each end. These runs had 500 real agents and 4,000 workers at the reference load
on 20 cores, with all clocks slowed so that they fit, for one second after four of warm-up. Each is one
run. Agents share caches there, so "hot" means only within one wake-up.

| | Differences and merges, µs a message | Bytes of a difference | Row reports, bytes a hop | Exact |
|---|---|---|---|---|
| A reference for each stream | 8.2 | 90 | 20 | 96.6% |
| Snapshots, with moves and rows coded once | 2.7 | 68 | 3 | 100% |
| and the three changes below | 1.6 | 80 | 3 | 100% |

The first line still includes some first rows. Other parts of the agent changed between the runs, which
moves the bytes: they depend on how long news takes to spread.

- **A row that the receiver has just merged is skipped.** Settled rows have the same few bytes from every
  sender, so each worker remembers the last short one, with its snapshot.
- **The live copy of each mailbox block is remembered.** Publishing a raised block began by loading
  the latch's version from a page of its own. That took 0.50 µs a message, and now takes 0.28.
- **No branches in the AVX-512 loops** that predict and merge.

`knowledge_bench`, in µs, with 1,000 streams at 100 ms. About 31 streams share each row, and no row is
skipped. Ranges are over runs on a busy machine.

| | Write | Read and merge |
|---|---|---|
| A reference for each stream | 0.7 to 1.6 | 1.1 to 1.8 |
| Snapshots | 0.12 to 0.20 | 0.43 to 0.50 |
| Snapshots, with the reader made to share none | 0.13 to 0.15 | 1.7 to 2.5 |
| and reusing the last dead snapshot's memory, with a prefetch | 0.12 to 0.14 | 1.3 to 1.8 |

So if no two agents agree, both ends together cost about what they did, and the reader a little more.
At 20 ms and at 0 there are no snapshots, and bytes and time are as they were.

Snapshots replaced keeping the reference for four mixed rows, and are a little shorter: 53 bytes against
55, and 97 against 101 with clocks 20 ms apart. In the model, agents stop sharing somewhere between 250
and 175 messages a second from each worker, where news no longer spreads in three quarters of an interval.

Considered and not built:

| Option | Why not |
|---|---|
| A new snapshot at every change, in place of a stream's own reference | Each message would pay for a copy and a hash, in just the fleets where nothing can be shared |
| Naming a snapshot by its hash on the wire | 8 bytes for a move of 4, and exactness would rest on the hash |
| Merging straight from the snapshot and the sets | Predicting into a scratch row is 0.11 µs a message at true scale, so there is little left to save |
| One row for the agent and the worker | The agent would have to trust the mailbox. Publishing is now the largest part, at 0.28 µs |
| A set coding that is quicker to read | Reading sets is 0.19 µs, and a byte for each miss cost a fifth more bytes |

Excusing latecomers, so that agents agree while a machine stalls, is tested but its worth on real machines
was not measured.

## While knowledge fills in

At a start with little traffic, every row knows its own set of workers, and so has its own highs. Interning
them was then the agent's largest cost. `write_read_and_merge_partial_rows` in `knowledge_bench` gives each
of 500 streams a random half of 4,000 workers. A row took 460 µs, and takes 170 to 190 after three changes:
a flat table in place of `std::unordered_multimap`, a writer that takes its row's blocks of highs where it
used to rebuild and hash them, and a vector comparison of highs. An absolute row fell from 190 to 240 µs to
130 to 160.

Not tried: a mask of unknown cells in each block, which would let such rows share their highs. They would
still be thousands of whole cells on the wire. [Sending fewer such rows](many-starts-at-once.md) did more.

## Wrong guesses

- A cell whose high had just been sent was still predicted to take the common step. At resolution 0
  that widened its whole block. Mending it, and no longer keeping a reference when rows need planes,
  took a stream of 4 messages a second from 5,184 bytes to 4,322.
- Still cells were learnt only on a step other than 0. If most busy workers went quiet at once, the
  common step stayed 0, and the rest were sent as misses for ever. The writer now announces a step of 0
  after as many misses as there are cells.
- An absolute row counted as settled, so a stream began by keeping a reference that might be mixed.
  Golden bytes worked out from the format showed it.
- Snapshots were blamed when row reports nearly tripled in a fleet of 512 whose workers sent 2 messages a
  second. With snapshots off the reports were no smaller (39 MB against 33).
