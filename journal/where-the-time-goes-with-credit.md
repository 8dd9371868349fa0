# Where the time goes, with credit and rounds

This follows [the first table](where-the-time-goes.md). *Now* is 5d8a91b0, which has [credit](credit.md), [the express lane](express-lane.md), [rounds](rounds.md) and [shares for the services](shares-for-services.md). The files named `credit-*` in [measured/](measured) have the data.

**The size is 499 two-core machines and a leader, since 1,000 were refused.** Both builds are untrained. The round trip was 1.6 ms, and the load `hearsay bench --whole-job --warmup 6 --seconds 14`.
These hosts were much worse than the first table's: 75 to 91 machines lost over half a core, and 22 to 29 over one. So compare only within this page. No run had a violation.

## The job, beside its limit

The limit is the bare forwarder in one hop, and the floor is the same on the grid, each on 448 of the machines. Their histograms end at 300 ms. All ran in turn.

| Waits, ms | p50 | p99 | p99.9 | Worst receiver's p99, s | Thousands refused | Usable polls, % |
|---|---|---|---|---|---|---|
| **The limit** | 8.5, 8.3 | 96, 71 | Over 300, 210 | | 0 | |
| The floor | 12, 14 | 260, 180 | Over 300 | | 0 | |
| 3cb2bf44 | 21.1, 18.7, 19.3 | 5,017, 525, 4,983 | Infinite, 7,910, infinite | Infinite, 11, 17 | 340, 90, 429 | 81, 79, 77 |
| **Now** | 18.2, 18.0, 19.1 | 574, 420, 456 | 5,604, 1,836, 2,779 | 11, 4.6, 6.2 | 15, 11, 10 | 94, 98, 92 |

| One run each | | p50 | p99 | Thousands refused | Thousands with no outcome by the end | Usable polls, % |
|---|---|---|---|---|---|---|
| Twice the load | 3cb2bf44 | 50 | Infinite | 9,093 | 405 | 83 |
| | Now | 28 | 15,008 | 2,994 | 168 | 99 |
| A zone is off for 9 s | 3cb2bf44 | 24 | 9,931 | 623 | 0 | 97 |
| | Now | 22 | 1,045 | 233 | 0 | 100 |
| | Now, with returns not paced | 22 | 1,502 | 304 | 0 | 99 |
| The whole churn, in 40 s | Now | 23 | 1,063 | 167 | 0 | 92 |
| 7,984 workers at half the rate, in the default memory | Now | 28 | Infinite | 999 | 1,553 | 94 |
| Calm, with `handicap_share` at 0.16 | Now | 18.4 | 407 | 2 | 0 | 99.5 |
| **Calm, with `event_resolution` fixed at 1.6 s** | Now | 17.5 | **320** | **0** | 0 | **100** |

## Against the targets

Medians of the three calm runs, against the mean of the forwarder's two. **No "must" below is met.**

| | 3cb2bf44 | Now | Must |
|---|---|---|---|
| p99, against the limit's | 60 | 5.5 | 1.5 |
| p99.9, likewise | Infinite | About 10 | 3 |
| p50, against the floor's | 1.48 | 1.40 | 1.3 |
| The worst p99 of a machine that kept a core, s | 5.7 | 2.3 | 1 |
| Thousands refused, with no machine set apart | 340 | 11 | None |
| Usable polls, % | 79 | 94 | 99 |
| The worst second as the load starts, s | 3.9 | 1.9 | 0.4 |
| Churn: the worst 5 s, against calm | | About 4 | 2 |
| A zone's return | Refusals for 4 s | Refusals for 2 s | 4 times calm |
| The highest load with no refusal | Under 1 | Under 1 | 2 |
| The agent's and workers' µs a message | 35.2 | 34.2 | 0.85 times |
| The whole machine's | 49.8 | 50.3 | 0.95 times |

The rest is from the second calm run.

## The phases

| When machines had got there | Half | 90% | 99% | The last |
|---|---|---|---|---|
| Ready, s | 2.4 | 2.5 | 2.5 | 2.5 |
| Settled after the load starts, s | 1 | 1 | 8 | Never |
| A machine's own p99, ms | 188 | 209 | 1,184 | 4,582 |

| A message's stages, ms | Typical | 90 to 99% | Slowest 1% |
|---|---|---|---|
| In the sender's buffer | 1.1 | 24.9 | 406 |
| For room or credit | 0 | 0.2 | 7 |
| For the first slot | 2.7 | 13.9 | 31 |
| On wires | 3.8 | 9.9 | 20 |
| Unread at relays | 1.6 | 2.9 | 3 |
| For relays' slots | 4.9 | 8.2 | 8 |
| For a resend or an earlier message | 0.1 | 0.9 | 7 |
| Among arrivals | 1.5 | 36.6 | 616 |
| Until the reader runs, and in its queue | 0.9 | 2.9 | 3 |
| **Their sum, against the measured wait** | 96% | 92% | 98% |
| The load's own lateness, besides | 0.8 | 5.2 | 12 |

## What machines did

Milliseconds a second, of 2,000, with machines grouped by their own p99.

| | Fastest half | To 90% | To 99% | Last 1% |
|---|---|---|---|---|
| Computing: the agent | 275 | 288 | 304 | 301 |
| Computing: workers, with the load's own | 122 | 125 | 116 | 110 |
| The agent in the kernel | 73 | 82 | 103 | 100 |
| Workers in the kernel | 64 | 62 | 48 | 44 |
| Sending: the tunnel, interrupts and all else | 262 | 269 | 212 | 0 |
| Waiting for the disk | 4 | 4 | 5 | 5 |
| Taken by the host | 133 | 281 | 761 | 1,201 |
| **Idle** | **1,013** | **833** | 437 | 235 |
| The agent was ready, and had no core | 112 | 168 | 332 | 459 |
| Frames sent a second | 2,267 | 1,960 | 997 | 367 |

## Why the last were last, and what stands in the way

The last five lost 44 to 70% of their CPU. Their slow messages waited at their own two ends, in the sender's buffer and among arrivals, and not on the way.

1. **The collapse is gone, but the cost is not.** Missed bases fell from 54,000 to 180,000 a run to at most 1,400. Yet an agent needs 350 to 400 ms a second on its one thread, and a core that is half stolen has hardly more. The forwarder needs far less, so the same hosts cost it little. Only a cheaper agent, or one on both cores, closes that gap.
2. **The load's first seconds make much of the tail.** The resolution starts at 100 ms and doubles up to 1.6 s. Meanwhile differences are several times their usual size, and starved machines get a backlog that lasts the run. With it fixed, the first second had a p99 of 0.7 s, and nothing was refused. That is one run. **Try next:** let the resolution rise at once.
3. **Slots are 7.6 ms of the typical 17**, and wires 3.8. The floor has the same slots.
4. **Sixteen workers fit the default memory, but do not run well in it.** The slowest 1% waited 4.4 s for room, messages were sent again, and 516,000 bases were missed. The first table's run had twice the memory and better hosts. Neither build was tried with more here, so a regression is not ruled out.
5. Pacing a zone's return still seems to pay, so it stays.

The visit cost 300 core-hours.
