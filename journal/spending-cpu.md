# How much CPU to spend, and on what

## The problem

0.1.2 took its frame rate from the number of cores. On a roomy host it waited four times as long as ZeroMQ, and on one
core it was throttled. Five separate loops reacted to lateness. Now one controller says how many frames a second the
agent can afford, and the pacer turns that into a slot. Waits below are in ms, and each figure is one run unless it says otherwise.

## Rotation

A segment takes whichever of its dimensions sends next. In the simulator (`routing_waits 125 2 4000`, 1.6 ms slots):

| | p50 | p99 | Frames a second |
|---|---|---|---|
| Fixed order | 6.2 | 12.0 | 2,182 |
| Rotation | 5.0 | 7.8 | 2,439 |

Second chances made up for a missed slot, which now costs one slot and not a cycle, so they are gone.

On 125 real two-core machines it first gained only p50: 8.9 against 10.0 in fixed order, and 10.3 with no read between slots.
**Every variant had the same p99, 40 to 52, as 0.1.2 had.** We had expected slots to set it. Three to five machines had half of their CPU
stolen, and they did.

## Handicaps

So a machine that is kept from running says so in its link state, and is no longer used as a relay. Only handicaps above the
median count, so a fleet that is throttled everywhere does not chase its load round. The same machines, on quieter hosts:

| | p50 | p99 | Busy cores |
|---|---|---|---|
| 0.1.2, twice | 8.9, 8.3 | 27.7, 26.2 | 0.98 |
| No handicaps | 7.3 | 29.3 | 0.81 |
| From 12% of lost time, twice | 8.0, 7.1 | 22.5, 18.7 | 0.75 |
| From 6% | 8.1 | 20.7 | 0.69 |
| From 6%, with 3.2 ms slots | 11.7 | 26.5 | 0.70 |
| From 12%, with links late after 4 ms and not 22, plus twice the usual | 7.4 | 22.0 | 0.72 |
| From 12%, with workers' timers on a 1.6 ms grain | 7.4 | 18.3 | 0.82 |

The default is 8%. Earlier copies and the coarser grain are within the spread of the default's two runs, and were not taken up.

Shedding ignores up to 30% of stolen time. It rose at 50% lateness and fell only at 33%, so a machine that lost half of its time
crept to the longest slots, for nothing.

## What it measures

Idle time from `/proc/stat`, since busy time is sampled at ticks and misses work that runs on aligned timers: one run showed 1.3 busy
cores while its processes used 3.9. The rule is `frames + (limit - busy) / cost of a frame`. The cost took three tries.
32 workers on 4 agents and 8 cores, at 2,000 and 4,000 messages a second each:

| Cost of a frame | p50 at 2,000 | At 4,000 | Fault |
|---|---|---|---|
| All busy time over the frames, but at most 200 µs | 0.55 | 0.73 | With 16 agents on a host, each takes the whole step, which overshoots (by reasoning) |
| The same, but at least 150 µs | 0.55 | 1.17 | A doubling needs the machine under half of its limit, so it sticks |
| 0.6 of it, at least 150 µs, and a limit of 75%, not 66% (kept) | 0.39 | 0.50 | |
| ZeroMQ, beside the last | 0.29 | 0.55 | |

In the last run the CPU a message was 63 and 36 µs, against ZeroMQ's 96 and 59. The agent's profile there is a quarter futex wake-ups,
a fifth `send` and a sixth sleeping, so little is left to save in its own code. Medians of three runs in turn with ZeroMQ, on a host of their own:

| p50, p99, CPU µs | Hearsay | ZeroMQ |
|---|---|---|
| 32 workers on 8 cores, 100 a second each | 0.21, 0.49, 178 | 0.20, 0.35, 135 |
| 2,000 | 0.42, 1.00, 65 | 0.33, 0.84, 101 |
| 128 workers on 32 cores, 100 | 0.32, 0.93, 277 | 0.22, 0.41, 138 |
| 2,000 | 0.51, 1.64, 75 | 0.47, 1.45, 102 |

Nearly idle, an agent of 16 sends almost four frames for each message, and we guessed that messages waited behind its broadcasts. Sending only two such frames a turn
(`7885d02`) gave p99s of 0.49 and 0.93 against 0.49 and 0.82 without, and was removed.

Stolen time alone was a bad sign of throttling: a busy host took 12 of 32 cores in short bites, and the agents went to their longest slots
(a p50 of 4.6 against ZeroMQ's 0.65). It now counts only together with a stall of 20 ms.

## Spare cores are not enough

We expected direct links to halve the p99 on four cores. On 64 such machines, whose traffic is tunnelled:

| | Frames a second | Hops | p50 | p99 | Agent µs a message |
|---|---|---|---|---|---|
| 0.1.2, twice | 4,320 | 1.77 | 6.3, 6.0 | 16.7, 16.4 | 15.6, 15.0 |
| By idle time alone, twice | 13,900, 15,500 | 1.43, 1.25 | 5.1, 4.8 | 18.0, 20.3 | 28.6, 29.7 |
| The same with no direct links | 14,100 | 1.77 | 4.8 | 15.6 | 28.9 |
| Held to 45% busy | 5,500 | 1.77 | 5.0 | 11.8 | 18.8 |

The p50 did not move with the frames, so we think that they queued in the tunnel. The sign that the agent can see is the links' least round
trip, about 1.1 ms there, and it now sends at most six frames in one beyond its assured rate.

On 125 one-core machines with 8 workers, 0.1.2 had a p99 of 127, slots of 3.2 ms had 194, and slots of 6.4 ms had 93. With 4 workers the two
slots tied (48 and 47, against 56), and the shorter had the better p50. So a throttled machine halves its frames only above 55% busy.
On two cores [that was a mistake](real-machines.md#wrong-guesses), and the rule now counts what is left idle.

## How long caution lasts

Halved frames and handicaps outlasted their causes by 10 s. Halving also began at 55% busy and ended only below 47%, on the assumption that it saves a seventh. So a machine that was half busy when calm, and had once been
throttled during a surge, never got its frames back. On 1,000 real machines, cycles were still doubled 9 s after a heal.

Both now last 250 ms longer than their cause, and four times as long with each relapse, up to 10 s. That bounds how often they change, so the second threshold is gone.
These are 150 simulated one-core machines, 51% busy when calm, after a fifth was cut off one way. One run each.

| Seconds after the heal | 2 | 3 | 4 | 10 |
|---|---|---|---|---|
| Machines with doubled cycles, before | 25 | 28 | 28 | 29 |
| Now | 24 | 10 | 3 | 1 |

From the fifth second on, the p99 of a typical half second is 20 ms in place of 34. It has not run on real machines.

## A fourth dimension

It halves the slot for the same frames, at 0.5 to 0.6 more hops. It is used above 216 machines on the strength of that and of a bare prototype;
no real fleet of that size has run it. At 125 one-core machines, where it saves no slot, it was no better (p99 50 against 48 with 4 workers,
278 against 194 with 8). With 500 agents starved on one host, the cube had a p99 of 1.0 s and four dimensions 3.4 s, the latter under a profiler.

## A steady round trip

A ping-pong took 30 µs in most runs and 500 in a third. A pacer that has gone into slots stays there while it has enough demand, and a ping-pong
at one slot a round trip has. Our first rule, to leave below 0.8 messages a slot, had the same trap: the simulator showed it for five of nine pairs of
machine sizes. What marks traffic that waits for its replies is that it never has two messages in one turn, so that is now the rule.
