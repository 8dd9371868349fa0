# Where the time goes at the release

This follows [the table with the zone and the grid](where-the-time-goes-trained.md). *Now* is 08c64f8c, the candidate for 0.5.0. The files named `release-*` in [measured/](measured) have every run.

**The size is 499 two-core machines and a leader, since 1,000 were refused.** Both builds are trained. The round trip was 1.6 to 2.0 ms, and the load `hearsay bench --whole-job --warmup 6 --seconds 14`. Traffic is tunnelled, and processors differ. No run of the benchmark had a violation.

**Every wait is worse than in the last table, and so were the hosts.** In each calm run 115 to 155 machines lost over half a core, against 70 to 109 then, and 28 to 38 lost over one. The limit's p99 rose by half, and that of 3cb2bf44 nearly fourfold. The last table's build was not run beside this one, so a loss of ours is not ruled out.

## The job, beside its limit

The limit is the bare forwarder in one hop, and the floor is the same on the grid, each on 448 of the machines. All ran in turn. The third run of *Now* also ran `perf` on the most starved machines.

| Waits, ms | p50 | p99 | p99.9 | Worst receiver's p99, s | Refused | Failed |
|---|---|---|---|---|---|---|
| **The limit** | 8.7, 8.6 | 48, 75 | 130, 300 | | 0 | |
| The floor | 15, 13 | 110, 150 | 250, 300 | | 0 | |
| 3cb2bf44 | 25.0, 21.8, 21.9 | 329, 447, 1,527 | Infinite | 17, 14, infinite | 267,481, 319,832, 410,693 | 0, 0, 252,277 |
| **Now** | 21.7, 19.9, 19.2, 17.9 | 161, 113, 602, 224 | 990, 323, 17,104, 5,850 | 2.3, 0.53, infinite, 11 | 28,092, 0, 76,268, 10,483 | 0, 0, 35,661, 0 |

| | Build | p50 | p99 | Refused | Failed | Usable polls, % |
|---|---|---|---|---|---|---|
| The whole churn, in 40 s | Now | 18.8, 20.4 | 299, 668 | 34,699, 260,926 | 0, 265,453 | 98.1, 95.3 |
| | 3cb2bf44 | 20.1 | 498 | 300,175 | 0 | 93.0 |
| A zone is off for 9 s | Now | 21.5, 20.2 | 297, 737 | 10,944, 16,912 | 0, 0 | 97.1, 98.0 |
| | 3cb2bf44 | 23.3 | 1,635 | 334,441 | 0 | 97.8 |
| Standbys succeed a third of the agents at a time | Now | 20.5 | 1,111 | 177,080 | 0 | 99.1 |
| 1.25 times the load | Now | 19.8 | 499 | 288,867 | 0 | 100 |
| 1.5 times | Now | 19.6 | 511 | 214,276 | 0 | 100 |
| | 3cb2bf44 | 23.0 | 13,166 | 1,412,334 | 316,163 | 91.5 |
| Twice | Now | 22.6 | 4,229 | 1,275,905 | 79,837 | 100 |
| 7,984 workers at half the rate, default memory | Now | 20.1, 23.1 | 950, 9,158 | 74,430, 407,909 | 15,152, 307,207 | 100, 98.0 |
| The same in 512 MiB | Now | 18.9 | 484 | 101,415 | 0 | 96.1 |
| | 3cb2bf44 | 23.7 | 4,329 | 345,776 | 279,965 | 68.5 |

## Against the targets

Medians of the calm runs, against the mean of the forwarder's two. No machine kept under half a core on average, so none is set apart.

| | 3cb2bf44 | Now | The last table | Must | |
|---|---|---|---|---|---|
| p99, against the limit's | 7.3 | 3.1 | 2.1 | 1.5 | Missed |
| p99.9, likewise | Infinite | 16 | 2.2 | 3 | Missed |
| p50, against the floor's | 1.6 | 1.4 | 1.5 | 1.3 | Missed |
| The worst receiver's p99, s | 17 | 6.7 | 0.73 | 1 | Missed |
| Refused: calm, churn, the zone | 320,000, 300,000, 334,000 | 19,000, 148,000, 14,000 | 0, 0, 0 | None | Missed |
| Usable polls, %, likewise | 90, 93, 98 | 100, 97, 98 | 100, 98.6, 100 | 99 | Met only when calm |
| The worst second as the load starts, ms | 970 | 1,080 | 760 | 400 | Missed |
| Churn: the worst 5 s, against calm | 1.9 | 2.5, infinite | 1.9 | 2 | Missed |
| A zone: the worst second, against calm | Infinite | 5.6, 12 | 6.7 | 4 | Missed |
| The slowest of 50 new machines serves after, s | 4.5 | 3.03, 5.1; the median after 2 | 4.3 | 3 | Missed |
| The highest load with no refusal | Under 1 | Under 1 | About 1 | 2 | Missed |
| The agent's and workers' µs a message | 33.4 | 30.6, or 0.92 | 0.93 | 0.85 | Missed |
| The whole machine's | 48.4 | 47.5, or 0.98 | 0.98 | 0.95 | Missed |
| Dense, on 65 machines: p99, ms | 510, 8,157, infinite | 222, 490, 1,147 | 5,436, 217, 141 | 500 | Two runs of three |
| Dense: messages with no outcome | 0, 0, 666,454 | None | None | None | Met |

[On one host](one-host-at-the-release.md):

| | 3cb2bf44 | Now | Must | |
|---|---|---|---|---|
| A starved machine's goodput at ten times its capacity, against that | About 0 | 1.0 to 1.2; 0.5 to 1.0 with a hot reader, long stalls or 40 machines | 1 | Met only in the plain case |
| Its recovery, against what its backlog needs | 1.2 to 3.6 | 1.1 to 2.1 | 2 | Met in ten runs of eleven |
| One agent of 32 workers among 8,000 ids: busy, % | 66 to 70 | 60 to 62 | 50 | Missed |
| One machine is no worse: p99 of 128 workers at 27,000 a second, ms | 6 to 12 | 8 to 621 | No worse | **Missed** |

The rest is from the last calm run, whose p99 was 224 ms.

## The phases

| When machines had got there | Half | 90% | 99% | The last |
|---|---|---|---|---|
| Ready, s | 3.1 | 3.1 | 3.2 | 3.2 |
| Settled after the load starts, s | 0 | 1 | 2 | Never |
| A machine's own p99, ms | 97 | 126 | 451 | 10,939 |

| A message's stages, ms | Typical | 90 to 99% | Slowest 1% |
|---|---|---|---|
| In the sender's buffer | 1.1 | 8.8 | 233 |
| For room or credit | 0 | 0 | 8 |
| For the first slot | 2.6 | 9.3 | 29 |
| On wires | 3.9 | 9.1 | 22 |
| Unread at relays | 1.6 | 2.6 | 2 |
| For relays' slots | 4.9 | 8.9 | 9 |
| For a resend or an earlier message | 0.1 | 0.3 | 1 |
| Among arrivals | 1.5 | 13.2 | 1,093 |
| Until the reader runs, and in its queue | 0.9 | 3.4 | 3 |
| **Their sum, against the measured wait** | 96% | 92% | 103% |
| The load's own lateness, besides | 0.8 | 4.2 | 8 |

## What machines did

Milliseconds a second, of 2,000, with machines grouped by their own p99.

| | Fastest half | To 90% | To 99% | Last 1% |
|---|---|---|---|---|
| Computing: the agent | 235 | 242 | 243 | 271 |
| Computing: workers, with the load's own | 108 | 109 | 95 | 106 |
| The agent in the kernel | 70 | 83 | 105 | 118 |
| Workers in the kernel | 67 | 64 | 48 | 46 |
| Sending: the tunnel, interrupts and all else | 282 | 273 | 204 | 68 |
| Waiting for the disk | 3 | 4 | 4 | 2 |
| Taken by the host | 134 | 376 | 885 | 1,226 |
| **Idle** | **1,042** | **795** | 402 | 169 |
| The agent was ready, and had no core | 99 | 171 | 319 | 437 |
| Frames sent a second | 2,332 | 1,950 | 1,110 | 530 |
| Segments relayed a second | 45,511 | 23,461 | 2,776 | 56 |

## Why the last were last, and what stands in the way

The last five lost 51 to 67% of their CPU. **The work on speed stops here**, for these reasons.

1. **A few machines are offered more than they can carry.** Machine 127 has a hot receiver, and kept 0.7 core, of which its agent's one thread got 0.4. It took in 29,000 messages a second of 33,000, and relayed almost nothing. Machines 84 and 449 needed 1.2 cores for an ordinary share, and were among the last five in most runs. When calm, at most four machines had a p99 over 1 s.
2. **That is no longer a collapse.** Three calm runs of four resent no message, and the other 2,527, where 3cb2bf44 resent 153,000 to 730,000 and missed 48,000 to 139,000 bases. At 1.5 and 2 times the load, machine 127 took in 41,000 and 38,000 a second with the same CPU. But a backlog's wait is still a wait, and it ends in refusals. Only a much cheaper message, a second thread, or moving the worker would help.
3. **The grid alone misses the p99.** The bare forwarder on it has 2.1 times the limit, and Hearsay 1.5 times that. [Fewer hops cost more than they gain](where-the-time-goes-trained.md#why-the-last-were-last-and-what-stands-in-the-way) where the tunnel takes as much CPU as the agent.
4. **Churn, a zone's return and an upgrade each add work**, a tenth to a sixth on average, which those same machines do not have. Their refusals were not traced further. Standbys do not make a third at a time painless: 1.7 million messages were resent in 20 s.
5. **The default memory still serves 7,984 workers worse than 512 MiB does.** [The new plan](room-to-fall-behind.md) cut the missed bases from 72,000 to 270 and 0. But about 190,000 messages were resent in each run, against 416,000 before and none in 512 MiB, and a message cost 40 to 41 µs against 38.5. Which pool is short was not traced. On these hosts 512 MiB refused sends too.

## Planned for the message path, and not done

- Planted bugs still match source text.
- The path did not end with fewer lines: src/protocol has 53,300, against 46,000 at 3cb2bf44. [Two limiters stay](a-saturated-agent.md#two-limiters), since they pay.
- A stall of 3 to 5 s still refuses sends at the job's load.
- A change of the grid's shape at 512 machines, and a fleet that doubles, have not run on real machines.

## On 65 machines

520 workers with `--pattern peers --warmup 5 --seconds 10`, three rounds in turn. Only Hearsay has TLS, knowledge and outcomes. Nothing was refused or lost. The median machine lost 0.5 core under ZeroMQ's heavier load and 0.35 under NATS's, against 0.05 otherwise, so the hosts probably throttle a machine that is nearly full.

| A second | | p50, ms | p99 | The machine's CPU a message, µs |
|---|---|---|---|---|
| 2,000 | **Now** | 7.3, 7.3, 6.3 | 31, 19, 15 | 44, 46, 47 |
| | 3cb2bf44 | 7.4, 7.6, 7.8 | 34, 35, 29 | 45, 45, 45 |
| | ZeroMQ 4.3.4 | 34, 34, 33 | 1,152, 196, 179 | 83, 83, 83 |
| | NATS 2.9 | 41, 43, 42 | 383, 292, 346 | 93, 92, 92 |
| 250 | **Now** | 6.6, 5.9, 5.9 | 35, 33, 19 | 343, 349, 364 |
| | 3cb2bf44 | 7.0, 5.3, 6.3 | 29, 17, 26 | 378, 457, 371 |
| | ZeroMQ | 1.8, 1.7, 1.8 | 43, 27, 26 | 489, 500, 505 |
| | NATS | 2.1, 2.1, 2.1 | 32, 31, 84 | 547, 553, 548 |

At the job's load the p99 is a tenth of the better peer's, where the aim was half. At 250 a second its median is 1.2 times ZeroMQ's, within the aim of 1.25 but well within the noise too. The typical message there takes three times as long as either peer's.

The dense fleet had 128 workers a machine at 125 a second, in 4 GiB. It started in 9.3, 2.5 and 3.3 s, against 16, 20 and 30 for 3cb2bf44. In its worst run, two machines had lost a core, and 92% of polls were usable.

## A log on four machines

One run of `hearsay log` with 256 MiB in 264,858 records. Every read was compared with what was written, and was right.

| | s |
|---|---|
| Appended and saved | 6.0 |
| Read where it is kept | 1.5 to 1.6 |
| Read over the network, where plain TCP took 1.5 | 2.5 |
| Read after its machine's power loss and a forced move | 1.9 |
| The heir opens, commits and is saved | 0.035 |
| Read on each, after a power loss of all that dropped unsynced writes | 0.8 to 2.1 |
