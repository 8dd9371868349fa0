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
