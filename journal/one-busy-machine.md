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

Huge pages for the heap (`GLIBC_TUNABLES=glibc.malloc.hugetlb=1`) gave 2.04 and 2.69 µs against 2.05 and 2.21, and were left out again.
