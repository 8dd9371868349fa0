# Where the time goes, with the zone and the grid

This follows [the table with credit](where-the-time-goes-with-credit.md). *Now* is d27613da. The files named `trained-*` in [measured/](measured) have every run.

**The size is 499 two-core machines and a leader, since 1,000 were refused.** Both builds are trained. The round trip was 1.6 ms, and the load `hearsay bench --whole-job --warmup 6 --seconds 14`.
In each calm run 70 to 109 machines lost over half a core to their hosts, and 13 to 26 over one. Traffic is tunnelled, and processors differ. No run of the benchmark had a violation.

## The job, beside its limit

The limit is the bare forwarder in one hop, and the floor is the same on the grid, each on 448 of the machines. All ran in turn.

| Waits, ms | p50 | p99 | p99.9 | Worst receiver's p99, s | Refused | First second's p99 |
|---|---|---|---|---|---|---|
| **The limit** | 7.9, 8.2 | 41, 44 | 120, 120 | | 0 | |
| The floor | 9.8, 12.0 | 65, 83 | 170, 170 | | 0 | |
| 3cb2bf44 | 17.6, 16.7, 19.1 | 111, 119, 137 | 426, 4,255, 555 | 5.9, 13.7, 1.4 | 2, 80,298, 0 | 1,880, 1,075, 1,034 |
| **Now** | 17.3, 15.3, 16.7, 15.9 | 114, 74, 105, 74 | 358, 171, 367, 168 | 0.97, 0.61, 0.86, 0.57 | 0, 1, 0, 0 | 933, 825, 532, 691 |
| Now, with `least_idle_cores` at 0.1 | 14.5, 15.8 | 97, 92 | 4,373, 237 | 3.3, 0.48 | **71,832**, 0 | 1,126, 332 |

In the run with those refusals one machine kept only 0.55 core, and another with a slow processor had no idle time. The setting may not be the cause, so the default could do the same.

| Now, one run each | p50 | p99 | Worst second's | Refused | No outcome by the end | Usable polls, % |
|---|---|---|---|---|---|---|
| The whole churn, in 40 s | 16.7 | 129; 168 in the worst 5 s | 342 | 0 | 0 | 98.6 |
| A zone is off for 9 s | 16.3 | 140 | 601 | 0 | 0 | 100 |
| The same, with returns not paced | 18.2 | 379 | 1,548 | 5,445 | 0 | |
| A zone's agents all restart, with no standby | 19.7 | 496 | 1,227 | 10,732 | 0 | 100 |
| 1.5 times the load | 17.6 | 161 | 212 | 161,702 | 0 | 100 |
| Twice the load | 21.3 | 794 | 1,969 | 579,924 | 203,017 | 100 |
| 60% are off for 9 s, at 1.5 times the load | 26.4 | 6,924 | 14,150 | 129,580 | 98,070 | 99.9 |
| 7,984 workers at half the rate, in the default memory | 19.9 | 539 | 1,594 | 160,689 | 187,163 | 100 |

## Against the targets

Medians of the calm runs, against the mean of the forwarder's two. No machine is set apart.

| | 3cb2bf44 | Now | Must | |
|---|---|---|---|---|
| p99, against the limit's | 2.8 | 2.1 | 1.5 | Missed |
| p99.9, likewise | 4.6 | 2.2; 3.1 at worst | 3 | Met |
| p50, against the floor's | 1.6 | 1.5 | 1.3 | Missed |
| The worst receiver's p99, s | 5.9 | 0.73; 0.97 at worst | 1 | Met |
| Refused: calm, churn, the zone | Up to 80,298 | 1, 0, 0 | None | Missed by one, and with 7,984 workers |
| Usable polls, %: calm, churn, the zone | 99.1 to 100 | 100, 98.6, 100 | 99 | Missed under churn |
| The worst second as the load starts, ms | 1,075 | 760 | 400 | Missed |
| Churn: the worst 5 s, against calm | | 1.9 | 2 | Met, in one run |
| A zone: the worst second, against calm | | 6.7 | 4 | Missed |
| The slowest of 50 new machines serves after, s | | 4.3 | 3 | Missed |
| The highest load with no refusal | Under 1 | About 1 | 2 | Missed |
| The agent's and workers' µs a message | 31.8 | 29.6, or 0.93 | 0.85 | Missed |
| The whole machine's | 47.4 | 46.3, or 0.98 | 0.95 | Missed |

The rest is from the third calm run.

## The phases

| When machines had got there | Half | 90% | 99% | The last |
|---|---|---|---|---|
| Ready, s | 1.5 | 1.5 | 1.6 | 1.6 |
| Settled after the load starts, s | 0 | 0 | 2 | 5 |
| A machine's own p99, ms | 73 | 102 | 281 | 850 |

| A message's stages, ms | Typical | 90 to 99% | Slowest 1% |
|---|---|---|---|
| In the sender's buffer | 1.0 | 5.1 | 63 |
| For room or credit | 0 | 0 | 0.1 |
| For the first slot | 2.5 | 6.8 | 20 |
| On wires | 3.7 | 8.6 | 18 |
| Unread at relays | 1.6 | 2.7 | 3 |
| For relays' slots | 4.4 | 8.7 | 7 |
| For a resend or an earlier message | 0.1 | 0.4 | 3 |
| Among arrivals | 1.3 | 9.4 | 68 |
| Until the reader runs, and in its queue | 0.8 | 3.0 | 5 |
| **Their sum, against the measured wait** | 96% | 94% | 96% |
| The load's own lateness, besides | 0.8 | 3.4 | 10 |

## What machines did

Milliseconds a second, of 2,000, with machines grouped by their own p99.

| | Fastest half | To 90% | To 99% | Last 1% |
|---|---|---|---|---|
| Computing: the agent | 224 | 232 | 232 | 295 |
| Computing: workers, with the load's own | 104 | 106 | 96 | 118 |
| The agent in the kernel | 71 | 80 | 95 | 105 |
| Workers in the kernel | 67 | 68 | 50 | 50 |
| Sending: the tunnel, interrupts and all else | 284 | 274 | 230 | 172 |
| Waiting for the disk | 4 | 4 | 4 | 4 |
| Taken by the host | 126 | 340 | 773 | 933 |
| **Idle** | **1,060** | **838** | 494 | 309 |
| The agent was ready, and had no core | 94 | 156 | 275 | 389 |
| Frames sent a second | 2,368 | 2,061 | 1,329 | 728 |
| Segments relayed a second | 44,384 | 24,694 | 4,727 | 1,881 |

## Why the last were last, and what stands in the way

Three of the last five lost 60 to 66% of their CPU, one has a slow processor, and one is a hot receiver that lost 30%.

1. **The grid alone misses the p99.** The bare forwarder on it has 1.7 times the limit, and Hearsay 1.2 times that. Fewer hops need more frames, and the tunnel already takes as much CPU as the agent. A square of these machines had a p99 of 192 ms against the cube's 87, for 9 µs more a message.
2. **The tail waits at starved machines' own two ends**, for 131 of its 195 ms. They already relay next to nothing, and no function of Hearsay's has 4% of such an agent. Only a cheaper agent or a second thread would help.
3. **One hot receiver bounds the load.** At 1.5 and 2 times the job, the same machine took in 55,000 and 58,000 messages a second with a core stolen, and was the only one that stayed over 5 s behind.
4. **Slots and unread input are 8.5 ms of the typical 16.** With 5 messages a second from each worker, the same fleet's p50 was 8.1. [Four rivals](measured/trained-runs.txt) gained nothing that paid.
5. **Sixteen workers need more than the default memory to run well.** With 512 MiB, b8012b47 had a p99 of 106 ms and no refusal, and 3cb2bf44 had 212 and 88,296. In the default, b8012b47 had 3,764, so today's 539 is a gain, and not the cure.

## Earlier the same day

On other machines, with a limit of 49 ms, one trained run each. Training, better hosts or both explain why b8012b47 looks better than in the last table.

| | p50 | p99 | Refused | Agent and workers, µs |
|---|---|---|---|---|
| 3cb2bf44 | 20.3 | 166 | 13,880 | 33.1 |
| b8012b47 | 18.7 | 133 | 0 | 30.4 |
| With `event_resolution` fixed at 1.6 s | 15.4 | 87 | 1,091 | 30.4 |
| b8012b47, a zone off for 9 s | 21.6 | 398 | 163,946 | 37.5 |

## Dense machines

65 machines of 128 workers at 125 a second, with `agent_memory` at 4 GiB, trained and in turn. One machine is 1.5% of that fleet's messages, so its slowest machine sets its p99.

| | p50, ms | p99 | No outcome by the end | Start, s | Usable polls, % | Agent and workers, µs |
|---|---|---|---|---|---|---|
| 3cb2bf44 | 58, 53 | Infinite, 2,462 | 305,735, 0 | 20, 16 | 96, 91 | 77, 77 |
| **Now** | 41, 35, 34 | **5,436**, 217, 141 | 0, 0, 0 | **12.1**, 2.3, 2.2 | 100 | 73, 74, 74 |

Two runs of three meet the "must". In the first, which was also these machines' first run, one had lost 0.6 core and had almost no idle time, and a second was 5 s behind with little stolen. That was not traced further.
On other machines b8012b47 had a p99 of 523 ms, and of 1,251 with a fixed resolution, and 3cb2bf44 of 1,606.
