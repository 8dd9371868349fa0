# Gaps between the interfaces, and the load's own cost

## What timing every interface found

The first table showed the program and Python far behind C++ in a few places. These are three runs of each
commit, in turn, at 4,000 workers on an otherwise idle host.

| Gap | Cause | Before | After |
|---|---|---|---|
| `hearsay receive`, 128 bytes, µs a message | A write for each message | 4.2, 4.8, 3.7 | 1.2, 1.0, 1.0 |
| The same, 16 KiB | A string made for each byte, and JSON built to validate ASCII | 300, 230, 260 | 61, 50, 55 |
| `hearsay why`, ms | It parsed the fleet file again for each local agent | 390, 550, 380 | 70, 54, 48 |
| `hearsay silent`, ms | It parsed the file twice | 36, 46, 33 | 27, 31, 24 |
| Python's `silent` listing all, ms | Each cause was looked up by calling the enum's class | 2.4, 4.8, 2.5 | 0.95, 1.6, 0.91 |
| Python's `freshest_all`, ms | The collector ran again and again over the growing answer | 33, 51, 33 | 20, 22, 14 |

The next widest was `hearsay freshest` for all workers, at 170 to 250 ms. Building its JSON without initializer
lists brought that to 110 ms, measured on another host. The same change to `/api/members` gave 7.7 ms against 8.8, which is
within the noise, so it was left out.

C's `freshest_all` spent much of its time on the fresh pages of a second 1.7 MB, and now converts the C++ answer where it lies. Python's
shares equal holders, stamps and numbers, and takes the tuples of numbers away from the collector, whose next pass had cost more
than the call. With the faster ranking beneath it, five runs in turn on [a stand-in for a busy fleet](answers-at-scale.md#queries) gave:

| Python, ms | Before | After |
|---|---|---|
| `freshest_all` | 11.3 to 12.7 | 5.0 to 6.7 |
| That, and a list of every last reader | 27 to 33 | 6.5 to 8.4 |

Answers that make their objects only when read would come nearer to 2 ms, but would no longer be the lists and named tuples that programs rely on.

Python's named tuples are still made through `tuple.__new__`, which copies the fields once. Allocating them directly would
depend on the layout of a tuple, and one wheel serves every later Python.

The tool also found that a row could stay stale for good. With about 100 workers on each machine, the memory plan shrank the
matrix along with the send buffers, until 512 workers had room for 332 rows.

## Copies that were not `memcpy`

A profile by function looked even, so we had left the stream alone. By instruction it showed that the receiving agent copied
every payload **one byte at a time**: g++ 12 does that for `std::ranges::copy` from constant bytes. And since a send block
has 256 bytes, the compiler knew each copy to be short, and made it `rep movs`. Now both call the C library, and adjacent blocks are one copy.
The same commit removed three stalls on values passed through the stack, which the profile showed but which were not timed apart.
Four runs of each, in turn, on a host of its own:

| Stream | Before | After | After, with `-O3` and link-time optimisation |
|---|---|---|---|
| 128 B, millions a second | 4.2, 4.6, 4.0, 3.6 | 4.9, 5.4, 5.3, 4.4 | 5.3, 4.9, 5.1, 4.7 |
| The same in `make compare` | 5.2, 4.9, 5.3, 5.1 | 5.6, 4.4, 4.2, 4.9 | |
| 16 KiB, thousands a second | 45, 48, 45, 39 | 50, 56, 56, 46 | 51, 61, 53, 45 |
| 1 MiB, a second | 629, 678, 734, 702 | 1,125, 1,087, 1,092, 1,084 | 1,018, 1,210, 1,074, 689 |
| The agent's µs a message, at the reference load on 16 agents | 14.1, 12.7, 13.0, 15.3 | 12.9, 12.6, 12.7, 15.2 | 12.4, 14.3, 13.9, 15.3 |

Large messages gain, and for small ones the two measures disagree, so we claim nothing there. In a flood the agents can now outrun the
receiver, so a queue forms and the stream's p99 was often longer (4 to 122 ms, against 3 to 21). The compiler's flags gained nothing, and were left.

Eight times ZeroMQ's rate would be 75 ns a message in each of four threads. Each worker spends about that on its lock, its clock and the
fence before it decides whether to ring. Only a call that takes a batch would avoid those.

## Round trips with two speeds

A round trip of 8 bytes took 350 to 440 µs at 3,000 workers, and 310 to 360 from blocking Python at 12, where 0.1.2 had
shown 38 and 74. We suspected the pacer's slots, and were wrong: the two agents logged no review of slots during 8,000 trips
from Python, and forbidding slots gained nothing. Nor did Python stop spinning, for it sleeps on the descriptor in both versions, once a trip.
Only its agent and its peer spin.

One fault was in both versions. Each worker counted its own way to its next trial of spinning, so two with different pasts
seldom tried together, and a trial alone tends to fail. Trials now begin by the messages' numbers, which both see.

These are µs on an idle host of 32 cores, with one fleet for each line of figures. Python's are medians of batches of 800 trips.
The trials together were a prototype, which began them at a multiple of the count instead of on passing one.

| | Python at 12: batches over 200 | Python at 3,000 | C++ at 3,000, three runs |
|---|---|---|---|
| 0.1.2 | Not run | 55 to 428 | 74, 194, 100 |
| 0.1.2 again | Not run | 79 to 479 | 422, 69, 350 |
| Trials apart | 8 of 24 | 389 to 428 | Not run |
| Trials apart, no slots | Not run | 423 to 455 | 402, 381, 375 |
| Trials together | 1 of 24 | 362 to 401 | Not run |
| Trials together again | Not run | 385 to 416 | 269, 179, 370 |
| Trials together, no slots | Not run | 419 to 489 | 476, 443, 477 |
| Spinning without trials | 0 of 24 | 130 to 452 | Not run |

So trials together seem to help at 12 workers, and **do not mend 3,000**. There 0.1.2 has both speeds too, but reaches the
faster one more often, and why is not known.
Our guess is that one slow trip outlasts the spin of 200 µs, after which all sleep and the next is as slow.

That guess was right. A trial begins with the other threads asleep, and that exchange takes 300 to 500 µs, so the spin ended just before the reply. The spin now lasts
800 µs, and an exchange still counts as quick only under 200. The p50 in µs on an idle host, six runs each with 1,000 workers on 20 agents:

| | p50 | p99 |
|---|---|---|
| A spin of 200 µs | 410, 42, 406, 388, 345, 40 | 467 to 1,163 |
| 800 µs, in the trained build | 36, 36, 32, 31, 32, 36 | 82 to 113 |

## The load generator

A worker under the reference load was suspected of wasting CPU in the generator and the checker. A profile of 16 workers on four
cores gave them 5 to 14% of a worker's time, the library 13 to 36%, and the kernel's sleeping and waking the rest. Drawing sends 32 at a time
and recording waits 64 at a time cut their share by about a tenth, which is 1% of a worker, so that was left out.

What costs is one timer for each Poisson send. Timer slack is the only lever, and its lateness counts as waiting:

| `--send-slack-us` | Worker's µs a message, two runs | p50 wait, ms |
|---|---|---|
| 50 | 26.2, 24.7 | 0.49, 0.41 |
| 250 | 19.9, 16.9 | 0.52, 0.48 |
| 500 | 14.5, 17.7 | 0.62, 0.66 |
| 1,000 | 17.7, 16.2 | 0.66, 0.54 |

The default stays at 50, which is Linux's own, so that the load stays what it was.

## The tail of a ping-pong

The p99 of a round trip had gone from 67 to 99 µs in 0.2.0 to 98 to 204. There were two causes.

- **A tally waited for a run that its channel had moved past.** Such a run can never count as confirmed, so its timer sent a frame of its own 1 ms later, and the runs behind it did the same. It is now an exception at once.
  Frames a message fell from 1.16 to 1.002, and in the simulator from 1.17 to 1.01.
- **A reply and a status in one turn looked like traffic that gains by slots.** The pacer then stayed in them for 20 ms at a time, and a quarter to three quarters of the slowest 2% of trips were there. Each departure now excuses one more arrival.

| p99 in µs, on an idle host | |
|---|---|
| Before, 13 runs | 98 to 204 |
| With slots forbidden, which stands in for the second change, 6 runs | 86 to 126 |
| Both changes, 9 runs | 63 to 77 |
| 0.2.0, in turn with those | 62 to 119 |

The first change was not timed by itself.

## Lists of the whole fleet

At 3,000 workers `health` copied every worker's report to find that it was empty, and now looks first. The list of `silent` grew by doubling, which took fresh pages at every call. It is now sized once it passes 64, and
the loop is compiled as one function. On a busy host `health` went from 36 to 10 µs, and the listing from 270 to 46, with no worker but the asker open. In the table's fleet they went from 140 to 53 and from 270 to 140; 0.2.0 had 41 and 88.

An asyncio `receive` still takes about 1,000 ns, against 500 to 700 before each task's messages were confirmed apart. A `send` takes 660, against 950.
