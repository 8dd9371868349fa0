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
