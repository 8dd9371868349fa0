# One busy machine

## The problem

A host of 64 workers that was short of CPU fell seconds behind and stayed there, and 128 workers at 2,000 messages a second did not fit one agent. A profile put 58% of a saturated agent in channels, in cache misses that
follow one another, and 72% of a worker in sleeping and waking. A bare agent with the same cipher and merges takes about 1 µs a message, which is the roofline. A message here is one out and one in.

## How it was measured

One machine's workers exchange the main job's messages with 960 workers on 15 other machines, which share four cores. Each worker is a process that waits in `receive` until its next Poisson time.
The machine has either two cores, or three for its workers and a fourth for its agent. Builds are untrained.

The **loud** host is an AMD EPYC of family 26 with a load average of 55 to 130, where one build varies by half. Its figures are single runs, and only large differences mean anything.

## Falling behind

Three causes fed each other, and none was the cost of a message.

- **Timers.** Shared timers had a grain of at most 0.8 ms, so 64 workers woke 80,000 times a second, which is most of two cores.
- **Full frames.** They go at once, not in slots, and the grain and the slack both hung on slots. So they ended just when a machine fell behind, and every deadline was exact again.
- **Weight.** At nice -10 an agent weighs as much as nine workers. Among 64 that could all run it had 13 to 25% of a core, and carried 21,000 messages a second, against 212,000 at nice -19.

Now the agent weighs as much as all of its workers, where it may. And a machine that is over three quarters busy, or whose agent's thread is, gives more than 16 busy workers a ration of wake-ups and timers.
That needs no privilege, since a worker that sleeps leaves the core to the agent.

| Two cores of the loud host, offered 384,000 a second | Carried, thousands a second | A worker's µs a message | Without the privilege |
|---|---|---|---|
| 0.4.0 | 172 | 8.8 | 0.2 |
| A ration of wake-ups, in slots only | 159 | 9.9 | 44 |
| Of timers too, in slots or not, and the full weight | All | 1.5 | 0, and 223 |
| And at once when the agent is starved | | | 238 |

In the first two rows the agent had the weight of 14 workers. Without the privilege a starved agent moved so few messages that its machine did not look busy enough to ration, which the last row mends.
Workers that never sleep still take their equal shares from such an agent. Only a control group's weight helps there, as the systemd unit has.

The price is up to 12.8 ms for a message and 6.4 ms for a short deadline, on a machine that would otherwise keep them waiting for longer. Machines of 16 workers or fewer are not rationed.

### After a stall

The agent and its workers were stopped for 1 s on two cores. These are the p99 in ms of the messages that were due in each quarter of a second from the stall's end.

| Rate | Build | The worst of the stall's own | After it |
|---|---|---|---|
| 96,000 | 0.4.0 | 2,517 | 1,762, 1,527, 1,325, 1,124, 864, 629, 382, 149, 26 |
| 128,000 | Now | 1,594 | 696, 466, 229, 47 |
| 96,000 | Now, without the privilege | 1,594 | 1,049, 797, 663, 440, 199, 62 |

**We first blamed the pace of resuming sessions**, which starts at 2.6 MB a second, and [let it start from the machine's last rate](trials/resume-at-the-last-rate.patch). Its test passed without it. A stalled agent forgives
its own links, so none of its sessions resumes. The patch was left out.

### Lasting overload

Receivers have weights of 15, 3 and 1. These are mean waits in seconds, of all that one machine sent one receiver. They count only what arrived within 2 s of the load's end.

| Loud host | Build | Arrived | Median | Weight 3, the worst | Weight 15, the worst | Local, the worst |
|---|---|---|---|---|---|---|
| Two cores that lose 60% of their time, offered 256,000 for 12 s | 0.4.0 | 9% | 7.4 | 11.4 | None arrived | 10.7 |
| | Now | 92% | 2.7 | 2.9 | 7.2, with a fifth arriving | 0.8 |
| The same, losing 55% | Now | All | 1.2 | 1.5 | 4.8 | 0.2 |
| | [Oldest first](trials/oldest-channel-first.patch), twice | All, and 89% | 1.6, 4.0 | 1.9, 5.3 | 5.9, 10.5 | 0.3, 2.0 |
| One core, offered 384,000 for 14 s | 128 KiB refilled a turn | 87% | 1.5 | 2.4 | 9.4 | 2.1 |
| | Now | 93% | 1.1 | 1.6 | 10.1, with twice as many arriving | 0.9 |

A spilled queue moved 128 KiB a turn to its ring, so in turns of 0.1 s even a receiver of weight 3 could never catch up. That now grows with the turn.

**The aim of no channel above five times the median is missed for the busiest receiver.** Its waits were still growing when the load ended. Channels take equal turns, and a grant shares one ring among all senders for each round trip,
so the shortage falls on whoever gets most. Letting a channel go first once it is twice as far behind as the others gained nothing clear, which points to the grants. We have not shown that.

### Local channels

A turn looped back 128 KiB, however long it was. So local channels were the slowest on an overloaded machine, and in slots a timer limited large local messages. With a flat 1 MiB they got ten times a remote
channel's share instead. They now get as much of a turn as the busiest other machine had, and 1 MiB if others brought next to nothing. Looped bytes count as full frames, so such a stream stays out of slots.

## The cost of a message

| Change | What it removes |
|---|---|
| Prefetches that roll along every list | The old ones covered eight messages a worker, so long turns were the dearest |
| A tally for every run, and up to 4,096 a session | Statuses for any channel with two messages under way, or past 64 runs |
| No look at a channel's other messages | A miss to queue, two to send and one to release, whenever two were under way: 11% of the agent |
| Messages are written as they are taken, 64 channels at a time | A second chain of four misses for each, in the order of machines and not of memory |
| Tallies are applied worker by worker | A page for each message. A worker's tickets and records of one turn lie side by side |
| One count of confirmed letters for each queue | The contact's line, fetched from the worker's core for each run |
| Backlogs are walked in step | Far behind, following one chain after another took 38% of the agent, and now about 18% |

The count serves only a queue that has never dropped or rejected a letter, and a reader that now and then has nothing unsettled. Others are answered from their contacts, as before.
Statuses and questions stay. They carry grants, refusals and all that follows a restart, and a position in a session cannot outlive the session.

The first tally of every run kept consecutive exceptions as one entry, and then dropped as many entries as runs. It would have called the wrong runs delivered, and `Tallies.KeepTheirPlaceAfterSeveralExceptions` now checks that.
It also kept each run's first mark, which made an entry twice as long. The contact gives a bound on that mark, which is enough.

Huge pages for the agent's heap, by `MADV_COLLAPSE`, gave 2.67 and 2.84 µs against 2.55 and 2.85, and were left out again. This host gives shared memory none.

### On a quiet host

Four cores, and three runs of each in turn. Capacity is the highest rate with a p99 of 100 ms, in steps of 15%.

| Thousands a second | 0.4.0 | With these changes |
|---|---|---|
| Capacity, 64 workers | 309, 309, 309 | 409, 409, 411 |
| The most that arrived in any step | 373, 374, 384 | 475, 434, 481 |
| The agent's µs a message at capacity | 3.2 | 2.3 to 2.4 |
| A worker's | 8.2 | 2.9 to 5.7 |
| p99 in ms, of 128 workers at 2,000 a second | 1,292, 533, 847 | 40, 56, 40 |
| p99 in ms, of 64 at 6,000 from a cold start | 2,785, 2,248, 1,829 | 21, 48, 814 |

**Twice 0.4.0's capacity was the aim, and this is 1.32 times.** The other 15 machines then filled their four cores, so it is a lower bound. Two steps further, only 327,000 to 414,000 arrived.
On a slower host, while the ration still hung on slots, the most that arrived was 307, 321 and 406 against 205, 192 and 312, and 128 workers had a p99 of 118 to 170 ms.

The agent is now a little over twice the roofline. Its profile is flat, with no function above 4%, so the next large step is threads, by local worker. That was not built.

## Interfaces

Microseconds, with 12 workers on the loud host, one run. The first two figures from before are of 0.4.0 on a similar host.

| Call | Before | Now | Change |
|---|---|---|---|
| `send` and `flush` | 1,200 | 86 to 150 | A flush tells the machines that owe it outcomes, and for one delay of a status they answer at once |
| asyncio's `fetch` and `wait_for_copies` | 1,200 to 1,400 | 140, as in C++ | For 0.8 ms it only lets other tasks run. Each time that is in vain, it is left out for twice as many calls |
| `hearsay send`, 900 KB | 18,000 | 1,700 | It searched an unfinished line again after each read |
| `hearsay receive`, 900 KB | 4,500 | 3,400 | It looks for control characters 32 bytes at a time |

A descriptor for fetches would spare asyncio that polling, but needs another interest in every interface, and observers have no bell.

| 200 KB, GB a second, in turn on the loud host | |
|---|---|
| Within a machine, and with 0.4.0 | 6.6, 4.3, 4.8, and 4.3, 2.0, 4.0 |
| ZeroMQ over loopback TCP | 1.3, 1.7, 1.8 |
| Between machines, and with OpenSSL 3.6 | 0.65, 0.82, 0.64, and 1.11, 0.77, 1.15 |
| ZeroMQ with CURVE | 0.63, 0.47, 0.42 |
| NATS with TLS | 0.27, 0.27, 0.32 |

The aim was three times each peer. Within a machine it is 2.6 to 5.0 times. Between machines nothing was changed, and **it is missed**: [the cipher and the kernel](large-payloads.md#the-roofline) take most of the time.

At light load each message wakes two agents. `hearsay agent --spin` spares that, for a core. In an earlier trial it took the p99 from 395 and 404 µs to 317 and 309, against ZeroMQ's 416 and 432. A third run had 2.5 to 2.9 ms for all three.
