# An agent that is behind gives credit

[Bounded turns](bounded-turns.md) limited senders by the allowance, and were worse than no bound at the p99 on 499 real machines. Machines that lost half of their CPU dropped 278 segments a second, and arrivals waited seconds. Reading the code beside those counters gave four causes.

| Cause | Now |
|---|---|
| The allowance bounds *sending*. Twice as much was written, and a run of 16 KiB on top, so runs waited in their lanes after they had named a base, with statuses behind them | A **credit** bounds the *writing* of ordinary runs. A run is written only when it can leave, and is no longer than the credit or the window |
| It rose by a quarter in every turn, so it was gone a few short turns after the backlog | It rises when its sources have used it once, or after 50 ms |
| One turn that lost its core set it. Arrivals that waited 100 ms also halved windows, down to 2 KiB | It takes two turns that leave a backlog, and the usual intake falls by an eighth a turn at most. The mark is kept only below level 8 |
| The backlog had 2 MB at 3,992 workers, and nothing at 8,000 or with 64 on a machine | It borrows from the links' queues. A burst that still overflows gets one more slice in that turn, and only then is dropped |

Sources that have a queue share three turns' intake, so idle ones take nothing. Each kind of lane has its own backlog and credit, and they share time, not bytes: by bytes, a message of 200 KB among 500 sources would take 50 rounds.

**The allowance was not enough.** It also says how much memory is spare, and a sender that writes less than it never asks for a grant, which streams need. So credit is a field of its own, at level 8. Below that there are only the slices and the mark.

## Measured

In the simulator's `Credit`, an agent is offered ten times what it can take, and bases last about 1.5 s.

| | Without | With |
|---|---|---|
| Messages on their way, in seconds of its work | 6.6 | 0.1 |
| Bases missed | 554 | 0 |
| Messages sent again | 30,485 | 0 |
| Segments dropped | 209 | 0 |

These are single runs of 24 real agents, untrained, on eight cores of a busy host. One agent has a share of two cores, and no memory for spare bases.

| | Credit alone | With all of this page and the next, and rounds |
|---|---|---|
| 12% of the CPU: thousands a second at 1, 2, 4 and 10 times its capacity | 9, 15, 11, 25, with no base missed | |
| 8% for 10 s: thousands a second | 7.2 | 11.9 |
| Bases missed a second meanwhile | 2 | **625**; 243 and 1,631 in two more runs |
| Recovery, s, where the backlog needs about 3 | 4.5 | 3.0 |

No send was refused in the runs of 8%. On 65 real machines the job's p99 was 343 and 141 ms, against 121 and 114 before, and at three times the load 337 and 245, against 430 and 260.
The trace shows no wait for credit in the two calm runs. In the worse one, a machine had 0.35 core for its agent, and was working off the load's first seconds. Two runs cannot rule out a loss.

## Bases are still missed

That agent's turns last 200 to 500 ms, since 64 workers share its sliver of CPU. Credit is counted in turns, so its queue can be as long as the 64 bases last. Most misses come two or three seconds after the CPU goes: what was sent before any credit was heard is then seconds of its work.
Some also come after the CPU is back and turns are short. [They have the same cause](a-saturated-agent.md#missed-bases).

## A reader that is short of CPU

Wide fan-in needs no grants, so the agent took in everything, with the CPU that the reader needed. On a machine with no CPU left, a reader that is reading and has overflowed its ring now makes every sender ask for room. If 16 or more do, they get it only as it reads.
Fewer senders' messages come in long runs, which cost the agent little, so those still spill.

| Thousands offered a second, to a reader that spends 8 µs on each, on a quarter of a core | 16 | 32 | 80 | 160 |
|---|---|---|---|---|
| 3cb2bf44, on another day | 3.3 to 13 | 2.8 to 9.8 | 1.2 to 2.7 | 0.2 to 0.3 |
| Now, in one run | 12.2 | 10.4 | 6.5 | 9.9 |

Its queue stayed at 6,000 messages. The backlog is then in its senders' buffers. Channels that wait still ask about once a second.

## The other limiters

| Limiter | What it is worth | Fate |
|---|---|---|
| The limit on every lane's allowance | See above | Deleted |
| A small credit for a machine whose answer is overdue | Built first. Its route goes half a second later, which stops the writing anyway | Not kept |
| `ResumptionPace` | 66 simulated machines, of which a zone is cut off for 3 s. With ample CPU, the healthy pairs' worst p99 is 14 ms with it and 15 without, and all is normal after 2 s and 1.5. With 2.5 times the cost, 19 and 34 ms, and 3.5 s both | Kept, since credit does not protect relays. `HEARSAY_TUNING=resumption_round=1ms` lifts it, for a trial on real machines |
| `BaseLag` | The tests of `Credit` and `FallingBehind` pass without it, since their machines have spare bases | [Since deleted](a-saturated-agent.md#two-limiters) |
| `Slowdown::messages` | [Measured since](a-saturated-agent.md#two-limiters). It also stretches the timeouts of dials, repairs and signs of life | Kept |

## Starts and heals

A machine whose own network stalls dials two dozen others at a time, and those dials all got through afterwards. A search now gives up its dials once their machines have routes. Among 80 simulated machines, stalls of 0.9, 1.3, 1.7, 2.1 and 3 s ended in 14, 4, 34, 15 and 5 new links, for 40, 29, 34, 40 and 18.
The middle one is unchanged, presumably because its dials got through together with the first route.

Three things are not done.

- **The first seconds of a load.** Whether they come from the resolution, which takes 2 s to rise from 100 ms, or from bases that lack every worker's start, is not known. It was [mostly the resolution](bases-and-resolution.md#a-loads-start).
- **A stall of a sender's own machine still ends in refusals.** At 3,992 workers and the default bounds a send buffer has 13,760 blocks, of which some 4,000 are kept for idle channels. The job fills the rest in about 3 s, and `delivery_timeout` is 5. That takes memory, and no rule can mend it. By the same arithmetic a lost zone's messages take 6,200, which leaves room for the living, [if they time out](a-zone-returns.md).
- Each reset of a session looked at every open channel. [They now share that look](a-zone-returns.md#resets).
