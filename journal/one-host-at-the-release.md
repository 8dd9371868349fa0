# One host, at the release of 0.5.0

The figures for one machine, for light loads and for 40,000 ids were not to get worse than at 3cb2bf44, and nobody had checked.
These are trained builds, on six fresh virtual machines of 32 AMD EPYC cores that ran nothing else. Their hosts still took CPU at times. **Old** is 3cb2bf44. **New** is 08c64f8c, unless another commit is named. They ran in turn, and cells list runs in order.
One small change to the path of messages came after 08c64f8c, and is not timed.

## What got worse

Below the first row, the new build is mostly 194552ac or 1e7acf77, as the later sections say.

| | Old | New | Cause |
|---|---|---|---|
| **128 workers at 27,000 a second: p99, ms** | 6 to 12 in six runs | 8 and 11, and **207 to 621 in four** | [Not traced](bugs/full-host-has-a-long-tail.md) |
| 128 at 2,000, while the host takes over three cores: p50, ms | 1.2, 1.4 | 2.9, 2.2 | It sends a quarter fewer frames, and saves a fifth of the CPU. Perhaps since stolen time now counts as busy |
| A round trip's p50, µs: median of 17 runs | 32.9 | 35.0 | Not traced. Two hosts of three showed it |
| A starved machine with long stalls, at a load that it can carry: p99 of arrivals, ms | 572 to 680 | 882 to 1,143 | Not traced |
| The agent beside a backlog, MiB | 27 to 29 | 29 to 30 | |
| The same backlog: others' p99 while it fills, ms | 0.75 to 0.81 | 0.86 to 0.87 | |
| An idle agent among 40,000 ids, 2 s after churn: ms a second | 52 to 56 | 71 to 82 | Not traced. After 5 s it is 36 to 44, and 43 to 45 |

The manual had 0.3.0's figures. Its stream within one machine, of 7.3 to 8.5 million a second, and its backlog that drained at 7.2 are now 4.4 and 4.3. 3cb2bf44 is as slow on these hosts, and 0.3.0 was not run again.

**A wrong guess:** the first host seemed to show a stream 12% slower, and twice the p99 for 128 workers at 2,000. Each build had run for two minutes at a time, and the host took 10 to 216 s from the new one's turns, and 1 to 3 from the old one's. With turns of a few seconds both gaps went.

## Beside ZeroMQ

`hearsay-compare run --pattern uniform --payload 128`, for 2 to 6 s. Each run is p50 / p99 in ms / µs of CPU a message. A star marks one from which the host took over half a core, where that was recorded.

| | Old | New | ZeroMQ |
|---|---|---|---|
| 32 x 100 | 0.23/0.52/182, 0.22/0.46/178, 0.25/0.57/207 | 0.25/0.60/207, 0.30/1.24/246, 0.24/0.52/201 | 0.26/0.45/176, 0.24/0.41/167, 0.22/0.39/148 |
| 32 x 500 | 0.26/0.59/139, 0.25/0.56/134, 0.26/0.58/139 | 0.26/0.69/138, 0.23/0.53/122, 0.26/0.58/137 | 0.23/0.44/138, 0.22/0.42/130, 0.24/0.47/144 |
| 32 x 2,000 | 0.33/0.67/83, 0.35/0.76/80, 0.32/0.79/82 | 0.38/0.72/77, 0.39/0.88/77, 0.27/1.01/89 | 0.26/0.57/116, 0.38/2.2/142\*, 0.35/2.7/138\* |
| 128 x 100 | 0.38/1.9/321, 0.31/1.08/279, 0.30/1.09/264 | 0.28/1.03/249, 0.27/1.01/241, 0.31/1.18/276 | 0.22/0.39/142, 0.26/0.48/176, 0.27/0.52/177 |
| 128 x 27,000 | 4.2/10.3/5.4\*, 3.7/7.5/4.6\*, 4.2/12.3/5.2\* | 4.4/621/5.2\*, 3.7/8.0/4.6, 5.5/235/5.3\* | |
| On another host | 3.8/9.3/5.1, 3.8/8.1/4.7, 3.6/6.4/4.5 | 3.9/10.6/5.1, 4.0/296/5.1, 3.8/207/5.6 | |
| 128 x 3,400 | | | 3.4/33/65\*, 3.1/30/66\* |
| 128 x 4,800 | | | 11/44/48\*, 11/39/49\* |

| Earlier, on two other hosts | Old | 194552ac | ZeroMQ, beside each in turn |
|---|---|---|---|
| 32 x 100 | 0.26/0.58/212, 0.26/0.55/215, 0.23/0.48/184 | 0.27/0.58/221, 0.24/0.54/195, 0.23/0.50/189 | p99 0.41, 0.41, 0.38, 0.37, 0.38, 0.43 |
| 32 x 500 | 0.25/0.68/132, 0.26/0.59/139, 0.25/0.55/135 | 0.26/0.58/137, 0.25/0.53/131, 0.73/5.7/182\* | 0.42, 0.43, 0.46, 0.41, 0.42, 9.9\* |
| 32 x 2,000 | 0.35/0.62/73, 0.34/0.68/81, 0.35/0.62/74 | 0.32/0.61/79, 0.37/0.67/76, 2.9/21/71\* | 0.54, 0.59, 0.57, 0.57, 0.54, 40\* |
| 128 x 100: p99 | 1.01, 1.09, 0.95; 1.07, 1.09, 1.00 | 1.09, 1.09, 1.56; 1.00, 1.04, 1.02 | |
| 128 x 2,000: p99, first host | 1.5, 1.5, 1.4 | 3.0, 5.1, 11 | |
| Second host | 2.7\*, 1.4, 2.0, 1.8, 1.9, 3.4\*, 8.0\*, 7.2\*, 2.7\*, 2.2 | 1.7, 1.6, 2.5\*, 2.4, 2.0\*, 2.0, 12.6\*, 5.2\*, 2.6\*, 2.7\* | |

So 32 workers are level on one host, and have a slightly longer p99 on the other. Both builds miss 1.25 times ZeroMQ's p99 at 100 a second.

## Streams, round trips and a backlog

Semicolons part the hosts. The new build is 08c64f8c on the last of each row, and 194552ac before.

| | Old | New |
|---|---|---|
| 128 bytes, million a second | 5.2, 5.4, 5.3, 4.2, 5.1, 5.0; 4.4, 4.8, 4.0, 3.6, 3.4, 3.3, 3.2, 3.3; 4.0, 5.3, 5.0, 4.2 | 3.5, 4.8, 4.3, 4.7, 1.6, 3.4; 3.9, 5.1, 3.9, 4.5, 3.7, 3.6, 3.0, 3.2; 4.7, 4.4, 5.2, 4.9 |
| Within one machine | 4.1, 4.9, 5.2, 3.5, 4.9, 3.6; 3.4, 3.7, 3.9, 4.9 | 3.7, 4.1, 4.4, 3.6, 3.7, 4.3; 4.5, 3.9, 4.4, 4.5 |
| 200 KB, GB a second. ZeroMQ: 2.9, 3.4, 2.9 | 1.2, 1.0, 1.0, 1.2, 0.9, 1.0; 1.1, 1.0, 1.2 | 1.2, 1.2, 1.3, 1.0, 0.7, 1.0; 0.9, 1.1, 1.1 |
| Round trip: p50, µs | 33, 32, 32, 32, 34, 31; 29, 36, 38, 34, 33, 29; 33, 31, 33, 34, 35 | 36, 37, 35, 36, 44, 35; 33, 37, 32, 34, 32, 34; 43, 33, 47, 33, 37 |
| Its p99 | 70, 67, 77, 72, 78, 70; 74, 94, 100, 81, 86, 77; 93, 88, 90, 77, 91 | 79, 83, 86, 98, 666, 94; 98, 153, 79, 77, 98, 81; 128, 89, 117, 75, 99 |

| | Old | 194552ac |
|---|---|---|
| A round trip within one machine: p50, µs | 9.3, 11.5, 11.9, 11.7 | 11.0, 9.1, 11.4, 9.8 |
| A backlog of 20 million of 16 bytes: million a second filled | 2.5, 2.4, 2.5 | 2.4, 2.3, 2.5 |
| Drained | 5.6, 4.7, 5.2 | 5.1, 4.9, 4.8 |
| Others' p99 while it drains, ms | 0.92, 1.01, 0.87 | 1.02, 1.07, 0.91 |

The manual's backlog of 100 million is one run of the new build.

## A starved machine

This is the load of [the bounded turn](bounded-turns.md), with 1e7acf77 as the new build. Four runs went side by side, on eight cores each. No message failed, and no send between healthy machines was refused. Their p99 stayed under 43 ms.

| Thousands a second read | Offered | Old | New |
|---|---|---|---|
| 24 machines of 64 workers, one with 12% of two cores | 16 | 16, 16, 16 | 16, 16, 15 |
| | 32 | 16, 17, 22 | 29, 23, 22 |
| | 64 | 3.8, 4.3, 3.1 | 41, 26, 25 |
| | **160** | 0.1, 0.1, 0.5 | **15.8, 17.3, 19.1** |
| | 320 | 0, 0, 0 | 33, 38, 37 |
| A hot reader, with 25% of one core | 16 | 9.9, 13, 14 | 13, 13, 11 |
| | 33 | 10, 9.5, 12 | 13, 13, 13 |
| | 82 | 3.4, 3.9, 4.3 | 12, 12, 14 |
| | **164** | 4.9, 5.6, 5.3 | **11.9, 10.6, 12.9** |
| | 328 | 8.5, 8.5, 8.5 | 11, 11, 11 |
| Stalls of 200 ms in every 250, and 60% of the rest | 16 | 15, 16, 16 | 15, 15, 15 |
| | 32 | 31, 32, 32 | 30, 32, 30 |
| | 64 | 32, 31, 35 | 33, 32, 38 |
| | 160 | 14, 25, 20 | 22, 31, 19 |
| 40 machines of 24 workers, 12%. Both carry 16 and 32 | 64 | 64, 37, 53 | 64, 52, 64 |
| | 160 | 16, 21, 51 | 53, 22, 67 |
| | 320 | 0, 0.7, 3.2 | 32, 66, 37 |

The aim is that goodput at ten times capacity is that capacity. Taken as the highest load that is carried whole, **the first case just meets it**, at 1.0 to 1.2, though that is only half to three quarters of its own peak. Only 63 to 77% of polls were usable then, against 0 to 19%.
**The others miss it.** The hot reader keeps 0.8 to 0.9. The last two reached only five times their capacity, and kept 0.6 to 1.0, and 0.5 to 1.0. With long stalls the new build is hardly better than the old.

For recovery, 40,000 a second are offered for 10 s, or 33,000 to the hot reader. The backlog's need is its size over the best second that either build showed, less the load that goes on. Times are to half a second, and the aim is twice the need.

| | Old: thousands a second meanwhile | New | Old: recovery, s | New | Old, against the need | New |
|---|---|---|---|---|---|---|
| 8% of the CPU | 1.8, 2.2, 2.1 | 21, 10, 5.4 | 5.5, 7.5, 7.5 | 2, 3, 4 | 2.6, 3.6, 3.6 | 1.9, 1.8, **2.1** |
| Long stalls | 16, 15, 15 | 16, 19, 19 | 2, 2, 2.5 | 2, 2, 1.5 | 1.2, 1.2, 1.5 | 1.2, 1.4, 1.1 |
| 40 machines | 3.4, 7.1, 8.7 | 33, 21, 32 | 3.5, 2, 1.5 | 0.5, 1, 0.5 | 2.6, 1.6, 1.3 | 2.0, 1.4, 1.7 |
| The hot reader, at 12%; 08c64f8c, beside the old | 0.9, 0.9 | 1.2, 1.1 | 38.5, 36.5 | 29.5, 30 | 1.8, 1.7 | 1.4, 1.4 |

Three earlier pairs with the hot reader ended after 12 s, which is less than its backlog needs, and neither build had recovered.

## One agent among scripted machines

`hearsay-lone-agent`, with 1e7acf77 as the new build, four side by side. All passed their checks.

| | Old | New |
|---|---|---|
| 32 workers among 8,000 ids, [with slots held](dense-machines.md): the agent's busy share, % | 67, 70, 66 | **61, 60, 62**, where the aim is 50 |
| With the default tuning | 76, 77, 74 | 72, 75, 71 |
| 40,000 ids: the agent's µs a message | 26.5, 27.9, 24.9 | 22.2, 22.7, 22.8 |
| Its ms a second when idle | 37, 42, 39 | 43, 40, 47 |
| Its peak, and a worker's, MiB | 306, 308, 305; 20 | 307, 304, 306; 16 to 17 |
| With churn: µs a message | 29.4, 26.2, 27.2 | 25.3, 24.7, 24.8 |
| Its peak, and a worker's | 318, 315, 310; 25 | 320, 320, 324; 19 |
| 194552ac, alone on its host, with churn: µs a message | 27.1, 28.8, 27.7 | 22.0, 27.8, 23.6 |
| Its peak | 320, 326, 316 | 316, 320, 319 |
| Idle with no churn, one run: ms a second | 62.7 | 62.3 |

## Against the first version

`hearsay bench --queries --seconds 6`, which is the main job as far as fd60d2e can run it: with no zones or published state, and under 66 machines. It has no trained build. Neither refused, failed or broke anything.

| | | p50, ms | p99 | p99.9 | CPU a message, µs |
|---|---|---|---|---|---|
| 128 workers on 16 agents, 2,000 a second | fd60d2e | 0.43, 0.42, 0.40 | 2.0, 2.4, 1.7 | 3.4, 4.0, 3.1 | 94, 92, 94 |
| | New | **0.60, 0.57, 0.55** | 1.8, 1.4, 1.2 | 6.0, 2.4, 1.8 | 79, 78, 77 |
| 512 on 64, 500 a second | fd60d2e | 6.2, 5.7, 4.6 | 23, 23, 19 | 32, 31, 25 | 116, 115, 115 |
| | New | 4.1, 4.3, 4.1 | 10.7, 10.7, 10.5 | 13, 13, 12 | 98, 92, 89 |

The first version sends every frame at once, and on the smaller fleet its median is the better.

## Every interface

These are of the new build alone. `bench/interfaces/times.py` ran once at each size, beside the other and beside the streams. Cells are µs at 12 / 3,000 workers.

| | C++ | C | Python | asyncio | The program |
|---|---|---|---|---|---|
| `send`, 8 bytes | 0.18 / 0.23 | 0.28 / 0.19 | 0.9 / 0.89 | 1.3 | 0.38 |
| `send`, 900 KB | 750 / 1,700 | 740 / 1,700 | 830 / 2,000 | 760 | 1,200 |
| `receive`, 8 bytes | 0.26 / 0.35 | 0.27 / 0.26 | 0.91 / 0.77 | 1.4 | 0.62 |
| `receive`, 900 KB | 950 / 1,900 | 640 / 1,900 | 850 / 2,000 | 720 | 2,100 |
| A round trip, 8 bytes | 60 / 48 | 40 / 33 | 51 / 43 | **270** | |
| `send_to_all`, 8 bytes to three | 0.62 / 1.0 | 0.74 / 0.92 | **9.2 / 9.5** | | |
| `freshest_all` | 5.1 / 1,300 | 6.5 / 1,600 | 24 / **7,500** | | 16,000 |
| `members` | 1.3 / 290 | 1.6 / 600 | 4.8 / 2,200 | | |
| `status` | 1.4 / 1.7 | 3.2 / 3.7 | 29 / 57 | | 10,000 |
| `fetch` | 320 / 700 | 330 / 660 | 330 / 700 | 390 | 14,000 |
| `snapshot` | 730 / 48,000 | 760 / 36,000 | 790 / 41,000 | | 12,000 |

| | C++ | C | Go | Python | asyncio | The program |
|---|---|---|---|---|---|---|
| A stream of 200 bytes, million a second: median of three | | 2.8 | 1.8 | 1.4 | 0.94 | |
| Of 200 KB, thousands | | 4.5 | 5.1 | 5.1 | 4.9 | |
| A log of 300 lines: CPU ms to append / read, least of three | 3 / 3 | 3 / 3 | 13 / 14 | 141 / 125 | | 11 / 11 |
| Of a million short lines | 130 / 120 | 129 / 119 | 338 / 263 | 611 / 504 | | 156 / 254 |
| Of 5,000 uneven ones | 23 / 49 | 25 / 51 | 41 / 106 | 205 / 186 | | 39 / 76 |

**The worst gap on the path of messages is Python's `send_to_all` of small payloads**: 10 to 15 times C++'s, and over three times as long as three calls of `send`. Next is asyncio's round trip. In time, the worst is Python's `freshest_all`, and in ratio its `status`. None was fixed.

**At 3,000 workers `times.py` can stop with "a wrong answer"**, as it did in both tries with the new build, and in one with the old, whose other try failed unseen. It demands the exact stamp from its first `known_by`. Where we looked, in both builds, the answer was no stamp with an unknown age, which is a true lower bound, and was exact 0.7 to 1.7 s later.
So the check is too hasty, and the figures above are from a copy that first waits for the row. The program's checks are as hasty, so it has no figures at that size, and the old build has none at all.

## The testers' scripts that need a quiet host

One run each, of the new build. All eight pass by their own bars.

| Script | Saw |
|---|---|
| `backlog-delays-urgent-messages` | 10.3 ms, which is 2.2 times plain TCP's wait |
| `burst-detours-stall-bystander` | **2 of 14 bursts still stalled it**, for 372 and 234 ms |
| `far-stream-gets-a-third-of-tcp` | 61% of TCP's rate |
| `idle-workers-slow-their-machine` | 154 µs a request beside 250 idle workers, and 121 without |
| `waiting-threads-burn-cpu` | 1.5 times the CPU beside 64 threads |
| `busy-thread-starves-its-handle` | 0.04 ms, as on another handle |
| `spin-exhausts-cpu-quota` | Never throttled, with a p99 of 0.3 ms |
| `spin-ignores-agent-cpu` | 19% of a core, under a cap of 20% |
