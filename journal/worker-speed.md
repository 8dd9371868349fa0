# What a message costs in a worker

The goals: 12 million messages a second between two workers of one machine, four threads on a handle as fast as one, and
half of the library's CPU a message. Only the second was nearly met.

## The roofline

Three threads that only copy 128 bytes through two rings, as a sender, an agent and a receiver must, move 21.5 to 24.2 million a
second on a 32-core AMD EPYC. Twelve million leaves each of the three 83 ns a message.

## Results

`bench/system/stream_speed.cpp` with 128 bytes, on that machine with nothing else running. Millions a second, as the median
and range of three alternating runs:

| Machines | Sending threads | 0.1.2 | Now |
|---|---|---|---|
| 1 | 1 | 3.9 (3.4 to 4.1) | 8.3 (8.0 to 9.3) |
| 1 | 4 | 1.9 (1.9 to 2.0) | 7.9 (7.4 to 8.4) |
| 2 | 1 | 4.6 (3.9 to 4.9) | 5.5 (4.5 to 6.3) |
| 2 | 4 | 2.2 (2.2 to 2.3) | 4.8 (4.8 to 6.2) |

In the first row a send went from 138–162 ns of CPU to 71–111, a receive from 127–142 to 84–105, and the agent from 349–406 to 98–119.
The agent is the limit. A send still has two atomic operations and a receive three, at 10 to 25 ns each.

## Each step

Single runs on the same machine while it was busy, in ns a message:

| Change | Send | Receive | Agent |
|---|---|---|---|
| Before | 183 | 155 | 204 |
| A lock that wakes nobody, so that the holder runs on. It is there for threads | No gain | No gain | |
| The clock read once for each tick of the kernel, results built in place, and a short sleep instead of a wake-up in a fast stream | 123 | 83 | 161 |
| Blocks given out lowest first, payloads copied by words, and prefetches | 74 | 89 | 96 |

Two guesses were wrong. Giving out the block that was freed last should have kept it in the cache, but it soon shuffled the
blocks, so that nothing could prefetch them. And loading a ticket to avoid a needless store added a miss of its own.

## At a light load nothing was gained

With 16 workers on two machines and an `event_resolution` of 100 ms, `perf` found 3.7 µs a message in the library's own code in
0.1.2, and 3.5 after these changes. There a call comes after a sleep, and its time goes to cold caches.

Three more changes were tried together and dropped: prefetching what the next call needs as a thread wakes, collecting
outcomes less often and in batches, and fewer clock reads in a wait. Two pairs of runs on a crowded host gave 4.27 and 3.02 µs
without them, and 4.34 and 3.13 with.
