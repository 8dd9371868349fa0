# The stand-in: 8,000 workers on 125 real machines

## The questions

One host cannot run 8,000 workers, and [the scripted machines](one-agent-among-scripted-machines.md) give costs, but no waits. So:

1. With 64 workers on two cores whose time is partly stolen, what are the p99 and the agent's CPU against 0.4.0's?
2. Does the whole churn run at that size with no failed message, and what does it do to the p99?
3. Does the profile agree with that of one agent among scripted machines?

## The first visit

Untrained builds at `-O2`, a round trip of 2 ms, and one run each. `6c2db0a7` had turns, pulled rows and the cheaper channels, but not yet beats or clerks.

| Run | p50, ms | p99 | Worst receiver | Agent, µs | Exact | Failed | Usable `freshest` |
|---|---|---|---|---|---|---|---|
| 0.4.0, calm | 31 | 838 | 10,818 | 32.2 | 87.5% | 0 | |
| `6c2db0a7`, calm | 19 | 75 | 197 | 32.0 | 99.3% | 0 | 99.99% |
| The whole churn, 60 s | 30 | 905 | 5,682 | 37.1 | 91% | 0 | 6% |
| 128 workers a machine | 69 | 11,441 | Infinite | 40.4 | 19% | 0.8%, at the last deadline | 0 |

- **We expected the agent's CPU to fall by a fifth, as among scripted machines. It did not move.** The agent sent 1,942 frames a second where 0.4.0 sent 1,639, so some of the saving was spent on promptness. The rest is not explained: the calm profile was lost, because that run began before the last one's leader had ended.
- **Restarts of agents set the p99 under churn.** Each batch gave one second at 1,200 ms and one at 800, with 80 to 130 between batches. While machines were replaced it was 1,100 to 3,000 for 8 s.
- A new machine served within 3.5 s, and 338 bytes beyond the payload left a zone with each message.

## The second visit

It asks whether beats and clerks lower the agent's CPU, and whether the fixes for restarts, stale rows and the grid hold on real machines.
`23db1538` and 0.4.0 ran in turn, three times each, built as before.

| Calm | p50, ms | p99 | Worst receiver | Agent, µs | Exact | Failed |
|---|---|---|---|---|---|---|
| 0.4.0 | 32, 34, 32 | 826, 1,256, 2,615 | 11,159, infinite, 12,986 | 32.3, 32.4, 32.9 | 86% | 0, 3,315, 0 |
| `23db1538` | 13, 14, 14 | 112, 113, 142 | 805, 461, 600 | 29.0, 29.5, 29.5 | 99.5% or more | 0 |

| One run each | p50, ms | p99 | Worst receiver | Agent, µs | Exact | Failed | Usable polls; `freshest` |
|---|---|---|---|---|---|---|---|
| The whole churn | 29 | 766, and 1,710 in the worst 5 s | 12,575 | 35.3 | 86% | 0 | 83%; 98% |
| 128 workers a machine | 163 | Infinite | Infinite | 43.3 | 7% | 5%, at the last deadline | 83%; 58% |

Bytes that leave a zone fell to 239 to 245 a message, or 331 under churn. A new machine served within 4.1 s, and a moved worker within 2.6.

## Still to explain

- **The median fell, but the tail is worse than at the first visit**, on other hosts. Machines with 1.5 busy cores and little stolen time had 200 to 700 ms.
- **The start is slow.** It took 11 to 13 s in place of 7, and in the run that we looked at, the first four seconds of the warm-up had a p99 of 0.8 to 2.6 s.
- **Three fixes that were made on one host did not show.** Each batch of agent restarts still costs two seconds at 500 to 1,600 ms. The stalest row is still 9.2 s old when calm, and 69 s under churn. Exactness under churn fell.
- **At 16,000 ids the fleet collapses harder than before**, and than 0.4.0's 1.7% on other hosts, while the median machine has half a core idle. We suspect the agent's pacing.

## The third visit

It asks for causes, which one host did not give: every agent's metrics and log through a calm run, 128 workers a machine, the churn and the loss of a zone, with profiles of five machines.
These are single runs of `0127566e`. All but the last two had `status` polled and a profiler on a few machines.

| Run | p50, ms | p99 | Worst receiver | Agent, µs | Exact | Failed |
|---|---|---|---|---|---|---|
| Calm | 13 | 68 | 218 | 28.0 | 99.8% | 0 |
| 128 workers a machine | 123 | Infinite | Infinite | 42.5 | 10% | 301,569 |
| The whole churn, in 40 s | 27 | 671, and 1,913 in the worst 5 s | 10,814 | 35.0 | 89% | 0 |
| A zone is off for 10 s | 18 | 358, and 707 | 6,845 | 32.6 | 84% | 0 |
| Calm, the same messages from 8 workers a machine | 8 | 23 | 54 | 15.3 | 100% | 0 |

- **Nearly half of the agent's CPU, and two thirds of the p99, come with the number of workers**, and not with the messages.
- A zone's loss cost two seconds at 250 to 340 ms. Its return cost six, from 1,000 down. Every poll of `silent` was usable.
- **The suspicion of pacing and grants was not borne out.** About ten slow hosts are short of CPU, the same ones in both calm runs. Their workers' sleeps cost as much as the agent, which waits for a core 40 to 50% of the time.

## The fourth visit

It tries three changes that one host could not judge, in turn with their parent: a base that outlasts a slow session, [a ration of timers](rationing-sooner.md) that covers slower senders, and fewer cache misses.
These are single runs of 8 s on `31513a7e`, in this order. Each of the second to fourth rows includes the one above it.

| Calm | p50, ms | p99 | Worst receiver | Agent, µs | All CPU, µs |
|---|---|---|---|---|---|
| The parent | 12.7 | 143 | 3,909 | 28.3 | 57.2 |
| No base for late sessions, and the wider ration | 12.3 | 64 | 454 | 27.7 | 55.6 |
| Rationing from 30% busy | 14.1 | 61 | 780 | 26.0 | 47.6 |
| A scheduler slice of 0.3 ms for the agent | 14.5 | 49 | 178 | 26.1 | 47.6 |
| Fewer cache misses, alone | 10.5 | 40 | 252 | 24.8 | 53.1 |
| Those, and huge pages from `malloc` | 10.5 | 44 | 199 | 24.3 | 52.6 |
| The parent again | 11.3 | 47 | 222 | 27.0 | 55.5 |

**The parent's two runs span nearly every trial's p99, so only the CPU says anything.** Fewer misses save a tenth of the agent's. Earlier rationing saves a seventh of the machine's, for 2 ms of the median.

| Overloaded | p99, ms | Worst 5 s | Worst receiver | Exact | Failed |
|---|---|---|---|---|---|
| 128 workers, with the fourth row's changes | 2,545 | | 10,147 | 35% | 0 |
| Churn in 40 s, the parent | 762 | 5,352 | Infinite | 94% | 8,388 |
| Churn, with the fourth row's changes | 459 | 659 | 8,091 | 96% | 0 |

The parent did not run with 128 workers on these hosts, and had failed no message under churn on others. So these are promising, and not proof. They also do not separate the ration from the change to bases.

The benchmark now says why polls were unusable. Under churn, 572 of 637 unusable polls of `silent` called a machine in reach unheard, in 36 of the 40 seconds. The other 65, and 2,046 of `freshest`, fell in the second in which
the asker's own agent restarted. Another 1,609 of `freshest` were `awaited`.

**The calm stalest row is always the warm-up plus 1.2 s**, which points to the first answers about rows that nobody had asked for. Under churn most seconds' stalest row is under 1 s old. The worst, of 49 s, was an empty answer.

## The fifth visit

It asks whether three fixes that were made on one host hold here: [for machines that stay behind](falling-behind.md), [for wake-ups](rationing-sooner.md) and [for unusable polls](unusable-polls.md).
These are single runs of `b280cae9` and of 0.4.0, untrained, in this order. The hosts were starved: the median machine had 0.11 to 0.17 cores stolen, a tenth about half a core or more, and the worst about one.

| Run | p50, ms | p99 | Worst receiver | Agent, µs | All CPU, µs | Exact | Failed | Usable polls; `freshest` |
|---|---|---|---|---|---|---|---|---|
| Calm | 25 | Infinite | Infinite | 32.6 | 54 | 94% | 384,272 | 66%; 95.5% |
| Calm | 24 | 1,428 | 11,888 | 31.1 | 53 | 98% | 0 | 96.5%; 99.7% |
| Calm | 22 | 242 | 6,577 | 31.1 | 53 | 97% | 0 | 100%; 100% |
| 0.4.0, calm | 74 | Infinite | Infinite | 34.6 | 64 | 51% | 194,131, and 47,641 refused | 88% |
| Calm | 25 | 3,394 | 16,196 | 32.1 | 54 | 98% | 0 | 82%; 99.5% |
| 0.4.0, calm | 64 | 1,297 | 10,316 | 34.3 | 64 | 63% | 0 | 100% |
| The whole churn, in 40 s | 49 | 3,413, and infinite in the worst 5 s | Infinite | 39.1 | 62 | 74% | 125,749 | 90%; 93% |
| 128 workers a machine | 937 | Infinite | Infinite | 45.3 | 76 | 2% | 904,861 | 33%; 55% |

- **None of the three fixes is shown to hold.** The trial that failed no message with 128 workers did not repeat.
- **One machine can set this p99.** It sends or receives 1.6% of the messages. In the fourth calm run, the worst machine's p99 was 15.7 s, the next one's 3.6 and the median's 0.27. The worst had a whole core stolen, where the load takes 1.2. It was also the worst under churn.
- So a run on such hosts measures the margin of CPU, which is a sixth less a message than 0.4.0's. Waits need a cheaper message, or a report that sets starved machines apart.
- The median stayed at a third of 0.4.0's, as on better hosts. But the build before these fixes did not run, since we had not prepared it, so a regression of the tail is not ruled out.
- Sets changed 909 and 1,472 times in two calm runs, as slow keepers were replaced. Whether that adds to a starved machine's load is not measured.

No run had a violation. Bytes that leave a zone were 256 to 290 a message, or 353 under churn.
