# Measuring churn

The target is a fleet that never holds still, but the benchmark could fail only eight workers and one fixed set of machines.

## Who is healthy

The figure is the wait between healthy workers, so that word needed a meaning under churn.

- **A worker that restarts counts apart for the whole run.** Counting it apart only near its restart would keep more messages, but a killed worker takes its last counts with it, and the books of its channels could not balance. In 60 s at 0.3%, 82% of the workers stay healthy, with 67% of the messages.
- **Workers stay healthy while their agent is upgraded.** Every agent restarts, so otherwise none would be left. It also makes any message that an upgrade fails count as lost.

Routine kills are not judged for their last readers. That takes about a thousand notes for each kill, and the target has 720 of them in a run.

Workers that move, newcomers, and those of a replaced machine count apart too. Senders draw a newcomer from the start, so that the traffic needs no news of it, and those early sends are refused.

## First figures

The whole job on 30 machines of 8 workers, at 200 messages a second, in six windows of 5 s. Each is one run on a very busy host, so the waits say little. No message between healthy workers was refused or failed, and no flag was false or missed.

| | p99, ms | Worst window | Worst receiver | Usable `silent` | Usable `freshest` |
|---|---|---|---|---|---|
| Calm | 62 | 71 | 87 | 100% | 99.996% |
| Workers restart | 50 | 58 | 132 | 100% | 99.994% |
| And agents, three at a time | 53 | 137 | 124 | 99.1% | 99.2% |
| A zone has no power for 12 s | 48 | 83 | 67 | 100% | 99.6% |
| 60% have none, with every witness | 11 | 15 | 15 | 100% | 99.6% |

The upgrade includes the askers' own agent.
