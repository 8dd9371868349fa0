# Many starts at once

Two runs failed in what looked like the same way. With 500 agents and 4,000 workers on one host, half a million messages
timed out in the first seconds. On 500 real machines, channels still waited over a second 25 s after a third of them had
restarted. A profile showed a quarter of the CPU in the highs of rows, so we blamed the way that rows store incarnations, and planned to
change it. That would have been a new wire and a new shared memory. It was not needed.

## Seeing it

A profile of a collapsed fleet says what it is busy with, not what began it. What helped was a line from every agent each
second, with its CPU, slowdown, queues and bytes by kind, while all clocks were
[slowed](../docs/internals/benchmark-method.md#with-slowed-clocks) so that 18 cores stood in for 32, or for 200. Each run below is a single
one, on a host that had other work.

## One host

| Step | Failed, of 2.4 to 3.2 million | Worst second's p99 |
|---|---|---|
| 0.1.1 | 356,963 | |
| Charge every row whose highs are news to its lane | 35,612 and 73,451 | |
| Charge new highs that arrive too; probe before resending; slow down faster | 21 and 1,024 | 4.4 and 6.3 s |
| Slow down by four at a time; skip detours and stale judgements under strain | 0 | 2.8 s |

- **The valve had a hole.** It rationed a lane's first row, and guessed its cost. But the first row was nearly empty. The
  dear ones came next, while each of eight senders knew of a different half of the fleet: 8 KB a hop, and 99% exact. That
  work is wasted, since the lane must be told again a moment later. The machine row is the cure, because it makes all rows agree.
- **The best sign of that state is how fast new blocks of highs are made**, by any cause. It is near zero once rows agree,
  and small under sparse traffic, where messages can stay exact.
- **Half of all bytes were resends of what had not been lost.** Round trips took seconds, and no lane could learn that,
  since it never times a byte that it sent twice. A budget for resends would still have let them match the useful bytes, and
  would have slowed the healing of a split. Repeating one byte costs a truly lost 200 KB message one more round trip.
- **Slowing down took 4 s**, at one doubling for two late windows, with turns 300 ms apart. The backlog of those seconds was what timed out.

The price is that 4,000 workers take about 5 s to be exact after a start. Charging rows from a snapshot a third as much
was quicker, but doubled the fleet's bytes just while it was recovering.

On a host of its own with real clocks, and 4 million messages a run:

| Build | Failed, in each run |
|---|---|
| 0.1.1 | 543,614; 201,803; 56,360 |
| With the steps above | 149; 1; 0 |
| Statuses and acknowledgements wait longer under strain | 25,438 on a new host; then 0; 0; 0 |
| A mailbox's contacts are faulted in before its first messages | 31,335 on a new host; otherwise 0 in six runs |

We expected the last step to cure the first run on a new virtual machine. It did not: the start then took 53 s, not 25, and the
hypervisor still kept the cores waiting over ten times as long as in later runs. Faulting in more would pass the 60 s allowed for the start.
What is left to try is a smaller mailbox, whose 1.5 KB for each pair of workers is 24 GB on this host.

On one more host, every run lost a few: 239 and 264 with that build, and 42 to 728 with later ones. Where we looked, they were sent in the first three
seconds, when the slowest message in 10,000 waited 6 to 7 s. So the margin against the 5 s timeout is thin everywhere, and the runs with none
were not proof of more. The next thing to read is a lane's resend timeout under strain, which starts near a second.

## A third of 500 machines

166 machines lose power for 3 s, at 1,000 messages a second, with 0.43 of a core for each machine.

| | Healthy p99 while they are down | Crossing messages' p99 | Worst second after the restart | Sessions dropped by each machine |
|---|---|---|---|---|
| With the valve and probes | 113 | 1,419 | 474 | 1,113 |
| With all of the changes | 25 | 256 | 450 | 166 |

- **Ghost routes.** The dead machines' last link states still named each other. So each one that came back made all 166
  seem reachable until its own new state arrived. Sessions were opened, resent, and dropped again. Forgetting old states
  would have needed a way to learn them again after a split. Now a neighbour is used only once its new state has come.
- **Waiting channels were polled.** Each agent looked at 10,000 of them on every change of the roster, up to 200 times a
  second: a quarter of its CPU. It now asks the roster first, which is in the cache.
- **A machine that comes back drew too much traffic**, through the links that others had dialled while it was lost.
  [Relays and slots](relays-and-slots.md#around-a-silent-relay) has that.

Stretching the time after which a link counts as down would have saved a little more. We dropped it unmeasured: a starved machine
would then be slower to stop listening to a dead neighbour, and could flag the living.

## The recorded run again

We ran the recorder and the checker on 500 agents with slowed clocks, restarted 166 of them at once, and judged channels from 5 s
after the restart. The real run had been judged from about 25 s after.

| Messages a second | Build | Verdict | Exact | `not_delivered` |
|---|---|---|---|---|
| 1,300 | 0.1.1 | Every rule held | 24% | 20,354 |
| 1,300 | With the changes | Every rule held | 62% | 2,224 |
| 2,600 | 0.1.1 | Every rule held | 23% | |
| 2,600 | With the changes | Every rule held | 54% | |
| 2,600, agents held to 90% of a core | 0.1.1 | Every rule held | 33% | 0 |
| 2,600, held to 55% | 0.1.1 | Every rule held | 10% | 0 |
| 2,600, held to 55% | With the changes | `rows_keep_up` failed 44 of 12,047 checks; 0.1.1's checker lacks that rule | 40% | 0 |

So **the stand-in does not reproduce the real failure**, and we cannot say that it is fixed. We guessed that this was because
its busy agents borrow CPU from idle ones, and taught it to forbid that. It made no difference, even with every agent at its limit.
So an agent's CPU alone is not the cause. Still missing from the stand-in are the real tunnels, which can take seconds to carry a
first packet to a new peer, and restarts that arrive at different times. Each mechanism above was seen and removed.
80 agents on real hosts passed the whole schedule of faults with the same 5 s. The test that would settle it is the
real run again, on 500 machines.

The starved run showed one cost. 2.0 million messages ended as `unknown`, against 0.34 million with 0.1.1. On 66 agents both builds gave
about 42,000 with CPU to spare and 310,000 to 365,000 when starved. So it is probably slowing down that does it, which now sets in sooner:
link states then leave up to 0.8 s apart, and those 2.0 million are 0.86 s of the traffic to the dead machines. Sending a state that
*loses* a link at the usual pace should cure it, but a starved fleet loses links all the time, and might drown in states. That is not tried.

Only 20% of the real run's messages were exact, which we had taken for part of the failure. Part of it is the recorder's own
load. Its workers tick and fall quiet at random, so no snapshot ever settles, and differences sit at the edge of their budget.
